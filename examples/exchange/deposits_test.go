package main

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// restoredLedger has lost the blocks after 50, but cannot say so exactly. Each of its accounts holds $5.
type restoredLedger struct{ api.UnimplementedLedgerHandler }

func (restoredLedger) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true}, nil
}

func (restoredLedger) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: 50, Account: &api.Account{Balance: 5_00}}, nil
}

const prunedCursor = "3-0"

func (restoredLedger) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	if r.Cursor == prunedCursor {
		return nil, api.NewPruned("pruned", false)
	}
	answer := &api.HistoryResponse{Height: 50, Cursor: "50"}
	if api.PositionOf(r.Cursor).Height > 50 {
		answer.Undone = &api.Undone{BackTo: "0"}
	}
	return answer, nil
}

// failingWith is an exchange on that ledger, whose feeds all fail with one error.
func failingWith(t *testing.T, failure error) *exchange {
	needs.RealClock(t)
	t.Chdir(t.TempDir())
	feed := func(context.Context, *api.FeedRequest) (*api.FeedResponse, error) { return nil, failure }
	balance := func(context.Context, *api.BalanceRequest) (*api.BalanceResponse, error) {
		return &api.BalanceResponse{Unconfirmed: &api.UnconfirmedBalance{Height: 50}}, nil
	}
	mux := http.NewServeMux()
	mux.Handle(api.NewLedgerHandler(restoredLedger{}))
	mux.Handle(api.WatcherFeedProcedure, connect.NewUnaryHandlerSimple(api.WatcherFeedProcedure, feed))
	mux.Handle(api.WatcherBalanceProcedure, connect.NewUnaryHandlerSimple(api.WatcherBalanceProcedure, balance))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	ledger, err := client.Dial([]string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	x := &exchange{books: newBooks(), ledger: ledger, watcher: client.DialWatcher(server.URL)}
	x.Shared = chain.KeyOf(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return x
}

// Bug 2027.
func TestSettlingAnAddressKeepsWhatCameByTag(t *testing.T) {
	x := failingWith(t, api.NewPruned("pruned", false))
	x.book(x.statementOf(x.Shared, "", false), credit{"7-0", "bob", 500_00})
	for range 2 {
		if err := x.credit(t.Context(), "bob", chain.Key{1}); err != nil || x.Credited["bob"] != 505_00 {
			t.Fatalf("he is credited with %d: %v", x.Credited["bob"], err)
		}
	}
	x.book(x.Statements[chain.Key{1}], credit{"50", "bob", 1})
	if err := x.credit(t.Context(), "bob", chain.Key{1}); err == nil || x.Credited["bob"] != 505_01 {
		t.Errorf("after a sweep he is credited with %d: %v", x.Credited["bob"], err)
	}
}

// Bug 2020.
func TestOnlyUndoneCreditsAreTakenBack(t *testing.T) {
	for unlisted, want := range map[string]struct {
		credits  []credit
		cursor   string
		credited uint64
	}{
		"":   {[]credit{{"40-0", "bob", 1}, {"60-0", "bob", 2}}, "40-0", 1},
		"30": {[]credit{{"60-0", "bob", 2}}, "30", 0},
		"55": {[]credit{{"60-0", "bob", 2}}, "70", 2}, // Nothing says what the blocks up to 55 had brought.
	} {
		x := failingWith(t, (&api.Undone{BackTo: "0"}).Refusal())
		for _, c := range want.credits {
			x.book(x.statementOf(x.Shared, unlisted, true), c)
		}
		x.SharedCursor = "70"
		if err := x.creditTagged(t.Context()); x.SharedCursor != want.cursor || x.Credited["bob"] != want.credited || (err != nil) != (unlisted == "55") {
			t.Errorf("with credits unlisted up to %q, it goes on from %s with %d: %v", unlisted, x.SharedCursor, x.Credited["bob"], err)
		}
	}
}
