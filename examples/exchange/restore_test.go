package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Move finds every order.
func (restoredLedger) Move(_ context.Context, r *api.MoveRequest) (*api.MoveResponse, error) {
	return &api.MoveResponse{Height: 50, Move: &api.Move{Id: r.Id}}, nil
}

func TestAGapIsSettledAgainIfARestoreUndoesItsSettling(t *testing.T) { // bug 2202
	x := failingWith(t, (&api.Undone{Height: 40, BackTo: "40"}).Refusal())
	s := x.statementOf(chain.Key{1}, "", false)
	x.passGap(s, credit{"60", "bob", 5_00})
	if err := x.credit(t.Context(), "bob", chain.Key{1}); err != nil || x.Credited["bob"] != 0 || x.Cursor["bob"] != "0" {
		t.Errorf("he is credited with %d, and his feed goes on from %q: %v", x.Credited["bob"], x.Cursor["bob"], err)
	}
}

func TestAPaymentThatASecondRestoreBringsBackIsDebitedAgain(t *testing.T) { // bug 2202
	x := failingWith(t, nil)
	x.Orders["w"], x.Debtor["w"], x.Debited["ann"] = client.Order{Expiry: 90, Move: chain.Pay{Amount: 100_00}}, "ann", 100_00
	x.giveBack("w", "ann")
	for range 2 {
		x.Seen = "60"
		if err := x.watchLedger(t.Context()); err != nil || x.Debited["ann"] != 100_00 {
			t.Errorf("she is debited with %d: %v", x.Debited["ann"], err)
		}
	}
}

func TestAPrunedCreditStandsAfterARestore(t *testing.T) { // bug 2202
	x := failingWith(t, (&api.Undone{BackTo: "0"}).Refusal())
	s := x.statementOf(chain.Key{1}, "", false)
	x.book(s, credit{prunedCursor, "bob", 5_00})
	x.book(s, credit{"60-0", "bob", 1_00})
	if err := x.credit(t.Context(), "bob", chain.Key{1}); err != nil || x.Credited["bob"] != 5_00 {
		t.Errorf("he is credited with %d: %v", x.Credited["bob"], err)
	}
}

func (restoredLedger) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Height: 50, Chain: chain.ID{1}.String(), Head: chain.Hash{1}.String(), Constants: &api.Constants{MoveLifetime: 100, MoveFee: 1}}, nil
}

func (restoredLedger) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return &api.RatesResponse{Height: 50}, nil
}

func (restoredLedger) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the order was sent"))
}

// The order is open when the ledger comes back, and the exchange has yet to doubt it (bug 2361).
func TestAnOpenOrderIsNotPaidOutOfAnUndoneDeposit(t *testing.T) {
	for credited, want := range map[uint64]error{5_00: client.ErrUndone, 0: errUncovered} {
		x := failingWith(t, nil)
		secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		x.signer, x.Debtor["w"], x.Debited["bob"], x.Credited["bob"] = secret, "bob", 5_00, credited
		x.Orders["w"] = client.Order{Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Expiry: 90, Move: chain.Pay{To: x.Shared, Amount: 5_00}}
		if credited > 0 {
			x.SharedCursor = "60"
		}
		if err := x.pay(t.Context(), "w", request{Customer: "bob"}); !errors.Is(err, want) {
			t.Errorf("with %d cents credited: %v", credited, err)
		}
	}
}

// Only the ledger may say that an order has expired, so it must be asked (bug 2640).
func TestAnExpiredOrderIsSentThoughItIsUncoveredAndTheFeeHasRisen(t *testing.T) {
	for expiry, sent := range map[uint64]bool{50: true, 51: false} {
		x := failingWith(t, nil)
		secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		x.signer, x.Debtor["w"], x.Debited["bob"] = secret, "bob", 5_00
		x.Orders["w"] = client.Order{
			Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Expiry: expiry, Move: chain.Pay{To: x.Shared, Amount: 5_00},
			Cursor: "3", Conditions: chain.Conditions{SeenHeight: 3, SeenHash: chain.Hash{3}},
		}
		if err := x.pay(t.Context(), "w", request{Customer: "bob"}); errors.Is(err, errUncovered) == sent {
			t.Errorf("with an expiry of %d: %v", expiry, err)
		}
	}
}
