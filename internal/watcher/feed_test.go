package watcher

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

func TestAFeedNeverPassesATransferThatItCannotJudge(t *testing.T) {
	const accepted, overdraft, forgotten, unexecuted = 1, 2, 3, 4
	me := chain.Key{1}
	verdictOn := func(m *api.MessageID) (*api.VerdictResponse, error) {
		switch m.Number {
		case accepted:
			return api.NewVerdict(abi.Accepted, 1, false), nil
		case overdraft:
			return api.NewVerdict(abi.Overdraft, 1, false), nil
		case forgotten:
			return nil, connect.NewError(connect.CodeNotFound, errors.New("forgotten"))
		}
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("not yet"))
	}
	for _, c := range []struct {
		transfers   []uint32
		newestFirst bool
		received    []uint64
		cursor      string
		code        connect.Code
	}{
		{transfers: []uint32{accepted, overdraft, accepted}, received: []uint64{7, 0, 7}, cursor: "end"},
		{transfers: []uint32{accepted, overdraft, forgotten, accepted}, received: []uint64{7, 0}, cursor: "1"},
		{transfers: []uint32{accepted, unexecuted}, received: []uint64{7}, cursor: "0"},
		{transfers: []uint32{forgotten, accepted}, code: connect.CodeDataLoss},
		{transfers: []uint32{unexecuted}, code: connect.CodeUnavailable},
		{transfers: []uint32{unexecuted, accepted, forgotten}, newestFirst: true, received: []uint64{0, 7, 0}, cursor: "end"},
	} {
		feed := &api.FeedResponse{Cursor: "end"}
		for i, number := range c.transfers {
			move := &api.Move{To: me.String(), Amount: 7, Message: &api.MessageID{Number: number}}
			feed.Events = append(feed.Events, &api.Event{Cursor: fmt.Sprint(i), Kind: api.EventKind_EVENT_KIND_TRANSFER, Move: move})
		}
		err := addVerdicts(feed, me, c.newestFirst, verdictOn)
		if err != nil || c.code != 0 {
			if connect.CodeOf(err) != c.code {
				t.Errorf("%+v: the error is %v", c, err)
			}
			continue
		}
		var received []uint64
		for _, e := range feed.Events {
			received = append(received, e.Received)
		}
		if !slices.Equal(received, c.received) || feed.Cursor != c.cursor || feed.More != (c.cursor != "end") {
			t.Errorf("%+v: the feed is %v", c, feed)
		}
	}
}

// prunedOrHung stands in for replicas. The one named "pruned" has pruned every cursor, and the others hang.
type prunedOrHung struct {
	api.UnimplementedLedgerHandler
	blockTime      time.Duration
	olderElsewhere bool
}

func (p prunedOrHung) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: uint64(p.blockTime.Milliseconds())}, nil
}

func (p prunedOrHung) Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
	time.Sleep(time.Millisecond) // Meanwhile the client learns the block time.
	return nil, api.NewPruned("pruned", p.olderElsewhere)
}

func (p prunedOrHung) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "pruned" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	_, handler := api.NewLedgerHandler(p)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

// An exchange gets past a gap only once it is told of it.
func TestAWatcherTellsOfAPrunedCursorThoughTwoReplicasHang(t *testing.T) {
	for _, blockTime := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 640 * time.Millisecond, 1900 * time.Millisecond, 2 * time.Second, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ledger, err := client.Dial([]string{"pruned", "hung1", "hung2"}, client.WithHTTPClient(&http.Client{Transport: prunedOrHung{blockTime: blockTime}}))
			if err != nil {
				t.Fatal(err)
			}
			w := newWatcher(&process{ledger: ledger, genesis: &genesis.Genesis{Constants: chain.Constants{BlockTime: chain.Duration(blockTime)}}})
			if _, err := w.fetchFeed(t.Context(), &api.FeedRequest{Cursor: "0"}); connect.CodeOf(err) != connect.CodeOutOfRange {
				t.Errorf("with a block every %s it answers %v", blockTime, err)
			}
		})
	}
}

// An exchange gives up what lies in a gap, so there is none while the replica that keeps most is only away (bug 2042).
func TestAWatcherTellsOfNoGapWhileAReplicaThatKeepsMoreIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicas := prunedOrHung{blockTime: time.Second, olderElsewhere: true}
		ledger, err := client.Dial([]string{"pruned", "hung"}, client.WithHTTPClient(&http.Client{Transport: replicas}))
		if err != nil {
			t.Fatal(err)
		}
		w := newWatcher(&process{ledger: ledger, genesis: &genesis.Genesis{Constants: chain.Constants{BlockTime: chain.Duration(time.Second)}}})
		if _, err := w.fetchFeed(t.Context(), &api.FeedRequest{Cursor: "0"}); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("it answers %v", err)
		}
	})
}

// amendedWorld has had its first custom guest by its newest block.
type amendedWorld struct{ servedWorld }

func (s amendedWorld) Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
	return &api.FeedResponse{Height: s.world.ledger.Height(), Cursor: fmt.Sprint(s.world.ledger.Height()), CustomGuest: true}, nil
}

func (s amendedWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := api.NewLedgerHandler(s)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

// Bug 2190.
func TestAWatcherThatHasYetToSeeTheFirstCustomGuestPassesNoBlockOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		for range 9 {
			w.block(alice)
		}
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: amendedWorld{servedWorld{world: w}}}))
		w.must(err)
		defer time.Sleep(time.Minute) // The probes end by themselves.
		p := &process{genesis: w.genesis, chain: w.genesis.ID(), ledger: ledger, log: slog.New(slog.DiscardHandler), fresh: freshness{wanted: make(chan struct{}, 1)}}
		s := started(&session{process: p, book: market.NewBook(0), executor: w.executor(w.blocks[0], w.start)})
		s.publish()
		time.AfterFunc(time.Millisecond, func() { p.fresh.keepAsking(t.Context(), ledger, p.callPatience()) })
		if page, err := newWatcher(p).Feed(t.Context(), &api.FeedRequest{Key: w.genesis.Accounts[0].Key.String()}); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("it has executed one block, and answers %v, %v", page, err)
		}
	})
}
