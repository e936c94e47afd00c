package watcher

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// keptParts stands in for a replica's service of parts.
type keptParts struct {
	world                      *world
	olderElsewhere, cannotTell bool
}

func (k keptParts) KeptStates(context.Context, *api.KeptStatesRequest) (*api.KeptStatesResponse, error) {
	answer := &api.KeptStatesResponse{OlderElsewhere: k.olderElsewhere}
	if k.cannotTell {
		return answer, nil
	}
	for answer.FirstEpoch = 1; answer.FirstEpoch <= k.world.ledger.OpenEpoch(); answer.FirstEpoch++ {
		if e, _ := k.world.ledger.Epoch(answer.FirstEpoch); max(e.OpenedAt, 1) >= k.world.floor {
			break
		}
	}
	for _, s := range k.world.old {
		answer.OldStates = append(answer.OldStates, &api.KeptState{Epoch: s.Epoch, Root: s.End.Root().String(), Recorded: true})
	}
	return answer, nil
}

func (k keptParts) Part(_ context.Context, r *api.PartRequest) (*api.PartResponse, error) {
	id, err := r.ID()
	for _, s := range k.world.old {
		if _, data := partstoretest.Parts(s.End); err == nil && data[id] != nil {
			return &api.PartResponse{Packed: partclient.Pack(id, data[id])}, nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, errors.New("lacking"))
}

// pruneUpTo has the stand-ins prune an epoch and all before it, and keep the state after it.
func (w *world) pruneUpTo(epoch uint64, end *machine.State) {
	next, _ := w.ledger.Epoch(epoch + 1)
	w.floor, w.old = next.OpenedAt, []audit.Cursor{{Epoch: epoch, End: end}}
}

// Epoch 1 is pruned, and a lie may have won epoch 2, whose blocks are kept (bugs 2501 and 2667).
func TestANewWatcherOfAPrunedChainChecksAllThatIsKeptAndVouchesForNoMore(t *testing.T) {
	for _, c := range []struct {
		lie       bool
		trustUpTo uint64
	}{{false, 0}, {false, 1}, {true, 0}, {true, 1}} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			w := newWorld(t)
			first := w.recordEpoch(w.start, false)
			state := w.recordEpoch(w.recordEpoch(first, c.lie), false)
			w.pruneUpTo(1, first)
			for range 2 { // The second is a restart.
				p, stop := w.auditFrom(dir, servedWorld{world: w})
				p.trustedUpTo = c.trustUpTo
				trusted := w.followFrom(p, state)
				v, _ := p.view.Get()
				v.unready = nil
				doubt := p.whyNotVouching(v)
				if errors.Is(doubt, errFalseConfirmed) != c.lie || (doubt == nil) != (!c.lie && c.trustUpTo == 1) || !c.lie && trusted != 1 {
					t.Errorf("with %+v it takes epoch %d on trust, and its doubt is: %v", c, trusted, doubt)
				}
				if _, err := newWatcher(p).verdict(t.Context(), v, &api.MessageID{Epoch: 2}); err != nil && !c.lie {
					t.Errorf("it has no verdict of epoch 2: %v", err)
				}
				stop()
			}
		})
	}
}

// Each restore undoes all but the first epoch (bugs 2253 and 2463).
func TestARestoreCostsNoTrustThoughItGoesBackToTheFloor(t *testing.T) {
	for _, histories := range [][][]uint64{{{1}, {1, 2}, {1, 5, 6}, {1, 7, 8, 9}}, {{1}, {1, 2}, {1, 2, 3}, {1, 7, 8, 9}}} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			for _, amounts := range histories {
				if trusted := followRestored(t, dir, amounts); trusted > 0 {
					t.Errorf("after the transfers %v it takes epoch %d on trust", amounts, trusted)
				}
			}
		})
	}
}

func TestAStateAtTheFloorThatItNeverPassedIsTakenOnTrust(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		followRestored(t, dir, []uint64{1, 2})
		if trusted := followRestored(t, dir, []uint64{3, 4, 5}); trusted != 1 {
			t.Errorf("it takes epoch %d on trust", trusted)
		}
	})
}

// rememberingWorld has pruned the blocks of a watcher's log, and answers for them as a replica's lineage would.
type rememberingWorld struct {
	forgetfulWorld
	// These answer a cursor that names its history, and a bare height.
	named, bare func() (*api.HistoryResponse, error)
}

func (s rememberingWorld) History(ctx context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	switch at, stamp, _ := api.ParseCursor(r.Cursor); {
	case r.Cursor == "":
		return s.forgetfulWorld.History(ctx, r)
	case stamp == api.BlockTag{} && at.Index == api.EndOfBlock:
		return s.bare()
	}
	return s.named()
}

