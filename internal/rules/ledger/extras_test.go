package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

func withRules() chain.Constants {
	c := small()
	c.Rules, c.EpochBlocks = 1, 40
	return c
}

func TestExtrasNeedTheFirstEditionOfTheRules(t *testing.T) {
	before, after := newWorld(t, small()), newWorld(t, withRules())
	for _, m := range []chain.Move{
		chain.Pay{To: bob, Amount: 1, Tag: "7"}, chain.Deposit{To: bob, Amount: 1, Tag: "7"}, chain.Transfer{To: bob, Amount: 1, Tag: "7"},
		chain.Withdraw{To: bob, Amount: 1, Tag: "7"}, chain.Withdraw{To: bob, Amount: 1, MaxAccountFee: 1}, chain.Call{Allowance: 256, Data: "x"},
	} {
		before.expect(chain.NotEnabled, alice, m)
		if _, reason := after.Estimate(after.entry(alice, m)); reason != chain.OK {
			t.Errorf("%+v is answered %v", m, reason)
		}
	}
}

func TestAMessageOpensItsRecipientsAccountOnlyWithinItsLimit(t *testing.T) {
	c, stranger := withRules(), chain.Key{'s', 1}
	for _, m := range []chain.Move{chain.Deposit{To: stranger, Amount: 1}, chain.Transfer{To: stranger, Amount: 1}, chain.Withdraw{To: stranger, Amount: 1}} {
		w := newWorld(t, c)
		upTo := func(limit uint64) chain.Move { return chain.Extras{MaxAccountFee: limit}.On(m) }
		w.expect(chain.UnknownAccount, alice, m)
		w.expect(chain.AccountTooDear, alice, upTo(c.AccountFee-1))
		w.expect(chain.NoFunds, pauper, upTo(c.AccountFee)) // Free withdrawals would otherwise breed.
		first := w.expect(chain.OK, alice, upTo(2*c.AccountFee)).Outcome
		opened, _ := w.Account(stranger)
		if sender, _ := w.Account(alice); first.Charges[0].Fee != c.AccountFee+c.MoveFee || first.Messages[0].To != 5 || opened.Index != 5 || sender.Withdrew {
			t.Errorf("a %s gave %+v and %+v, and opened %+v", m.Kind(), first.Charges, first.Messages, opened)
		}
		if again := w.expect(chain.OK, alice, upTo(c.AccountFee)).Outcome; again.Charges[0].Fee > c.MoveFee || w.Accounts() != 6 {
			t.Errorf("a second %s cost %+v", m.Kind(), again.Charges)
		}
	}
	newWorld(t, c).expect(chain.UnsafeKey, alice, chain.Withdraw{To: chain.Escrow, Amount: 1, MaxAccountFee: c.AccountFee})
}

func TestACallsDataTakesSlotsFeesAndAllowance(t *testing.T) {
	c := withRules()
	c.BlockMoves, c.LaneMoves = 4, 1
	w, data := newWorld(t, c), strings.Repeat("abcde", 10)
	w.expect(chain.Malformed, alice, chain.Call{Allowance: 4*abi.BasicAllowance - 1, Data: data})
	w.expect(chain.Oversized, alice, chain.Call{Allowance: 1000, Data: data + data})
	call, pay := chain.Call{Allowance: 1000, Data: data}, chain.Pay{To: bob, Amount: 1}
	if _, got := w.try(w.entry(alice, pay), w.entry(alice, call)); got[1] != chain.Busy {
		t.Errorf("with three slots left, it is answered %v", got[1])
	}
	d := w.Draft(0)
	got := []chain.Reason{d.Try(w.entry(bob, call)), d.Try(w.entry(alice, pay))}
	b := d.BuildAndUndo()
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.Busy}) || b.Outcome.Charges[0].Fee != 4*c.MoveFee {
		t.Fatalf("the answers are %v, and the charges %v", got, b.Outcome.Charges)
	}
	var seen []byte
	for _, m := range b.Outcome.Messages[:3] {
		chunk := m.Chunk()
		seen = append(seen, chunk[8:][:m.Kind>>abi.KindBits]...)
	}
	if last := b.Outcome.Messages[3]; string(seen) != data || last != (chain.Message{Kind: abi.Call, Allowance: 1000 - 3*abi.BasicAllowance, From: 1, To: 1}) {
		t.Errorf("the guest sees %q, and then %+v", seen, last)
	}
}
