package watcher

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// recentOnly stands in for replicas that have pruned the cursor "old", and serve any other. The one named "hung" hangs.
type recentOnly struct{ prunedOrHung }

func (recentOnly) Feed(ctx context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	time.Sleep(10 * time.Millisecond)
	if r.Cursor == "old" {
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	}
	return &api.FeedResponse{}, ctx.Err()
}

func (p recentOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "hung" {
		return p.prunedOrHung.RoundTrip(r)
	}
	_, handler := api.NewLedgerHandler(p)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

// The search for a replica that still keeps a cursor waits for one that hangs, and must hold up no other call meanwhile (bug 51).
func TestStrangersCannotKeepAFeedFromAWatcherWhileAReplicaHangs(t *testing.T) {
	feedBehindStrangers := func(strangers int, replicas ...string) (err error) {
		synctest.Test(t, func(t *testing.T) {
			const blockTime = 2 * time.Second
			ledger, dialErr := client.Dial(replicas, client.WithHTTPClient(&http.Client{Transport: recentOnly{prunedOrHung{blockTime: blockTime}}}))
			if dialErr != nil {
				t.Fatal(dialErr)
			}
			w := newWatcher(&process{ledger: ledger, genesis: &genesis.Genesis{Constants: chain.Constants{BlockTime: chain.Duration(blockTime)}}})
			var crowd sync.WaitGroup
			for range strangers {
				crowd.Go(func() { _, _ = w.fetchFeed(t.Context(), &api.FeedRequest{Cursor: "old"}) }) // They want no answer.
			}
			time.Sleep(time.Millisecond)
			_, err = w.fetchFeed(t.Context(), &api.FeedRequest{Cursor: "recent"})
			crowd.Wait()
			time.Sleep(time.Minute) // The client's probes end.
		})
		return err
	}
	if err := errors.Join(feedBehindStrangers(0, "first", "hung", "third"), feedBehindStrangers(64, "first", "second", "third")); err != nil {
		t.Fatalf("with only the hang, or only the strangers: %v", err)
	}
	if err := feedBehindStrangers(64, "first", "hung", "third"); err != nil {
		t.Errorf("a feed that its first replica holds is answered: %v", err)
	}
}

// oneKeeper stands in for replicas of which only "keeper" has the cursor "old". It is slow, and counts the feeds that it is making.
type oneKeeper struct {
	recentOnly
	making, most *atomic.Int32
}

func (k oneKeeper) Feed(ctx context.Context, _ *api.FeedRequest) (*api.FeedResponse, error) {
	k.most.Store(max(k.most.Load(), k.making.Add(1)))
	defer k.making.Add(-1)
	time.Sleep(300 * time.Millisecond)
	return &api.FeedResponse{}, ctx.Err()
}

func (k oneKeeper) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "keeper" {
		return k.recentOnly.RoundTrip(r)
	}
	_, handler := api.NewLedgerHandler(k)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

// An exchange that is told of a gap skips it. So a replica whose queue is long must not be taken for one that hangs.
func TestACrowdMakesAWatcherTellOfNoGapThatIsNotThere(t *testing.T) {
	for _, crowd := range []int{8, 400} {
		synctest.Test(t, func(t *testing.T) {
			const blockTime = 2 * time.Second
			replicas := oneKeeper{recentOnly{prunedOrHung{blockTime: blockTime}}, new(atomic.Int32), new(atomic.Int32)}
			ledger, err := client.Dial([]string{"first", "hung", "keeper"}, client.WithHTTPClient(&http.Client{Transport: replicas}))
			if err != nil {
				t.Fatal(err)
			}
			w := newWatcher(&process{ledger: ledger, genesis: &genesis.Genesis{Constants: chain.Constants{BlockTime: chain.Duration(blockTime)}}})
			var calls sync.WaitGroup
			for range crowd {
				calls.Go(func() {
					_, err := w.fetchFeed(t.Context(), &api.FeedRequest{Cursor: "old"})
					if err != nil && (crowd == 8 || connect.CodeOf(err) != connect.CodeUnavailable) {
						t.Errorf("one of %d is told: %v", crowd, err)
					}
				})
			}
			calls.Wait()
			if most := replicas.most.Load(); most > feedDesks {
				t.Errorf("it had one replica make %d feeds at once", most)
			}
			time.Sleep(time.Minute) // The client's probes end.
		})
	}
}
