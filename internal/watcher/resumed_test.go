package watcher

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// Bug 2250.
func TestALieThatWinsAgainAfterARestoreRaisesTheAlarmAgain(t *testing.T) {
	for _, block := range []string{"another", "pruned", "unnamed"} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			for history := range 2 {
				w := newWorld(t)
				w.firstEpoch()
				for range history {
					w.block(alice)
				}
				w.claim(chain.StateRoot{1})
				if w.confirm(); block == "pruned" {
					w.floor = w.ledger.Height()
				}
				v := w.runSession(dir)
				if !errors.Is(v.unready, errFalseConfirmed) {
					t.Fatalf("the alarm's block is %s, and in history %d it says %v", block, history, v.unready)
				}
				if w.must(os.Remove(filepath.Join(dir, alarmFile))); block == "unnamed" {
					w.must(storage.Write(vfs.Default, filepath.Join(dir, knownFile), []byte(v.unready.Error())))
				}
			}
		})
	}
}

// followFrom gives a provider a new session at the recorded state, for a minute, and returns the epoch that it then takes on trust.
func (w *world) followFrom(p *process, recorded *machine.State) uint64 {
	head := w.blocks[len(w.blocks)-1]
	started(&session{process: p, book: market.NewBook(0), from: w.ledger.RecordedEpoch(), executor: w.executor(head, recorded)}).publish()
	time.Sleep(time.Minute)
	synctest.Wait()
	return p.auditProgress().trustedEpoch(p.current())
}

// Bug 2253.
func TestARestoreToACheckedStateCostsNoTrustThoughTheChainIsPruned(t *testing.T) {
	for lie, want := range map[bool]uint64{false: 0, true: 1} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			w, restored := newWorld(t), newWorld(t)
			first := w.recordEpoch(w.start, false)
			p, stop := w.auditFrom(dir, servedWorld{world: w})
			defer stop()
			w.followFrom(p, first)
			later := p.current()
			later.confirmed.number, later.confirmed.end = 2, w.recordEpoch(first, false)
			p.view.Set(later)
			synctest.Wait()

			state := restored.recordEpoch(restored.start, lie)
			restored.floor = restored.ledger.Height()
			*w = *restored
			if trusted := w.followFrom(p, state); trusted != want {
				t.Errorf("that the restored state is another is %t, and it takes epoch %d on trust", lie, trusted)
			}
		})
	}
}

// Bug 2255.
func TestWhatAnOperatorVouchesForOutlastsARestartWhileTheKeeperIsAway(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		state := w.recordEpoch(w.start, false)
		for start := range 2 {
			state = w.recordEpoch(state, false)
			pruner := *w
			third, _ := w.ledger.Epoch(3)
			pruner.floor = third.OpenedAt
			p, stop := w.auditFrom(dir, twoReplicas{pruner: servedWorld{world: &pruner}, back: time.Now().Add(time.Hour)})
			p.trustedUpTo = 2
			if trusted := w.followFrom(p, state); trusted != 2 {
				t.Errorf("after start %d it takes epoch %d on trust", start, trusted)
			}
			stop()
			time.Sleep(time.Minute)
		}
	})
}

// Bug 2254.
func TestATransferThatAFeeUsesUpRaisesNoAlarm(t *testing.T) {
	w := transferring(t, "*from -= amount, *to += amount - 1, balances[7]++;")
	e := w.executor(w.block(alice, chain.Pay{To: bob, Amount: 1}), w.start)
	e.guestFee = 1
	w.must(w.feed(e, w.block(alice, chain.Transfer{To: bob, Amount: 1})))
	if !bytes.Equal(e.open.verdicts, []byte{abi.Accepted}) || len(e.open.mishandled) > 0 {
		t.Errorf("the verdict is %x, and the alarm is %v", e.open.verdicts, e.open.depositAlarm())
	}
}

// Bug 2256.
func TestAProviderLogsEachNewReasonNotToBuyOnce(t *testing.T) {
	var log strings.Builder
	s := &session{process: &process{secret: council, log: slog.New(slog.NewTextHandler(&log, nil))}, why: errCatchingUp}
	s.note(view{unready: progress{}.doubt(5)})
	s.note(view{unready: progress{}.doubt(6)})
	for range 2 {
		s.note(view{doubt: errors.New("an amendment sets window=13")})
	}
	if said := log.String(); strings.Count(said, "not buying") != 2 || !strings.Contains(said, "window=13") {
		t.Errorf("it logs:\n%s", said)
	}
}

// The watcher has executed epoch 1, and starts again once that is pruned. A restore may have undone it meanwhile (bug 2257).
func TestARestartKeepsTheVerdictsOfAPrunedEpochUnlessThatWasUndone(t *testing.T) {
	for _, undone := range []bool{false, true} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			w := newWorld(t)
			state := w.recordEpoch(w.recordEpoch(w.start, false), false)
			p, stop := w.auditFrom(dir, servedWorld{world: w})
			w.followFrom(p, state)
			if stop(); undone {
				w = newWorld(t)
				state = w.recordEpoch(w.recordEpoch(w.start, true), false)
			}
			w.floor = w.ledger.Height()
			p, stop = w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
			defer stop()
			w.followFrom(p, state)
			answer, err := newWatcher(p).verdict(t.Context(), p.current(), &api.MessageID{Epoch: 1})
			if notFound := connect.CodeOf(err) == connect.CodeNotFound; notFound && !undone {
				t.Errorf("it has the verdict on its disk, and answers %v", err)
			} else if answer.GetAccepted() == undone || notFound != undone {
				t.Errorf("that it was undone is %t, and the answer is %v, %v", undone, answer, err)
			}
		})
	}
}
