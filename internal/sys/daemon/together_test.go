package daemon

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestABatchWorksInOneTurnAndWaitsSideBySideInItsPlaces(t *testing.T) {
	const n = 256
	p := newTestPort(t, Public{})
	var working, overlaps atomic.Int32
	var waiting sync.WaitGroup
	waiting.Add(n)
	release := make(chan struct{})
	work := func() {
		if working.Add(1) > 1 {
			overlaps.Add(1)
		}
		runtime.Gosched()
		working.Add(-1)
	}
	addr := serve(t, p, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := Together(r.Context(), n, func(ctx context.Context, _ int) error {
			work()
			defer work()
			return Aside(ctx, func() error { waiting.Done(); <-release; return nil })
		})
		fmt.Fprint(w, overlaps.Load(), err)
	}))
	conn := send(t, addr, 1, get("/"))
	waiting.Wait()
	p.await(t, func(s *schedule) bool { return s.taken == 1+n*taskBytes/placeBytes })
	close(release)
	expectAnswer(t, conn, "200 0 <nil>")
	p.await(t, func(s *schedule) bool { return s.taken <= 1 })
}
