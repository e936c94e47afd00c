package daemon

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// checkSignatures stands in for a batch of moves. It takes 20 ms of turns, in ten pieces.
func checkSignatures(_ http.ResponseWriter, r *http.Request) {
	for piece := 0; piece < 10 && Yield(r.Context()) == nil; piece++ {
		time.Sleep(2 * ms)
	}
}

// A gateway sends twice as many batches as the port's one turn can check. If it were refused, it could ask another replica.
func TestAHostThatOverloadsThePortHasACheapCallAnsweredOrRefusedAtOnce(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		bug, network := known.Bug(t, 5065), simnet.New(1)
		addr, mux := network.Host("replica").Address(7401), testMux()
		mux.HandleFunc("/batch", checkSignatures)
		l, err := network.Host("replica").Start().Env().Listen(addr)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		port := newTestPort(t, Public{})
		running.Go(func() { _ = port.Serve(ctx, l, mux) }) // If it fails, so do the calls.
		gateway, monitor := callerOn(ctx, network, "gateway", addr), callerOn(ctx, network, "monitor", addr)
		running.Go(func() {
			for wait.For(ctx, 10*ms) {
				running.Go(func() { _ = gateway("/batch", 10*time.Second) }) // Half of them cannot succeed.
			}
		})

		time.Sleep(time.Minute)
		if err := monitor("/", time.Second); err != nil {
			t.Errorf("another host gets %v", err)
		}
		const asked = 100
		var unheard atomic.Int64
		var asking sync.WaitGroup
		for range asked {
			time.Sleep(300 * ms)
			asking.Go(func() {
				if errors.Is(gateway("/", 5*time.Second), context.DeadlineExceeded) {
					unheard.Add(1)
				}
			})
		}
		if asking.Wait(); unheard.Load() > 0 {
			bug.Errorf("%d of %d cheap calls get neither an answer nor a refusal in 5 s", unheard.Load(), asked)
		}
	})
}

// callerOn returns a function that gets a page from a host, on a new connection.
func callerOn(ctx context.Context, network *simnet.Network, host, addr string) func(path string, limit time.Duration) error {
	web := &http.Client{Transport: &http.Transport{DialContext: network.Host(host).Start().Env().Dial, DisableKeepAlives: true}}
	return func(path string, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+path, nil) // The URL is good.
		answer, err := web.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		_, err = io.Copy(io.Discard, answer.Body)
		return err
	}
}
