package client_test

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// readsOnly stands for replicas that fail each move and each stream at once. Any other call takes as long as it says of the replica.
type readsOnly func(replica string) time.Duration

func (takes readsOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	if path := request.URL.Path; path == api.LedgerSubmitProcedure || path == api.LedgerFollowProcedure {
		return nil, errors.New("the connection is cut")
	}
	wait.For(request.Context(), takes(request.URL.Port()))
	_, handler := api.NewLedgerHandler(new(punctual))
	return direct{handler}.RoundTrip(request)
}

// failingCalls go on until their context ends.
var failingCalls = map[string]func(context.Context, *client.Client){
	"a move": func(ctx context.Context, c *client.Client) { _, _ = c.SubmitRaw(ctx, nil) },
	"a stream": func(ctx context.Context, c *client.Client) {
		_ = maps.Collect(c.Follow(ctx, 0))
	},
}

// readBesideEachFailingCall requires that a read is answered within a time.
func readBesideEachFailingCall(t *testing.T, replicas readsOnly, within time.Duration) {
	for name, failingCall := range failingCalls {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // The client stops watching its replica.
				c, err := client.Dial([]string{":1", ":2", ":3"}, client.InOrder(), client.WithHTTPClient(&http.Client{Transport: replicas}))
				if err != nil {
					t.Fatal(err)
				}
				ctx, cancel := context.WithTimeout(t.Context(), within)
				defer cancel()
				go failingCall(ctx, c)
				synctest.Wait()
				if _, err := c.Status(ctx); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestACallThatFailsEndsNoOther(t *testing.T) { // bug 3700
	readBesideEachFailingCall(t, always(300*time.Millisecond), 350*time.Millisecond)
}

func TestACallIsStillTakenFromASilentReplicaThatAnotherCallHasLeft(t *testing.T) {
	readBesideEachFailingCall(t, firstIsSilent, 4*time.Second)
}
