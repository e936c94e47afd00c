package watcher

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

const calledBlocks = 30

// calling is a ledger whose feed has so many events in each block. The last of each even block is the key's call, which is the message with that number.
type calling struct {
	servedWorld
	perBlock uint64
	floor    uint64
}

func (c calling) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	if r.At > 0 && r.At < c.floor {
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	}
	return &api.HistoryResponse{Height: calledBlocks, Cursor: fmt.Sprint(r.At)}, nil
}

func (c calling) Feed(_ context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	page := &api.FeedResponse{Height: calledBlocks, Cursor: fmt.Sprint(calledBlocks), Floor: c.floor}
	for n := range calledBlocks * c.perBlock {
		at := api.Position{Height: 1 + n/c.perBlock, Index: n % c.perBlock}
		if at.Height < c.floor || at.Compare(api.PositionOf(r.Cursor)) <= 0 {
			continue
		}
		if len(page.Events) == feedEvents {
			page.Cursor, page.More = page.Events[feedEvents-1].Cursor, true
			break
		}
		e := &api.Event{Cursor: at.Cursor()}
		if at.Height%2 == 0 && at.Index == c.perBlock-1 {
			e.Move = &api.Move{Id: fmt.Sprint(at.Height), Sender: r.Key, Message: &api.MessageID{Epoch: 1, Number: uint32(at.Height)}}
		}
		page.Events = append(page.Events, e)
	}
	return page, nil
}

func (c calling) RoundTrip(r *http.Request) (*http.Response, error) {
	return serve(r, c, keptParts{world: c.world})
}

func TestEveryOwnCallIsMarkedHoweverBusyItsKeyIs(t *testing.T) { // bug 5027
	for _, perBlock := range []uint64{1, 40, 250} {
		for _, newestFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: calling{servedWorld{world: w}, perBlock, 1}}))
				w.must(err)
				defer time.Sleep(time.Minute) // The probes end by themselves.
				var left []*api.Event
				for height := uint64(1); height <= calledBlocks; height++ {
					left = append(left, &api.Event{
						Kind: api.EventKind_EVENT_KIND_ADJUSTMENT, Cursor: fmt.Sprint(height), At: &api.Moment{Height: height},
						AppCall: &api.AppCall{Message: &api.MessageID{Epoch: 1, Number: uint32(height)}},
					})
				}
				if newestFirst {
					slices.Reverse(left)
				}
				for len(left) > 0 {
					page := &api.FeedResponse{Asset: new(api.Denomination), Events: left}
					w.must(watcher{process: &process{genesis: w.genesis}, feeds: ledger}.markOwnCalls(t.Context(), "key", page))
					for _, e := range page.Events {
						if own := e.At.Height%2 == 0; own != (e.AppCall.OwnCall == e.Cursor) || !own && e.AppCall.OwnCall != "" {
							t.Errorf("with %d events a block, the call of block %s is marked %q", perBlock, e.Cursor, e.AppCall.OwnCall)
						}
					}
					cut := len(page.Events) < len(left)
					if cut != page.More || cut && (perBlock == 1 || page.Cursor != page.Events[len(page.Events)-1].Cursor) {
						t.Fatalf("with %d events a block, the page has %d of %d, and ends at %q", perBlock, len(page.Events), len(left), page.Cursor)
					}
					left = left[len(page.Events):]
				}
			})
		}
	}
}

func TestAnOwnCallInTheOldestKeptBlockIsMarked(t *testing.T) { // bug 5485
	const height = 10
	for _, floor := range []uint64{height, height + 1} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: calling{servedWorld{world: w}, 1, floor}}))
			w.must(err)
			defer time.Sleep(time.Minute) // The probes end by themselves.
			call := &api.AppCall{Message: &api.MessageID{Epoch: 1, Number: height}}
			page := &api.FeedResponse{Asset: new(api.Denomination), Events: []*api.Event{
				{Kind: api.EventKind_EVENT_KIND_ADJUSTMENT, At: &api.Moment{Height: height}, AppCall: call},
			}}
			err = watcher{process: &process{genesis: w.genesis}, feeds: ledger}.markOwnCalls(t.Context(), "key", page)
			// A block that has been pruned meanwhile must not pass for one without the call.
			if kept := floor == height; kept != (err == nil) || kept && call.OwnCall == "" {
				t.Errorf("with the floor at %d, the call is marked %q: %v", floor, call.OwnCall, err)
			}
		})
	}
}
