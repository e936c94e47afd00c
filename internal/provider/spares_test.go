package provider

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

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

func TestAWatcherThatWasAwayForTheRetentionKeepsItsVerdicts(t *testing.T) {
	bug, dir := known.Bug(t, 2257), t.TempDir()
	var failures []error
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		for _, amounts := range [][]uint64{{1, 2}, {1, 2, 3, 4}} {
			w := newWorld(t)
			state := w.recordTransfers(amounts...)
			if len(amounts) > 2 {
				w.floor = w.ledger.Height()
			}
			p, stop := w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
			w.followFrom(p, state)
			stop()
			_, err := newWatcher(p).verdict(t.Context(), p.current(), &api.MessageID{Epoch: 1})
			failures = append(failures, err)
		}
	})
	if failures[0] != nil {
		t.Fatal(failures[0])
	} else if failures[1] != nil {
		bug.Errorf("it answers %v", failures[1])
	}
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
