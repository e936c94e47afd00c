package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

func addressOf(n byte) chain.Key {
	return chain.KeyOf(ed25519.NewKeyFromSeed(slices.Repeat([]byte{n}, ed25519.SeedSize)))
}

var alice, bob, stranger = addressOf(1), addressOf(2), addressOf(3)

// world is a ledger and its watcher. Each event has a block of its own, and no height is used twice.
type world struct {
	restoredLedger
	x *exchange

	mu            sync.Mutex
	height, floor uint64
	backTo        map[uint64]uint64 // It has each block that is lost.
	feeds         map[string][]*api.Event
	calls         int
}

func newWorld(t *testing.T) *world {
	w, mux := &world{x: failingWith(t, nil), height: 1, backTo: map[uint64]uint64{}, feeds: map[string][]*api.Event{}}, http.NewServeMux()
	mux.Handle(api.NewLedgerHandler(w))
	mux.Handle(api.WatcherFeedProcedure, connect.NewUnaryHandlerSimple(api.WatcherFeedProcedure, w.Feed))
	mux.Handle(api.WatcherBalanceProcedure, connect.NewUnaryHandlerSimple(api.WatcherBalanceProcedure, func(context.Context, *api.BalanceRequest) (*api.BalanceResponse, error) {
		return &api.BalanceResponse{Unconfirmed: &api.UnconfirmedBalance{Height: w.height}}, nil
	}))
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		w.mu.Lock()
		defer w.mu.Unlock()
		mux.ServeHTTP(out, r)
	}))
	t.Cleanup(server.Close)
	var err error
	if w.x.ledger, err = client.Dial([]string{server.URL}); err != nil {
		t.Fatal(err)
	}
	w.x.watcher, w.x.Shared = client.DialWatcher(server.URL), chain.Key{}
	return w
}

func (w *world) now() string { return strconv.FormatUint(w.height, 10) }

func (w *world) undone(cursor string) *api.Undone {
	w.calls++
	if back, lost := w.backTo[api.PositionOf(cursor).Height]; lost {
		return &api.Undone{Height: back, BackTo: strconv.FormatUint(back, 10)}
	}
	return nil
}

func (w *world) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	return &api.HistoryResponse{Height: w.height, Cursor: w.now(), Undone: w.undone(r.Cursor)}, nil
}

func (w *world) after(key string, height uint64) []*api.Event {
	return slices.DeleteFunc(slices.Clone(w.feeds[key]), func(e *api.Event) bool {
		_, lost := w.backTo[e.At.Height]
		return lost || e.At.Height <= height
	})
}

func (w *world) Account(_ context.Context, r *api.AccountRequest) (*api.AccountResponse, error) {
	account := new(api.Account)
	for _, e := range w.after(r.GetKey(), 0) {
		account.Balance += e.Received - e.LedgerOut
	}
	return &api.AccountResponse{Height: w.height, Account: account}, nil
}

func (w *world) Feed(_ context.Context, r *api.FeedRequest) (*api.FeedResponse, error) {
	height := api.PositionOf(r.Cursor).Height
	if undone := w.undone(r.Cursor); undone != nil {
		return nil, undone.Refusal()
	} else if height < w.floor {
		return nil, api.NewPruned("pruned", false)
	}
	return &api.FeedResponse{Cursor: w.now(), Events: w.after(r.Key, height)}, nil
}

func (w *world) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.height++
	do()
}

func (w *world) list(address chain.Key, e *api.Event) {
	e.At, e.Resume = &api.Moment{Height: w.height}, w.now()+"-0"
	w.feeds[address.String()] = append(w.feeds[address.String()], e)
}

func (w *world) pay(from, to chain.Key, cents uint64) {
	w.change(func() {
		move := &api.Move{Id: w.now(), Sender: from.String(), To: to.String()}
		w.list(from, &api.Event{Kind: api.EventKind_EVENT_KIND_PAYMENT, Move: move, Sent: cents, LedgerOut: cents})
		w.list(to, &api.Event{Kind: api.EventKind_EVENT_KIND_PAYMENT, Move: move, Received: cents})
	})
}

func (w *world) prune() { w.change(func() { w.floor = w.height }) }

func (w *world) restore(height uint64) {
	w.change(func() {
		for lost := height + 1; lost < w.height; lost++ {
			w.backTo[lost] = height
		}
	})
}

// rounds has the exchange read the addresses of some customers, and load its books again before each round.
func (w *world) rounds(t *testing.T, customers ...string) {
	wanted := requests{Addresses: map[string]chain.Key{}}
	for _, customer := range customers {
		wanted.Addresses[customer] = map[string]chain.Key{"alice": alice, "bob": bob}[customer]
	}
	for range 4 {
		w.x.save()
		w.x.books = newBooks()
		if err := load("books.json", &w.x.books); err != nil {
			t.Fatal(err)
		}
		w.x.round(wanted)
	}
}

func (w *world) wantBob(t *testing.T, cents uint64) {
	t.Helper()
	if got := w.x.Credited["bob"]; got != cents {
		t.Errorf("Bob is credited with %d cents, and should be with %d", got, cents)
	}
}

func TestAGapCreditsNoSweep(t *testing.T) { // bug 5324
	for name, readers := range map[string][]string{"read at both ends": {"alice", "bob"}, "read by its sender": {"alice"}, "read by its recipient": {"bob"}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pay(stranger, alice, 100)
			w.pay(stranger, bob, 1)
			w.rounds(t, "alice", "bob")
			w.pay(alice, bob, 100)
			w.rounds(t, readers...)
			w.pay(stranger, bob, 2)
			w.prune()
			w.rounds(t, "bob")
			w.wantBob(t, 3)
		})
	}
}

