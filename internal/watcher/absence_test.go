package watcher

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// slowWorld takes a second over each call. Computing takes no time on a test's clock, so this stands for the work of an epoch.
type slowWorld struct{ servedWorld }

func (s slowWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(time.Second)
	return s.servedWorld.RoundTrip(r)
}

// blocksUntilReady has a watcher miss some epochs, and returns for how many block times it then checks them.
func blocksUntilReady(t *testing.T, missed int) (blocks uint64) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		state := w.start
		w.must(w.watch(dir, state))
		for range missed {
			state = w.recordEpoch(state, false)
		}
		s, stop := w.startWatching(dir, state, slowWorld{servedWorld{world: w}}, nil)
		defer stop()
		for ; errors.Is(s.current().unready, errUnchecked); blocks++ {
			if blocks == 1000 {
				t.Fatal("it never becomes ready")
			}
			time.Sleep(s.blockTime())
			w.must(s.conclude(t.Context()))
		}
		w.must(s.current().unready)
		if trusted := s.auditProgress().trustedEpoch(s.current()); trusted != 0 {
			t.Errorf("it is ready, and takes epoch %d on trust", trusted)
		}
	})
	return blocks
}

// To check an epoch it must execute it, so its wait grows with its absence (bug 548). It must not cut that short, however long it is.
func TestAWatcherThatWasLongAwayIsReadyOnlyOnceItHasCheckedEveryEpoch(t *testing.T) {
	budget := chain.Reference().AbsenceBudget
	if blocks := blocksUntilReady(t, 2); blocks > budget {
		t.Fatalf("it takes %d blocks even after two epochs", blocks)
	}
	missed := budget + 10 // Each takes two calls, which is one block time.
	if blocks := blocksUntilReady(t, int(missed)); blocks < missed || blocks > missed+2 {
		t.Errorf("after %d epochs it takes %d blocks", missed, blocks)
	}
}

// Others see the audit's progress after each step, so none may leave it ready on an epoch that it still takes on trust (bug 2120).
func TestTheStepThatChecksTheLastEpochAlsoEndsTheTrust(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		w := newWorld(t)
		state := w.recordEpoch(w.start, false)
		p, _ := providerOf(w)
		p.verdicts.dir = dir
		started(&session{process: p, book: market.NewBook(0), from: 1, executor: w.executor(w.block(alice), state)}).publish()
		a := &auditor{past{p, p.ledger}, progress{phase: checking}}
		a.cursor.End = w.start
		if a.step(t.Context(), p.current()); a.doubt(1) != nil || a.trustedEpoch(p.current()) != 0 {
			t.Errorf("it takes epoch %d on trust, and its doubt is %v", a.trustedEpoch(p.current()), a.doubt(1))
		}
	})
}
