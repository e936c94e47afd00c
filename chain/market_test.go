package chain

import "testing"

// Bids are divided by units, so even a call that the ledger will refuse has one.
func TestEveryCallHasAUnit(t *testing.T) {
	if got := Units(Call{}); got != 1 {
		t.Fatalf("a call with no allowance has %d units", got)
	}
}

// A reader that took each item to be larger than it is would refuse a long list.
func TestLongListsOfOffersAndSalesAreRead(t *testing.T) {
	for _, out := range []Outcome{{Offers: make([]Offer, 1000)}, {Sales: make([]Sale, 1000)}} {
		b, err := DecodeBlock((&Block{Outcome: out}).Encode())
		if err != nil || len(b.Outcome.Offers)+len(b.Outcome.Sales) != 1000 {
			t.Fatal(err)
		}
	}
}
