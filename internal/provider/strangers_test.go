package provider

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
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

// The search for a replica that still keeps a cursor waits for one that hangs, and holds a desk meanwhile.
func TestStrangersCannotKeepAFeedFromAWatcherWhileAReplicaHangs(t *testing.T) {
	feedBehindStrangers := func(strangers int, replicas ...string) (err error) {
		synctest.Test(t, func(t *testing.T) {
			const blockTime = 2 * time.Second
			ledger, dialErr := client.Dial(replicas, client.WithHTTPClient(&http.Client{Transport: recentOnly{prunedOrHung{blockTime: blockTime}}}))
			if dialErr != nil {
				t.Fatal(dialErr)
			}
			w := newWatcher(&provider{ledger: ledger, genesis: &genesis.Genesis{Constants: chain.Constants{BlockTime: chain.Duration(blockTime)}}})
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
	bug := known.Bug(t, 51)
	if err := errors.Join(feedBehindStrangers(0, "first", "hung", "third"), feedBehindStrangers(64, "first", "second", "third")); err != nil {
		t.Fatalf("with only the hang, or only the strangers: %v", err)
	}
	if err := feedBehindStrangers(64, "first", "hung", "third"); err != nil {
		bug.Errorf("a feed that its first replica holds is answered: %v", err)
	}
}
