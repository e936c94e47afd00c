package chain

import "testing"

// Bids are divided by units, so even a call that the ledger will refuse has one.
func TestEveryCallHasAUnit(t *testing.T) {
	if got := Units(Call{}); got != 1 {
		t.Fatalf("a call with no allowance has %d units", got)
	}
}
