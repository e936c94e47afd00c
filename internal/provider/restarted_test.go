package provider

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestARestoreCostsNoTrustThoughTheProviderRestarts(t *testing.T) {
	dir, bug := t.TempDir(), known.Bug(t, 2253)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w, restored := newWorld(t), newWorld(t)
		_, alarm := w.replay(dir, w.recordEpoch(w.recordEpoch(w.start, false), false))
		w.must(alarm)
		state := restored.recordEpoch(restored.start, false)
		restored.floor = restored.ledger.Height()
		trusted, alarm := restored.replay(dir, state)
		if w.must(alarm); trusted > 0 {
			bug.Errorf("it takes epoch %d on trust, though it has executed that", trusted)
		}
	})
}
