package main

import (
	"context"
	"crypto/ed25519"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// onePayment is a restoredLedger that has saved one order, and refuses any other.
type onePayment struct {
	restoredLedger
	paid client.Order
}

func (l onePayment) Move(_ context.Context, r *api.MoveRequest) (*api.MoveResponse, error) {
	answer := &api.MoveResponse{Height: 50}
	if r.Id == l.paid.ID().String() {
		answer.Move = &api.Move{Id: r.Id, Saved: &api.Moment{Height: 40}, Expiry: l.paid.Expiry}
	}
	return answer, nil
}

func (l onePayment) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	e, reason := chain.Open(r.Envelope, l.paid.Chain)
	if reason != chain.OK {
		return nil, reason
	}
	receipt := chain.Receipt{ID: client.OrderOf(e).ID(), Reason: chain.ReferenceTaken}
	if receipt.ID == l.paid.ID() {
		receipt = chain.Receipt{ID: receipt.ID, Height: 40}
	}
	return &api.SubmitResponse{Height: 50, Receipts: []*api.Receipt{api.NewReceipt(receipt)}}, nil
}

// Ann's order for $90 was lost and given back, and the request was changed. A second restore has brought that payment back.
func TestTheBooksDebitThePaymentThatTheLedgerHas(t *testing.T) { // bug 5014
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	order := func(amount, expiry uint64) client.Order {
		return client.Order{
			Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Expiry: expiry, Reference: chain.ReferenceHash{1}, Move: chain.Pay{To: chain.KeyOf(secret), Amount: amount},
		}
	}
	for name, c := range map[string]struct {
		debtor, seen string
		amount       uint64
		paid         bool
	}{
		"to less, and paid":                  {"ann", "70", 10_00, true},
		"to more, and paid":                  {"ann", "70", 95_00, true},
		"to the same sum from another":       {"bob", "70", 90_00, true},
		"in books that have passed the loss": {"ann", "50", 10_00, false},
	} {
		t.Run(name, func(t *testing.T) {
			x, first := failingWith(t, nil), order(90_00, 60)
			_, handler := api.NewLedgerHandler(onePayment{paid: first})
			server := httptest.NewServer(handler)
			defer server.Close()
			var err error
			if x.ledger, err = client.Dial([]string{server.URL}); err != nil {
				t.Fatal(err)
			}
			x.signer, x.Credited["ann"], x.Credited["bob"] = secret, 100_00, 100_00
			x.GivenBack, x.Seen = []givenBack{{"w", "ann", first}}, c.seen
			x.Orders["w"], x.Debtor["w"], x.Debited[c.debtor], x.Paid["w"] = order(c.amount, 120), c.debtor, c.amount, c.paid
			for range 3 {
				x.round(requests{Withdrawals: map[string]request{"w": {Customer: c.debtor, Amount: c.amount}}})
			}
			if x.Debited["ann"] != 90_00 || x.Debited["bob"] != 0 || !x.Paid["w"] || x.Orders["w"].ID() != first.ID() {
				t.Errorf("the books debit %v for %v, which is paid: %v", x.Debited, x.Orders["w"].Move, x.Paid["w"])
			}
		})
	}
}
