package watcher

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

// Bug 2253.
func TestARestoreCostsNoTrustThoughTheProviderRestarts(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w, restored := newWorld(t), newWorld(t)
		_, alarm := w.replay(dir, w.recordEpoch(w.recordEpoch(w.start, false), false))
		w.must(alarm)
		state := restored.recordEpoch(restored.start, false)
		restored.floor = restored.ledger.Height()
		trusted, alarm := restored.replay(dir, state)
		if w.must(alarm); trusted > 0 {
			t.Errorf("it takes epoch %d on trust, though it has executed that", trusted)
		}
	})
}

// Epoch 1 is in the backup. While the provider is stopped, the restored chain goes on to states that it has never seen (bugs 2253 and 2257).
func TestAProviderGoesOnFromAnOldStateAndKeepsTheVerdictsThatARestoreLeft(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		var p *process
		for _, amounts := range [][]uint64{{1}, {1, 2}, {1, 5, 6}} {
			w := newWorld(t)
			state := w.recordTransfers(amounts...)
			if len(amounts) == 3 {
				w.pruneUpTo(1, newWorld(t).recordTransfers(1))
			}
			var stop func()
			p, stop = w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
			if trusted := w.followFrom(p, state); trusted > 0 {
				t.Errorf("after the transfers %v it takes epoch %d on trust", amounts, trusted)
			}
			stop()
			w.floor = w.ledger.Height()
		}
		for epoch := range uint64(2) {
			if answer, err := newWatcher(p).verdict(t.Context(), p.current(), &api.MessageID{Epoch: epoch + 1}); !answer.GetAccepted() {
				t.Errorf("of epoch %d it answers %v, %v", epoch+1, answer, err)
			}
		}
	})
}

// Its session began after the backup's state, and runs until the restore (bug 2253).
func TestARestoreCostsNoTrustThoughTheProviderRestartedSinceTheBackup(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w, restored := newWorld(t), newWorld(t)
		lost, state := w.recordTransfers(1, 2), restored.recordTransfers(1)
		restored.floor = restored.ledger.Height()
		var ledger replaceable
		ledger.Store(w)
		p, stop := w.auditFrom(dir, &ledger)
		defer stop()
		w.followFrom(p, lost)
		ledger.Store(restored)
		if trusted := restored.followFrom(p, state); trusted > 0 {
			t.Errorf("it takes epoch %d on trust, though it has executed that", trusted)
		}
	})
}

type replaceable struct{ atomic.Pointer[world] }

func (l *replaceable) RoundTrip(r *http.Request) (*http.Response, error) {
	return servedWorld{world: l.Load()}.RoundTrip(r)
}
