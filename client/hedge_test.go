package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// laggard stands for five replicas, each of whose probes and moves takes as long as a function says.
type laggard struct {
	probeTakes, saveTakes func(replica string) time.Duration
	unreachable           string // No connection to this replica opens.

	moves, probesOfOthers atomic.Int64
}

const firstReplica, never = "1", time.Hour

func (l *laggard) RoundTrip(request *http.Request) (*http.Response, error) {
	replica, takes := request.URL.Port(), l.probeTakes
	if request.URL.Path == api.LedgerSubmitProcedure {
		takes = l.saveTakes
		l.moves.Add(1)
	} else if replica != firstReplica {
		l.probesOfOthers.Add(1)
	}
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil && replica == l.unreachable {
		trace.ConnectStart("tcp", request.URL.Host)
	}
	wait.For(request.Context(), takes(replica))
	_, handler := api.NewLedgerHandler(new(punctual))
	return direct{handler}.RoundTrip(request)
}

// submit sends some moves at once through one new client, and returns when all are saved.
func (l *laggard) submit(t *testing.T, moves int) {
	c, err := client.Dial([]string{":1", ":2", ":3", ":4", ":5"}, client.InOrder(), client.WithHTTPClient(&http.Client{Transport: l}))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var sending sync.WaitGroup
	for salt := range uint64(moves) {
		sending.Go(func() {
			receipt, err := c.SubmitOne(ctx, chain.Envelope{Expiry: 9, Salt: salt, Moves: []chain.Move{chain.Withdraw{Amount: 1}}}.Sign(payer))
			if err != nil || !receipt.Saved() {
				t.Errorf("got %+v, %v", receipt, err)
			}
		})
	}
	sending.Wait()
}

func always(d time.Duration) func(string) time.Duration {
	return func(string) time.Duration { return d }
}

func firstIsSilent(replica string) time.Duration {
	if replica == firstReplica {
		return never
	}
	return 0
}

func TestAMoveGoesToASecondReplicaSoonAfterTheFirstIsSilent(t *testing.T) {
	for _, c := range []struct {
		moves       int
		unreachable string
		within      time.Duration
	}{{1, "", 2750 * time.Millisecond}, {1, firstReplica, 1200 * time.Millisecond}, {50, "", 1200 * time.Millisecond}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // The client stops watching its replica.
				l, began := &laggard{probeTakes: firstIsSilent, saveTakes: firstIsSilent, unreachable: c.unreachable}, time.Now()
				l.submit(t, c.moves)
				if took := time.Since(began); took > c.within || l.moves.Load() != 2*int64(c.moves) {
					t.Errorf("%d were sent, and it took %s", l.moves.Load(), took)
				}
			})
		})
	}
}

func TestASlowClusterGetsNoMoveTwice(t *testing.T) {
	for probeTakes, mostProbes := range map[time.Duration]int64{0: 0, 700 * time.Millisecond: 1, 1900 * time.Millisecond: 1} {
		for _, moves := range []int{1, 50} {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				l := &laggard{probeTakes: always(probeTakes), saveTakes: always(12 * time.Second)}
				if l.submit(t, moves); l.moves.Load() != int64(moves) || l.probesOfOthers.Load() > mostProbes {
					t.Errorf("with probes of %s, %d moves made %d calls, and %d probes of other replicas", probeTakes, moves, l.moves.Load(), l.probesOfOthers.Load())
				}
			})
		}
	}
}

// This is the worst that a slow cluster can do: any probe may look like silence, and the next replica's like health.
func TestAClusterThatIsSlowAtRandomGetsFarFromTwiceTheMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		const clients = 200
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		l := &laggard{saveTakes: always(4 * time.Second), probeTakes: func(string) time.Duration {
			mu.Lock()
			defer mu.Unlock()
			return time.Duration(random.Int64N(int64(1500 * time.Millisecond)))
		}}
		for range clients {
			l.submit(t, 1)
		}
		if t.Logf("%d moves made %d calls", clients, l.moves.Load()); l.moves.Load() > clients*3/2 {
			t.Fail()
		}
	})
}
