package client_test

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// keeper is a replica that keeps the blocks from a floor on, and takes a time to name that, and another to give a page.
type keeper struct {
	api.UnimplementedLedgerHandler
	floor           uint64
	toProbe, toList time.Duration
	pages           atomic.Int64
}

func hungKeeper() *keeper { return &keeper{floor: 1, toProbe: time.Hour, toList: time.Hour} }

func (k *keeper) Replica(ctx context.Context, _ *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	wait.For(ctx, k.toProbe)
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 400, Disk: &api.Disk{Floor: k.floor}}, ctx.Err()
}

func (k *keeper) Feed(ctx context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	k.pages.Add(1)
	wait.For(ctx, k.toList)
	if height, err := strconv.ParseUint(r.Cursor, 10, 64); err == nil && height+1 < k.floor {
		return nil, errOutOfRange
	}
	return &api.FeedResponse{Height: 1000, Floor: k.floor}, ctx.Err()
}

func (k *keeper) Withdrawals(ctx context.Context, _ *api.WithdrawalsRequest) (*api.WithdrawalsResponse, error) {
	wait.For(ctx, k.toList)
	return &api.WithdrawalsResponse{Height: 1000, Floor: k.floor}, ctx.Err()
}

func dialKeepers(t *testing.T, keepers ...*keeper) *client.Client {
	var addrs []string
	handlers := map[string]http.Handler{}
	for i, k := range keepers {
		addrs = append(addrs, "127.0.0.1:"+strconv.Itoa(i+1))
		_, handlers[addrs[i]] = api.NewLedgerHandler(k)
	}
	all := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handlers[r.URL.Host].ServeHTTP(w, r) })
	c, err := client.Dial(addrs, client.InOrder(), client.WithHTTPClient(&http.Client{Transport: direct{all}}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		time.Sleep(time.Minute) // The client stops watching and asking its replicas.
	})
	return c
}

// Bug 403.
func TestListsGoAsFarBackAsTheReplicaThatKeepsMost(t *testing.T) {
	for name, c := range map[string]struct {
		others []*keeper
		floor  uint64
		takes  time.Duration // all the lists together
	}{
		"one keeps everything":       {[]*keeper{{floor: 500}, {floor: 1}}, 1, 0},
		"and another hangs":          {[]*keeper{hungKeeper(), {floor: 1}}, 1, 0},
		"the longest counts":         {[]*keeper{{floor: 500}, {floor: 300}, {floor: 700}}, 300, 0},
		"two that hang cost once":    {[]*keeper{hungKeeper(), hungKeeper(), {floor: 300}}, 300, time.Second},
		"so does one with no pages":  {[]*keeper{{floor: 1, toList: time.Hour}, {floor: 300}}, 300, 4 * time.Second},
		"one that is slow is heard":  {[]*keeper{{floor: 1, toProbe: 700 * time.Millisecond, toList: 3 * time.Second}}, 1, time.Minute},
		"nobody else can be reached": {[]*keeper{hungKeeper()}, 900, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ledger := dialKeepers(t, append([]*keeper{{floor: 900}}, c.others...)...)
				var took time.Duration
				for range 3 {
					began := time.Now()
					for _, request := range []*api.FeedRequest{{}, {NewestFirst: true}, {NewestFirst: true, Cursor: "950"}} {
						if feed, err := ledger.Feed(t.Context(), request); feed.GetFloor() != c.floor {
							t.Errorf("the feed for {%v} goes back to %d, with %v", request, feed.GetFloor(), err)
						}
					}
					if list, err := ledger.Withdrawals(t.Context(), chain.Key{}, chain.MoveID{}, 0); list.GetFloor() != c.floor {
						t.Errorf("the withdrawals go back to %d, with %v", list.GetFloor(), err)
					}
					took += time.Since(began)
					time.Sleep(15 * time.Second)
				}
				if took > c.takes {
					t.Errorf("the lists took %v", took)
				}
			})
		})
	}
}

func TestTheNextPageOfAnOldFeedIsNotHeldUpByAReplicaThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, began := dialKeepers(t, &keeper{floor: 900}, hungKeeper(), &keeper{floor: 1}), time.Now()
		for _, cursor := range []string{"", "100", "200"} {
			if feed, err := ledger.Feed(t.Context(), &api.FeedRequest{Cursor: cursor}); feed.GetFloor() != 1 || time.Since(began) > 0 {
				t.Errorf("the page after %q came after %v, as {%v}, with %v", cursor, time.Since(began), feed, err)
			}
		}
	})
}

func TestNoPageIsAskedOfAReplicaThatCouldAddNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for cursor, other := range map[string]*keeper{"": {floor: 900}, "950": {floor: 1}} {
			_, err := dialKeepers(t, &keeper{floor: 900}, other).Feed(t.Context(), &api.FeedRequest{Cursor: cursor})
			if err != nil || other.pages.Load() > 0 {
				t.Errorf("after %q it asked the other for %d pages, with %v", cursor, other.pages.Load(), err)
			}
		}
	})
}
