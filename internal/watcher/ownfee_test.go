package watcher

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// transferring has a guest that makes transfers by some other code. Alice has account 0.
func transferring(t *testing.T, code string) *world {
	return newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, "*from -= amount, *to += amount;", code), func(c *chain.Constants) { c.EpochBlocks = 4 })
}

// transferUnder executes Alice's transfer of 7 cents to Bob, in a watcher that has been told of a fee. It reports whether that raises the alarm.
func transferUnder(t *testing.T, fee uint64, code string) (alarm bool) {
	w := transferring(t, code)
	e := w.executor(w.block(alice, chain.Pay{To: bob, Amount: 1}), w.start)
	e.guestFee = fee
	w.must(w.feed(e, w.block(alice, chain.Transfer{To: bob, Amount: 7})))
	if alarm = len(e.open.mishandled) > 0; alarm == (e.open.verdicts[0] == abi.Accepted) {
		t.Errorf("the verdict is %d, and the alarm: %v", e.open.verdicts[0], e.open.depositAlarm())
	}
	return alarm
}

// Bugs 2272, 2462, 2663, 2664 and 2666.
func TestOnlyADeclaredFeeExcusesATransferThatGivesItsRecipientNothing(t *testing.T) {
	for name, code := range map[string]string{
		"its sender collects the fee":          "*from -= amount, *to += amount - 7, balances[0] += 7;",
		"she collects a part of it":            "*from -= amount, *to += amount - 7, balances[0] += 3, balances[9] += 4;",
		"the fee is kept outside the balances": "*from -= amount, *to += amount - 7;",
		"an account holds it for Bob":          "*from -= amount, balances[9] += amount, *(volatile uint64_t *)0x0f000000 = to - balances;",
		"Bob has his money forwarded":          "*from -= amount, *(to == balances + 1 ? balances + 9 : to) += amount;",
		"it is handed back":                    `{ *from -= amount; __asm__ volatile("" ::: "memory"); *from += amount; }`,
		"only that amount is lost":             "*from -= amount, *to += amount == 7 ? 0 : amount;",
		"only that amount is diverted":         "*from -= amount, *(amount == 7 ? balances + 9 : to) += amount;",
		"another gets every transfer":          "*from -= amount, balances[9] += amount, (void)to;",
	} {
		for fee, want := range map[uint64]bool{0: true, 6: true, 7: false} {
			if got := transferUnder(t, fee, code); got != want {
				t.Errorf("if %s, and a fee of %d is declared, that there is an alarm is %t", name, fee, got)
			}
		}
	}
}

func TestNoDeclaredFeeExcusesATransferThatMakesMoney(t *testing.T) {
	if !transferUnder(t, 100, "*from -= amount, balances[9] += 2 * amount, (void)to;") {
		t.Error("there is no alarm")
	}
}

func TestATransferThatPaysItsRecipientInPartNeedsNoDeclaredFee(t *testing.T) {
	if transferUnder(t, 0, "*from -= amount, *to += amount - 1, balances[9]++;") {
		t.Error("there is an alarm")
	}
}
