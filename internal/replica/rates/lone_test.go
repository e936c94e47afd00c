package rates

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// It left room over, which later transfers with no tip have since taken. See bug 515.
func TestATransferThatBeatNobodyDoesNotSetTheRate(t *testing.T) {
	c := chain.Reference()
	reserve := c.PlacesReserve()
	lone := Block{messages: 1, transfer: 91, lastTransfer: 1}
	untipped := Block{messages: 2 * reserve, transfer: 1, lastTransfer: 2 * reserve}
	if r := Going(c, []Block{lone, untipped}, Room{Withdrawals: 1 << 20, Transfers: reserve}); r.Slot != 1 {
		t.Errorf("the rate is %d", r.Slot)
	}
}
