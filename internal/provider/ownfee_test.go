package provider

import (
	"bytes"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// transferring has a guest that makes transfers by some other code. Alice has account 0.
func transferring(t *testing.T, code string) *world {
	return newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, "*from -= amount, *to += amount;", code))
}

// Bug 2272.
func TestATransferThatItsSendersOwnFeeUsesUpRaisesNoAlarm(t *testing.T) {
	for fee, code := range map[uint64]string{
		1: "*from -= amount, *to += amount - 1, balances[0]++;",
		3: "*from -= amount, *to += amount - 3, balances[0]++, balances[9] += 2;",
	} {
		w := transferring(t, code)
		before := balancesIn(w.start)
		e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: fee}, chain.Transfer{To: bob, Amount: fee + 5}, chain.Transfer{To: bob, Amount: fee}), w.start)
		if len(e.open.mishandled) > 0 || !bytes.Equal(e.open.verdicts, bytes.Repeat([]byte{abi.Accepted}, 3)) {
			t.Errorf("with a fee of %d the verdicts are %v, and the alarm: %v", fee, e.open.verdicts, e.open.depositAlarm())
		}
		if got := e.balances.of(1) - before.of(1); got != 5 || e.balances.sum() != before.sum() {
			t.Errorf("with a fee of %d Bob has got %d, and the balances add up to %d", fee, got, e.balances.sum())
		}
	}
}

// Bug 2462.
func TestATransferThatGoesBackToItsSenderIsNotCalledAccepted(t *testing.T) {
	for name, code := range map[string]string{
		"it is handed back":              `{ *from -= amount; __asm__ volatile("" ::: "memory"); *from += amount; }`,
		"she gets every transfer":        "*from -= amount, balances[0] += amount, (void)to;",
		"her fee is lower":               "{ if (from != balances) *from -= amount, *to += amount - 1, balances[0]++; }",
		"her fee is on top":              "{ if (from != balances) *from -= amount + 7, *to += amount, balances[0] += 7; }",
		"the fee is another's":           "{ if (from != balances) *from -= amount, *to += amount - 7, balances[9] += 7; }",
		"another's transfer never ends":  `{ while (from != balances) __asm__ volatile("" ::: "memory"); (void)to; }`,
		"another's transfer ends it all": `{ if (from != balances) __asm__ volatile("ebreak"); (void)to; }`,
	} {
		w := transferring(t, code)
		if e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: 7}), w.start); e.open.verdicts[0] != abi.Invalid || len(e.open.mishandled) == 0 {
			t.Errorf("if %s, the verdict is %d, and the alarm: %v", name, e.open.verdicts[0], e.open.depositAlarm())
		}
	}
}

// Bob gets nothing of Alice's 7 cents (bugs 2663 and 2664).
func TestAFeeIsToldFromATransferThatIsLostOrDiverted(t *testing.T) {
	for name, c := range map[string]struct {
		code  string
		alarm bool
	}{
		"the fee is kept outside the balances": {"*from -= amount, *to += amount - 7;", false},
		"a part of the fee is":                 {"*from -= amount, *to += amount - 7, balances[9] += 3;", false},
		"the rest of the fee is hers":          {"*from -= amount, *to += amount - 7, balances[0] += 3;", false},
		"the fee is $500":                      {"{ uint64_t fee = amount < 50000 ? amount : 50000; *from -= amount, *to += amount - fee, balances[9] += fee; }", false},
		"larger transfers move nothing":        {"{ if (amount < 99) *from -= amount, *to += amount - 7, balances[9] += 7; }", false},
		"an account holds it for Bob":          {"*from -= amount, balances[9] += amount, *(volatile uint64_t *)0x0f000000 = to - balances;", false},
		"Bob has his money forwarded":          {"*from -= amount, *(to == balances + 1 ? balances + 9 : to) += amount;", false},
		"only that amount is lost":             {"*from -= amount, *to += amount == 7 ? 0 : amount;", true},
		"another gets every transfer":          {"*from -= amount, balances[9] += amount, (void)to;", true},
	} {
		w := transferring(t, c.code)
		e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: 7}), w.start)
		if (e.open.verdicts[0] != abi.Accepted) != c.alarm || (len(e.open.mishandled) > 0) != c.alarm {
			t.Errorf("if %s, the verdict is %d, and the alarm: %v", name, e.open.verdicts[0], e.open.depositAlarm())
		}
	}
}

func TestAGuestThatDivertsOnlySomeTransfersRaisesTheAlarm(t *testing.T) {
	w, bug := transferring(t, "*from -= amount, *(amount == 7 ? balances + 9 : to) += amount;"), known.Bug(t, 2666)
	if e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: 7}), w.start); len(e.open.mishandled) == 0 {
		bug.Errorf("it has no alarm")
	}
}
