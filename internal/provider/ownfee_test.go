package provider

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// The guest passes a cent of each transfer to Alice.
func TestATransferThatItsSendersOwnFeeUsesUpRaisesNoAlarm(t *testing.T) {
	bug := known.Bug(t, 2272)
	w := newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, "*from -= amount, *to += amount;", "*from -= amount, *to += amount - 1, balances[0]++;"))
	if e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: 1}), w.start); len(e.open.mishandled) > 0 {
		bug.Errorf("the alarm is: %v", e.open.depositAlarm())
	}
}

// Bug 2462.
func TestATransferThatGoesBackToItsSenderIsNotCalledAccepted(t *testing.T) {
	w := newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, "*from -= amount, *to += amount;", `{ *from -= amount; __asm__ volatile("" ::: "memory"); *from += amount; }`))
	if e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: 7}), w.start); e.open.verdicts[0] != abi.Invalid || len(e.open.mishandled) == 0 {
		t.Errorf("the verdict is %d, and the alarm: %v", e.open.verdicts[0], e.open.depositAlarm())
	}
}
