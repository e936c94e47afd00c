package provider

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// The guest passes a cent of each transfer to Alice (bug 2272).
func TestATransferThatItsSendersOwnFeeUsesUpRaisesNoAlarm(t *testing.T) {
	w := newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, "*from -= amount, *to += amount;", "*from -= amount, *to += amount - 1, balances[0]++;"))
	if e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: 1}), w.start); len(e.open.mishandled) > 0 {
		t.Errorf("the alarm is: %v", e.open.depositAlarm())
	}
}
