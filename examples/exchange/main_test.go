package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// While a replica hangs, it takes seconds to learn that a cursor is pruned. Customers who had
// never been paid once cost that in every round, and ten of them held up each deposit for a minute.
func TestAnAddressWithoutAnAccountMeetsAGapOnlyOnce(t *testing.T) {
	needs.RealClock(t)
	cursors := make(chan string, 2)
	feed := func(_ context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
		cursors <- r.Cursor
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	}
	account := func(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
		return &api.AccountResponse{Height: 900}, nil
	}
	replica := func(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
		return &api.ReplicaResponse{Serving: true}, nil
	}
	history := func(context.Context, *api.HistoryRequest) (*api.HistoryResponse, error) {
		return &api.HistoryResponse{Height: 900, Cursor: "900"}, nil
	}
	t.Chdir(t.TempDir())
	mux := http.NewServeMux()
	mux.Handle(api.LedgerHistoryProcedure, connect.NewUnaryHandlerSimple(api.LedgerHistoryProcedure, history))
	mux.Handle(api.WatcherFeedProcedure, connect.NewUnaryHandlerSimple(api.WatcherFeedProcedure, feed))
	mux.Handle(api.LedgerAccountProcedure, connect.NewUnaryHandlerSimple(api.LedgerAccountProcedure, account))
	mux.Handle(api.LedgerReplicaProcedure, connect.NewUnaryHandlerSimple(api.LedgerReplicaProcedure, replica))
	server := httptest.NewServer(mux)
	defer server.Close()
	ledger, err := client.Dial([]string{server.URL})
	if err != nil {
		t.Fatal(err)
	}

	x := exchange{books: newBooks(), ledger: ledger, watcher: client.DialWatcher(server.URL)}
	for range 2 {
		if err := x.credit(t.Context(), "ann", chain.Key{1}); err != nil {
			t.Fatal(err)
		}
	}
	if asked := []string{<-cursors, <-cursors}; !slices.Equal(asked, []string{"0", "900"}) {
		t.Errorf("it asked from the cursors %q", asked)
	}
}

func TestACustomerAndAnAddressKeepToEachOther(t *testing.T) {
	needs.RealClock(t)
	t.Chdir(t.TempDir())
	feed := func(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
		return &api.FeedResponse{Cursor: "9", Events: []*api.Event{{Received: 5}}}, nil
	}
	server := httptest.NewServer(connect.NewUnaryHandlerSimple(api.WatcherFeedProcedure, feed))
	defer server.Close()
	x := exchange{books: newBooks(), watcher: client.DialWatcher(server.URL)}
	if err := x.credit(t.Context(), "ann", chain.Key{1}); err != nil {
		t.Fatal(err)
	}
	if err := x.credit(t.Context(), "bob", chain.Key{1}); err == nil || x.Credited["bob"] > 0 {
		t.Error("one deposit was credited to two customers")
	}
	if err := x.credit(t.Context(), "ann", chain.Key{2}); err == nil {
		t.Error("a new address was read from the old one's cursor")
	}
}

// A customer was debited for good if the front end dropped a request whose order had not been paid (bug 193).
func TestAnOrderIsFollowedThoughItsRequestIsGone(t *testing.T) {
	x := exchange{books: books{
		Orders: map[string]client.Order{"dropped": {}, "paid": {}},
		Debtor: map[string]string{"dropped": "ann", "paid": "ann"}, Paid: map[string]bool{"paid": true},
	}}
	due := x.due(map[string]request{"new": {Customer: "bob", Amount: 1}})
	if _, followed := due["dropped"]; !followed || len(due) != 2 || due["new"].Amount != 1 {
		t.Errorf("it would follow %v", due)
	}
}

// Bug 2130.
func TestOneMistypedAddressHoldsUpNoOtherRequest(t *testing.T) {
	t.Chdir(t.TempDir())
	text := fmt.Sprintf(`{"Addresses": {"ann": %[1]q, "bob": "kes1oops", "cy": null},
		"Withdrawals": {"good": {"To": %[1]q, "Amount": 1}, "bad": {"To": "kes1oops"}, "negative": {"To": %[1]q, "Amount": -1}}}`, chain.KeyOf(ed25519.NewKeyFromSeed(make([]byte, 32))))
	if err := os.WriteFile("requests.json", []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	if got := readRequests("requests.json"); len(got.Addresses) != 1 || len(got.Withdrawals) != 1 || got.Withdrawals["good"].Amount != 1 {
		t.Errorf("it reads %v", got)
	}
}

// Bug 2363.
func TestASweepFromAnAddressThatIsNewlyListedIsNotCredited(t *testing.T) {
	x := failingWith(t, nil)
	own := chain.KeyOf(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)))
	feed := func(_ context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
		move := &api.Move{Sender: chain.KeyOf(ed25519.NewKeyFromSeed(own[:])).String(), To: r.Key, Tag: "bob"}
		if r.Key == x.Shared.String() {
			move.Sender = own.String()
		}
		return &api.FeedResponse{Cursor: "9", Events: []*api.Event{{Received: 5, Move: move}}}, nil
	}
	server := httptest.NewServer(connect.NewUnaryHandlerSimple(api.WatcherFeedProcedure, feed))
	defer server.Close()
	x.watcher = client.DialWatcher(server.URL)
	if x.round(requests{Addresses: map[string]chain.Key{"bob": own}}); x.Credited["bob"] != 5 {
		t.Errorf("a deposit of 5 cents is credited with %d", x.Credited["bob"])
	}
}
