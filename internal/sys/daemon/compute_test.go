package daemon

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestExemptCallersComputeOnHalfOfTheCoresAndNotAfterHangingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(newTestPort(t, Public{}).newServer(t.Context(), nil).BaseContext(nil))
		var begun atomic.Int64
		finish := make(chan struct{})
		for range 1000 {
			go Compute(ctx, func() error { begun.Add(1); <-finish; return nil }) //nolint:errcheck // Only the count matters.
		}
		synctest.Wait()
		hangUp()
		synctest.Wait()
		close(finish)
		synctest.Wait()
		if want := max(runtime.GOMAXPROCS(0)/2, 1); begun.Load() != int64(want) {
			t.Errorf("%d calls were worked on, and not %d", begun.Load(), want)
		}
	})
}
