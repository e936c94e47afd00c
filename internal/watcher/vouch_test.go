package watcher

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

func (w *world) statusOf(p *process) *api.WatcherStatus {
	status, err := watcher{process: p}.Status(w.Context(), nil)
	w.must(err)
	return status
}

// The auditor has passed a false history, and the only replica that keeps its blocks then goes away (bug 2660).
func TestNoHistoryIsSkippedWhileItsKeeperIsAway(t *testing.T) {
	for trustUpTo, wantAlarm := range []bool{true, true, false} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // The client's probes end.
			w := newWorld(t)
			state := w.recordEpoch(w.recordTrueHistory(w.start), false)
			p, stop := w.auditFrom(dir, servedWorld{world: w})
			w.followFrom(p, state)
			stop()
			p.trustedUpTo = uint64(trustUpTo)

			pruner := *w
			pruner.floor = w.ledger.Height()
			replicas := twoReplicas{servedWorld{world: &pruner}, servedWorld{world: w}, time.Now().Add(2 * time.Minute)}
			ledger, err := client.Dial([]string{"pruner", "keeper"}, client.WithHTTPClient(&http.Client{Transport: replicas}))
			w.must(err)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go p.keepCheckingHistories(ctx, ledger)
			time.Sleep(3 * time.Minute)
			if checked, _ := p.histories.Get(); errors.Is(checked.alarm, errFalseHistory) != wantAlarm {
				t.Errorf("with trust_up_to = %d the check is at epoch %d, and its alarm is: %v", trustUpTo, checked.next, checked.alarm)
			}
		})
	}
}

// loneReplica answers as the pruner, and its peer is dead.
type loneReplica struct {
	servedWorld
	olderElsewhere, earlierRelease bool
}

func (l loneReplica) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Hostname() != "pruner" {
		return nil, syscall.ECONNREFUSED
	}
	return serve(r, l, keptParts{l.world, l.olderElsewhere, l.earlierRelease})
}

// Bug 2661.
func TestANewWatcherWaitsForADeadReplicaOnlyIfThatMayKeepMore(t *testing.T) {
	for name, replica := range map[string]loneReplica{"none keeps more": {}, "one does": {olderElsewhere: true}, "it cannot say": {earlierRelease: true}} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			w := newWorld(t)
			state := w.recordEpoch(w.start, false)
			w.floor, replica.world = w.ledger.Height(), w
			p, stop := w.auditFrom(dir, replica)
			defer stop()
			w.followFrom(p, state)
			if status := w.statusOf(p); status.TrustedEpoch != 1 || status.Checking != (replica.olderElsewhere || replica.earlierRelease) {
				t.Errorf("if %s, its status is %v", name, status)
			}
		})
	}
}

// namedReplicas answer by their hosts' names. The rest are dead.
type namedReplicas map[string]loneReplica

func (n namedReplicas) RoundTrip(r *http.Request) (*http.Response, error) {
	replica, up := n[r.URL.Hostname()]
	if !up {
		return nil, syscall.ECONNREFUSED
	}
	r = r.Clone(r.Context())
	r.URL.Host = "pruner"
	return replica.RoundTrip(r)
}

// The pruner says that a peer keeps more, and means the keeper, which is up (bug 2731).
func TestAWatcherWaitsForNoDeadReplicaOnceTheLongestKeeperHasPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		w.recordEpoch(w.start, false)
		w.floor = w.ledger.Height()
		keeper := *w
		replicas := namedReplicas{"pruner": {servedWorld: servedWorld{world: w}, olderElsewhere: true}, "keeper": {servedWorld: servedWorld{world: &keeper}}}
		ledger, err := client.Dial([]string{"pruner", "keeper", "dead"}, client.WithHTTPClient(&http.Client{Transport: replicas}))
		w.must(err)
		p, _ := providerOf(w)
		old := past{p, ledger}
		for _, cursor := range []audit.Cursor{{}, {End: w.start}} {
			keeper.floor = 2
			if err := old.advance(t.Context(), &cursor, view{}); !errors.Is(err, client.ErrPruned) {
				t.Errorf("it fails with: %v", err)
			}
			if keeper.floor = 1; !old.mayBeKept(t.Context(), 1) {
				t.Error("it gives up although a keeper of the first block has just come back")
			}
		}
	})
}

// returningKeeper is away until it is asked what it keeps.
type returningKeeper struct {
	pruner, keeper loneReplica
	leavesAgain    bool
	back           atomic.Bool
}

func (k *returningKeeper) RoundTrip(r *http.Request) (*http.Response, error) {
	up := namedReplicas{"pruner": k.pruner}
	if r.URL.Path == api.PartsKeptStatesProcedure {
		k.back.Store(!k.leavesAgain)
		up["keeper"] = k.keeper
	} else if k.back.Load() {
		up["keeper"] = k.keeper
	}
	return up.RoundTrip(r)
}

