package main

import (
	"context"
	"testing"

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