func TestAGapCreditsNoSweepThatWasOnItsWay(t *testing.T) { // bug 5324
	for name, readsPayout := range map[string]bool{"paid out in the gap": false, "paid out before it": true} {
		t.Run(name, func(t *testing.T) {
			w, move := newWorld(t), &api.Move{Id: "sweep", Sender: alice.String(), To: bob.String()}
			w.change(func() {
				w.list(bob, &api.Event{Kind: api.EventKind_EVENT_KIND_WITHDRAWAL, Move: move, Verdict: &api.VerdictResponse{Accepted: true}})
			})
			w.rounds(t, "alice", "bob")
			w.change(func() { w.list(bob, &api.Event{Kind: api.EventKind_EVENT_KIND_PAYOUT, Move: move, Received: 100}) })
			var want uint64
			if readsPayout {
				w.rounds(t, "bob")
				want = 2
			}
			w.pay(stranger, bob, 2)
			w.prune()
			w.rounds(t, "bob")
			w.wantBob(t, want)
		})
	}
}

func TestASweepThatWasRefundedTakesNothingFromAGap(t *testing.T) {
	w, move := newWorld(t), &api.Move{Id: "sweep", Sender: alice.String(), To: bob.String()}
	w.change(func() {
		w.list(alice, &api.Event{Kind: api.EventKind_EVENT_KIND_DEPOSIT, Move: move, Sent: 1, Verdict: new(api.VerdictResponse)})
	})
	w.rounds(t, "alice", "bob")
	w.pay(stranger, bob, 2)
	w.prune()
	w.rounds(t, "bob")
	w.wantBob(t, 2)
}

func TestAGapCreditsNoSweepThatOlderBooksLeftOut(t *testing.T) { // bug 5324
	w := newWorld(t)
	w.pay(stranger, alice, 100)
	w.pay(alice, bob, 100)
	older := `{"Address": {"alice": "` + alice.String() + `", "bob": "` + bob.String() + `"}, "Cursor": {"alice": "3", "bob": "3"}, "Credited": {"alice": 100},
		"Statements": {"` + alice.String() + `": {"Credits": [{"Cursor": "2-0", "Customer": "alice", "Amount": 100}], "Swept": true}, "` + bob.String() + `": {"Swept": false}}}`
	if err := json.Unmarshal([]byte(older), &w.x.books); err != nil {
		t.Fatal(err)
	}
	w.pay(stranger, alice, 5)
	w.pay(stranger, bob, 2)
	w.prune()
	w.rounds(t, "alice", "bob")
	if w.wantBob(t, 0); w.x.Credited["alice"] != 100 {
		t.Errorf("Alice's swept address was settled, to %d", w.x.Credited["alice"])
	}
}

func TestASweepThatARestoreUndidCountsAtNeitherEnd(t *testing.T) { // bug 5331
	for name, ends := range map[string][2]chain.Key{"from him": {bob, alice}, "to him": {alice, bob}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.prune()
			backup := w.height
			w.pay(stranger, ends[0], 100)
			w.rounds(t, "alice", "bob")
			w.pay(ends[0], ends[1], 99)
			w.rounds(t, "alice", "bob")
			w.restore(backup)
			w.pay(stranger, bob, 70)
			w.rounds(t, "alice", "bob")
			w.wantBob(t, 70)
		})
	}
}

func TestARestoreTakesBackTheCreditOfADroppedAddress(t *testing.T) { // bug 5325
	for name, pruned := range map[string]bool{"that the feed gave": false, "that a gap gave": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.pay(stranger, bob, 100)
			backup := w.height
			if w.pay(stranger, bob, 50); pruned {
				w.prune()
			}
			w.rounds(t, "bob")
			w.rounds(t)
			w.wantBob(t, 150)
			w.restore(backup)
			w.rounds(t)
			w.wantBob(t, 100)
			w.change(func() { w.calls = 0 })
			if w.rounds(t); w.calls != 4 {
				t.Errorf("four rounds that list no address took %d calls", w.calls)
			}
		})
	}
}

func TestUntaggedMoneyIsGivenBackToNoCustomer(t *testing.T) { // bug 5329
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	order := func(expiry uint64) client.Order {
		return client.Order{
			Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Expiry: expiry, Reference: chain.ReferenceHash{1}, Move: chain.Pay{To: bob, Amount: 50},
			Conditions: chain.Conditions{SeenHash: chain.Hash{3}},
		}
	}
	for name, c := range map[string]struct {
		givenBack []givenBack
		alices    uint64
	}{
		"once it can never be paid":      {nil, 60},
		"once an earlier one comes back": {[]givenBack{{"w", "alice", order(45)}}, 110},
	} {
		t.Run(name, func(t *testing.T) {
			x := failingWith(t, nil)
			_, handler := api.NewLedgerHandler(onePayment{paid: order(45)})
			server := httptest.NewServer(handler)
			defer server.Close()
			var err error
			if x.ledger, err = client.Dial([]string{server.URL}); err != nil {
				t.Fatal(err)
			}
			x.signer, x.GivenBack, x.Orders["w"], x.Debtor["w"] = secret, c.givenBack, order(900), ""
			x.Credited, x.Debited = map[string]uint64{"": 50, "alice": 60}, map[string]uint64{"": 50, "alice": 60}
			if c.givenBack == nil {
				x.Doubted["w"] = true
				err = x.pay(t.Context(), "w", request{Customer: "alice", To: bob, Amount: 50})
			} else {
				err = x.debitReturned(t.Context(), 0)
			}
			if x.Debited[""] != 0 || x.Debited["alice"] != c.alices {
				t.Errorf("the books debit %v: %v", x.Debited, err)
			}
		})
	}
}