// advanceAsAKeeperReturns tries to check the first epoch, and once more if it is told to wait, as the auditor does.
func advanceAsAKeeperReturns(t *testing.T, leavesAgain bool) (result error) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		w.recordEpoch(w.start, false)
		pruner := *w
		pruner.floor = w.ledger.Height()
		replicas := &returningKeeper{
			pruner: loneReplica{servedWorld: servedWorld{world: &pruner}, olderElsewhere: true},
			keeper: loneReplica{servedWorld: servedWorld{world: w}}, leavesAgain: leavesAgain,
		}
		ledger, err := client.Dial([]string{"pruner", "keeper"}, client.WithHTTPClient(&http.Client{Transport: replicas}))
		w.must(err)
		p, stop := w.auditFrom(dir, servedWorld{world: w})
		defer stop()
		for range 2 {
			if result = (past{p, ledger}).advance(t.Context(), &audit.Cursor{End: w.start}, view{}); !errors.Is(result, errKeeperAway) {
				return
			}
		}
	})
	return result
}

// Bug 2800.
func TestAWatcherChecksAnEpochWhoseKeeperCameBackAfterTheFirstTry(t *testing.T) {
	if err := advanceAsAKeeperReturns(t, false); err != nil {
		t.Errorf("it fails with: %v", err)
	}
}

// Bug 2801.
func TestAWatcherWaitsForAKeeperThatAnsweredOnlyBetweenTwoTries(t *testing.T) {
	if err := advanceAsAKeeperReturns(t, true); unreachable(err) {
		t.Errorf("it gives the epoch up: %v", err)
	}
}

// The watcher starts from the first of two confirmed epochs (bug 2662).
func TestAWatcherIsCheckingUntilItHasHashedTheEpochsThatItMissed(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		state := w.recordTrueHistory(w.start)
		p, stop := w.auditFrom(dir, servedWorld{world: w})
		defer stop()
		w.followFrom(p, state)
		p.view.Update(func(v *view) { v.missed, v.heard, v.unready = 2, time.Now(), nil })
		for next, want := range map[uint64]bool{1: true, 2: true, 3: false} {
			p.histories.Set(historyCheck{next: next})
			if status := w.statusOf(p); status.TrustedEpoch != 0 || status.Checking != want || status.Vouches == want {
				t.Errorf("before it has hashed epoch %d, its status is %v", next, status)
			}
		}
	})
}

// Epoch 1 is pruned. A false history has won epoch 2, which follows the recorded state (bug 2665).
func TestANewWatcherOfAPrunedChainHashesTheEpochsAfterTheRecordedState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		recorded := w.recordTrueHistory(w.start)
		newest := w.recordEpoch(recorded, false)
		second, _ := w.ledger.Epoch(2)
		w.floor = second.OpenedAt
		p, _ := providerOf(w)
		p.recheckHistories(audit.Cursor{Epoch: 1, End: recorded})
		p.audited.Set(progress{cursor: audit.Cursor{Epoch: 2, End: newest}, trusted: 1, mayWrite: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		p.keepCheckingHistories(ctx, p.ledger)
		if checked, _ := p.histories.Get(); !errors.Is(checked.alarm, errFalseHistory) {
			t.Errorf("the check is at epoch %d, and has no alarm", checked.next)
		}
	})
}

// Bug 2891.
func TestAProviderBuysNothingUntilItHasHashedTheEpochsThatItMissed(t *testing.T) {
	dir := t.TempDir()
	var refusal error
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		state := w.recordEpoch(w.start, false)
		p, stop := w.auditFrom(dir, servedWorld{world: w})
		defer stop()
		p.histories.Set(historyCheck{next: 1})
		s := started(&session{process: p, book: market.NewBook(0), from: 1, missed: 1, executor: w.executor(w.blocks[len(w.blocks)-1], state)})
		s.publish()
		time.Sleep(time.Minute)
		s.publish()
		if status := w.statusOf(p); !status.Checking || status.TrustedEpoch != 0 {
			t.Fatalf("its status is %v", status)
		}
		refusal = p.current().whyNotBuying()
	})
	if refusal == nil {
		t.Error("it would buy")
	}
}

// Bug 3022.
func TestAWatcherThatReachesNoReplicaSaysWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		p, _ := providerOf(w)
		var err error
		p.ledger, err = client.Dial([]string{"dead"}, client.WithHTTPClient(&http.Client{Transport: namedReplicas{}}))
		w.must(err)
		ctx, cancel := context.WithTimeout(t.Context(), 3*p.longestSilence())
		defer cancel()
		_ = p.followLedger(ctx) // It ends only with ctx.
		if why := w.statusOf(p).Why; !strings.Contains(why, "connection refused") {
			t.Errorf("it says: %s", why)
		}
	})
}
