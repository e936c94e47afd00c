package provider

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// Each restore undoes the newer spare, which then took the place of the only good one (bug 2463).
func TestASpareThatARestoreUndidIsTheNextToGo(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for _, amounts := range [][]uint64{{1}, {1, 2}, {1, 5, 6}, {1, 7, 8, 9}} {
			if trusted := followRestored(t, dir, amounts); trusted > 0 {
				t.Errorf("after the transfers %v it takes epoch %d on trust", amounts, trusted)
			}
		}
	})
}

// collectingDisk frees all garbage whenever a file is opened, and writes over what was as long as its name.
type collectingDisk struct {
	vfs.FS
	filler []string
}

func (d *collectingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	runtime.GC()
	for range 10_000 {
		d.filler = append(d.filler, strings.Repeat("\x00", len(name)))
	}
	return d.FS.Open(name, options...)
}

// Bug 2465.
func TestADamagedSpareIsReplacedThoughTheCollectorRunsMeanwhile(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		followRestored(t, dir, []uint64{1})
		w := newWorld(t)
		p, stop := w.auditFrom(dir, servedWorld{world: w})
		stop()
		spares := p.checkpoint.spares()
		w.must(os.WriteFile(spares[1].path, nil, 0o600))
		w.must(os.Chtimes(spares[1].path, time.Time{}, time.Now().AddDate(0, -6, 0)))
		now, err := p.readSpare(spares[0])
		w.must(err)
		p.env.FS = &collectingDisk{FS: vfs.Default}
		if err := p.renewSpare(t.Context(), p.ledger, now); err != nil || !p.isPassed(spares[1]) {
			t.Errorf("it is not replaced: %q", err)
		}
	})
}

func TestAProviderGoesOnAfterARestoreFromBeforeBothItsSpares(t *testing.T) {
	bug, dir := known.Bug(t, 2253), t.TempDir()
	var trusted uint64
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for _, amounts := range [][]uint64{{1}, {1, 2}, {1, 2, 3}, {1, 7, 8, 9}} {
			trusted = followRestored(t, dir, amounts)
		}
	})
	if trusted > 0 {
		bug.Errorf("it takes epoch %d on trust", trusted)
	}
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
	case stamp == api.Stamp{} && at.Index == api.EndOfBlock:
		return s.bare()
	}
	return s.named()
}

func (s rememberingWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := api.NewLedgerHandler(s)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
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
			s := started(&session{provider: p, book: newBook(0), from: w.ledger.RecordedEpoch(), executor: w.executor(w.blocks[len(w.blocks)-1], state)})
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
// A chain of three or more has pruned the first. A spare is due at each start.
func followRestored(t *testing.T, dir string, amounts []uint64) uint64 {
	w := newWorld(t)
	state := w.recordTransfers(amounts...)
	if second, _ := w.ledger.Epoch(2); len(amounts) >= 3 {
		w.floor = second.OpenedAt
	}
	p, stop := w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
	trusted := w.followFrom(p, state)
	stop()
	for _, spare := range p.checkpoint.spares() {
		if info, err := os.Stat(spare.path); err == nil && info.ModTime().After(time.Now()) { // The disk has the real clock.
			w.must(os.Chtimes(spare.path, time.Time{}, time.Now().AddDate(-1, 0, 0)))
		}
	}
	return trusted
}

// Bug 2646.
func TestALostCheckpointCostsNoTrustWhileASpareIsSound(t *testing.T) {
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
		if stored := p.readCheckpoint(t.Context()); stored.progress.cursor.Epoch != 2 {
			t.Errorf("it has stored epoch %d: %v", stored.progress.cursor.Epoch, stored.err)
		}
	})
}