func (s rememberingWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	return serve(r, s, keptParts{world: s.world, olderElsewhere: true})
}

// All that one session has logged is pruned before the next (bug 2257).
func TestAWatcherThatWasAwayForTheRetentionKeepsItsVerdicts(t *testing.T) {
	stands := func() (*api.HistoryResponse, error) { return new(api.HistoryResponse), nil }
	unplaced := func() (*api.HistoryResponse, error) { return nil, (&api.Unplaced{BackTo: "0"}).Refusal() }
	unknown := func() (*api.HistoryResponse, error) { return nil, api.NewPruned("pruned", false) }
	undoneAbove := func(shared uint64) func() (*api.HistoryResponse, error) {
		return func() (*api.HistoryResponse, error) {
			return &api.HistoryResponse{Undone: &api.Undone{BackTo: "0", Shared: shared}}, nil
		}
	}
	for name, c := range map[string]struct {
		ledger rememberingWorld
		kept   bool
	}{
		"nothing has happened":                    {rememberingWorld{named: stands, bare: stands}, true},
		"the power failed":                        {rememberingWorld{named: stands, bare: unplaced}, true},
		"a restore lost only later blocks":        {rememberingWorld{named: undoneAbove(1 << 20), bare: unplaced}, true},
		"a restore lost its blocks":               {rememberingWorld{named: undoneAbove(1), bare: stands}, false},
		"only its height can be placed":           {rememberingWorld{named: unknown, bare: stands}, true},
		"the replicas have no record of its time": {rememberingWorld{named: unknown, bare: unplaced}, false},
	} {
		if err := askAfterAbsences(t, c.ledger); (err == nil) != c.kept {
			t.Errorf("if %s, the error is %v", name, err)
		}
	}
}

// askAfterAbsences starts a watcher three times, and then asks for its first verdict.
func askAfterAbsences(t *testing.T, ledger rememberingWorld) (err error) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for i := range 3 {
			w := newWorld(t)
			state := w.recordTransfers(slices.Repeat([]uint64{1, 2}, i+1)...)
			if i > 0 {
				w.floor = w.ledger.Height()
			}
			ledger.world = w
			p, stop := w.auditFrom(dir, ledger)
			s := started(&session{process: p, book: market.NewBook(0), from: w.ledger.RecordedEpoch(), executor: w.executor(w.blocks[len(w.blocks)-1], state)})
			s.publish()
			time.Sleep(time.Minute)
			stop()
			if _, err = newWatcher(p).verdict(t.Context(), p.current(), &api.MessageID{Epoch: 1}); i == 0 {
				w.must(err)
			}
		}
	})
	return err
}

// followRestored runs a provider on a chain with an epoch for each amount, and returns the epoch that it takes on trust.
// A chain of three or more has pruned the first.
func followRestored(t *testing.T, dir string, amounts []uint64) uint64 {
	w := newWorld(t)
	state := w.recordTransfers(amounts...)
	if len(amounts) >= 3 {
		w.pruneUpTo(1, newWorld(t).recordTransfers(amounts[0]))
	}
	p, stop := w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
	trusted := w.followFrom(p, state)
	stop()
	return trusted
}

// Bug 2646.
func TestALostCheckpointCostsNoTrustWhileTheCopyOfItsHeadIsSound(t *testing.T) {
	for name, lose := range map[string]func(string) error{"missing": os.Remove, "cut short": func(path string) error { return os.Truncate(path, 9) }} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			followRestored(t, dir, []uint64{1})
			if err := lose(filepath.Join(dir, checkpointName)); err != nil {
				t.Fatal(err)
			}
			if trusted := followRestored(t, dir, []uint64{1, 2, 3}); trusted > 0 {
				t.Errorf("with the file %s it takes epoch %d on trust", name, trusted)
			}
		})
	}
}

// The next record may have all its blocks pruned at once, however briefly the provider is then away (bug 2647).
func TestAStateIsStoredThoughNoRecordFollowsIt(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		first := w.recordEpoch(w.start, false)
		w.genesis.Constants.RecordEpochs = 40
		p, stop := w.auditFrom(dir, servedWorld{world: w})
		defer stop()
		w.followFrom(p, first)
		later := p.current()
		later.confirmed.number = 2
		p.view.Set(later)
		time.Sleep(time.Duration(2*w.genesis.Constants.Window+1) * p.blockTime())
		synctest.Wait()
		if stored := p.readCheckpoint(t.Context()); stored.head.epoch != 2 {
			t.Errorf("it has stored epoch %d: %v", stored.head.epoch, stored.err)
		}
	})
}
