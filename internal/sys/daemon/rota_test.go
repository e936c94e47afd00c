package daemon

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfLongWorkKeepsAnotherHostWaitingForOnePiece(t *testing.T) { // bug 3322
	const piece, patience = 400 * time.Millisecond, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var rota Rota
		running := 0
		ask := func(h *host) (waited time.Duration, _ error) {
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), connectionKey{}, &connection{caller: caller{host: h}}), patience)
			defer cancel()
			began := time.Now()
			return waited, rota.Do(ctx, func() error {
				if running++; running > 1 {
					t.Error("two pieces run at once")
				}
				waited = time.Since(began)
				time.Sleep(piece)
				running--
				return nil
			})
		}
		var flood sync.WaitGroup
		end := time.Now().Add(5 * time.Minute)
		for range 50 {
			h := new(host)
			for range 4 {
				flood.Go(func() {
					for time.Now().Before(end) {
						_, _ = ask(h)
					}
				})
			}
		}
		user := new(host)
		for range 8 {
			time.Sleep(30*time.Second + piece/3)
			began := time.Now()
			if _, err := ask(user); err != nil || time.Since(began) > 2*piece {
				t.Errorf("its piece ended after %v: %v", time.Since(began), err)
			}
		}
		if flood.Wait(); rota.busy || len(rota.waiting) > 0 {
			t.Error("a caller that gave up has kept its place")
		}
	})
}
