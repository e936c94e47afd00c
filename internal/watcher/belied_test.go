package watcher

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// Bug 2035.
func TestGivesNoVerdictOrResultThatTheMessageDidNotStore(t *testing.T) {
	for slip, want := range map[string]byte{"(void)status, (void)verdicts;": 0, "verdicts[i] = (uint8_t)status;": abi.Accepted} {
		w := newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, "verdicts[i] = status;", slip))
		old := w.start.Clone()
		old.Write(abi.Verdicts, []byte{abi.Accepted, abi.Accepted})
		old.Write(abi.Result, []byte{1, 0, 0, 0, 0, 0, 0, 0, 99})
		e := w.executor(w.block(alice, chain.Transfer{To: bob, Amount: 5}, guesttest.Lock.Call(0, 0)), old)
		hasResult := slices.ContainsFunc(e.open.changes, func(c change) bool { return c.account == resultAccount(1) })
		if !bytes.Equal(e.open.verdicts, []byte{want, want}) || hasResult {
			t.Errorf("with %q the verdicts are %v, and that the call has a result is %t", slip, e.open.verdicts, hasResult)
		}
	}
}

// Each guest runs on, and calls Alice's message accepted (bug 2035).
func TestBelievesNoVerdictThatTheMoneyBelies(t *testing.T) {
	const move, record = "*from -= amount, *to += amount;", "r->epoch_and_status = m->seed << 8 | status,"
	transfer := chain.Transfer{To: bob, Amount: 30}
	for name, c := range map[string]struct {
		old, slip string
		move      chain.Move
		verdict   byte
	}{
		"it debits a withdrawal, and writes no record": {record, "(void)status,", selling(30), api.StatusLost + abi.Unanswered},
		"it moves nothing for a transfer":              {move, "(void)to;", transfer, abi.Invalid},
		"it debits a transfer, and credits nobody":     {move, "*from -= amount, (void)to;", transfer, api.StatusLost + abi.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldOf(t, guesttest.FaultyWith(t, abi.RefundContract, c.old, c.slip))
			e := w.executor(w.block(alice, c.move), w.start)
			if !bytes.Equal(e.open.verdicts, []byte{c.verdict}) || len(e.open.mishandled) != 1 {
				t.Errorf("the verdict is %x, and the alarm is %v", e.open.verdicts, e.open.depositAlarm())
			}
		})
	}
}

// One call raises over 3 million balances, and three more pay Bob (bug 2061).
func TestAnEpochsChangesAddUpHoweverManyTheyAre(t *testing.T) {
	const many = mostChanges + 1000
	program := guesttest.FaultyWith(t, abi.RefundContract, "*own += m->amount;", "for (uint64_t n = m->amount; n > 0; n--) balances[999 + n]++;")
	w := newWorldOf(t, program, func(c *chain.Constants) { c.TraceBits, c.Window = 28, 60 })
	e := w.executor(w.block(alice), w.start)
	w.must(w.feed(e, w.block(alice, guesttest.Mint.Call(many, 0), guesttest.Give.Call(7, 1), guesttest.Give.Call(2, 1), guesttest.Bequeath.Call(1, 1))))
	for account, want := range map[chain.Account]int64{0: -10, 1: 10, 2: 0, 1000: 1, 999 + many: 1} {
		changes, err := (watcher{process: new(process)}).changesIn(t.Context(), view{kestrel: e.kestrel}, 1, account)
		w.must(err)
		var sum int64
		for _, c := range changes {
			if sum += int64(c.Gain) - int64(c.Loss); c.height == 0 {
				t.Errorf("%+v has no block", c)
			}
		}
		if sum != want {
			t.Errorf("the changes of account %d add up to %d, and not %d", account, sum, want)
		}
	}
}
