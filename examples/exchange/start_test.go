package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// oldLedger is a restoredLedger whose watcher has pruned the blocks up to 30.
type oldLedger struct {
	restoredLedger
	account *api.Account
}

func (l oldLedger) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: 50, Account: l.account}, nil
}

func (oldLedger) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	at := api.Position{Height: r.At, Index: api.EndOfBlock}
	if r.At == 0 {
		at.Height = 50
	}
	return &api.HistoryResponse{Height: 50, Cursor: at.Cursor()}, nil
}

func onAnOldChain(t *testing.T, shared *api.Account) *exchange {
	x, mux := failingWith(t, nil), http.NewServeMux()
	mux.Handle(api.NewLedgerHandler(oldLedger{account: shared}))
	mux.Handle(api.WatcherFeedProcedure, connect.NewUnaryHandlerSimple(api.WatcherFeedProcedure, func(_ context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
		if api.PositionOf(r.Cursor).Height < 30 {
			return nil, api.NewPruned("pruned", false)
		}
		return &api.FeedResponse{Cursor: "50"}, nil
	}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	var err error
	if x.ledger, err = client.Dial([]string{server.URL}); err != nil {
		t.Fatal(err)
	}
	x.watcher = client.DialWatcher(server.URL)
	return x
}

func TestANewSharedAddressNeedsNoHeightOnAnOldChain(t *testing.T) { // bug 5035
	x := onAnOldChain(t, nil)
	if err := x.creditTagged(t.Context()); err != nil || x.SharedCursor != "50" {
		t.Errorf("its feed goes on from %q: %v", x.SharedCursor, err)
	}
}

func TestAUsedSharedAddressIsReadOnceSinceNamesAKeptBlock(t *testing.T) { // bug 5035
	for _, stored := range []string{"", "0"} {
		x := onAnOldChain(t, new(api.Account))
		x.SharedCursor = stored
		for _, x.since = range []uint64{0, 10} {
			if err := x.creditTagged(t.Context()); err == nil || !strings.Contains(err.Error(), "-since") {
				t.Errorf("since %d it gives %v", x.since, err)
			}
		}
		x.since = 40
		if err := x.creditTagged(t.Context()); err != nil || x.SharedCursor != "50" {
			t.Errorf("with %q in the books, its feed goes on from %q: %v", stored, x.SharedCursor, err)
		}
	}
}
