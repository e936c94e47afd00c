package ledger_test

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
)

// owing plays a guest with which anyone can make money, on an hourly chain that keeps debts.
type owing struct{ *refunding }

func newOwing(t *testing.T, elf []byte) *owing {
	c := small()
	c.Rules = chain.KnownRules
	return &owing{refunding: newRefundingOn(t, c, elf)}
}

// epoch has some moves executed and confirmed, and every page taken. It returns the outcomes of those pages' blocks.
func (o *owing) epoch(entries ...chain.Entry) (pages []chain.Outcome) {
	o.t.Helper()
	number := o.confirm(nil, entries...)
	for _, page := range o.UnpaidPages(number) {
		pages = append(pages, o.expect(chain.OK, honest, o.page(number, page)).Outcome)
	}
	if o.PaidEpoch() != number {
		o.t.Fatalf("epoch %d is held up", number)
	}
	return pages
}

// theft makes money, and withdraws it to a payee.
func (o *owing) theft(to chain.Key, amount uint64) []chain.Entry {
	return []chain.Entry{o.entry(bob, guesttest.Mint.Call(amount, 0)), o.entry(bob, chain.Withdraw{To: to, Amount: amount})}
}

func (o *owing) topUp(want chain.Reason, amount uint64) chain.Outcome {
	o.t.Helper()
	return o.expect(want, alice, chain.Pay{To: chain.Escrow, Amount: amount}).Outcome
}

func (o *owing) announce(change func(*chain.Terms)) {
	o.t.Helper()
	o.expect(chain.OK, stranger, o.amendment(o.proposal(func(t *chain.Terms) { t.WriteOff = nil; change(t) }), authority))
}

const escrow = 3 * funds

func TestADebtIsPaidOnlyOnceTheEscrowCoversThemAll(t *testing.T) {
	o := newOwing(t, guesttest.Faulty(t, abi.RefundContract))
	page := o.epoch(append(o.theft(bob, escrow+10), o.entry(pauper, chain.Withdraw{To: pauper, Amount: funds + 1}))...)[0]
	if owed, overdraft := page.Payouts[0], page.Payouts[1]; owed.Status != chain.Owed || owed.Paid() || overdraft.Status != abi.Overdraft {
		t.Fatalf("the page gives %+v", page.Payouts)
	}
	if o.epoch(o.entry(pauper, chain.Withdraw{To: pauper, Amount: 7})); o.Lacking() != 17 || o.balance(pauper) != 0 || o.Totals().Escrow != escrow {
		t.Fatalf("a later withdrawal has passed the first, and the escrow lacks %d", o.Lacking())
	}
	o.expect(chain.EscrowShort, alice, chain.Deposit{To: alice, Amount: 17})
	o.expect(chain.EscrowShort, pauper, selling(500, o.quote(alice, 490, 500)))
	o.restart()
	if paid := o.topUp(chain.OK, 16).Debts.Paid; len(paid) > 0 {
		t.Fatalf("with a cent lacking, it pays %+v", paid)
	}
	if paid := o.topUp(chain.OK, 1).Debts.Paid; len(paid) != 2 || o.balance(pauper) != 7 || o.InDebt() || o.Totals().Escrow != 0 {
		t.Fatalf("it pays %+v", paid)
	}
	o.expect(chain.OK, alice, chain.Deposit{To: alice, Amount: 17})
}

func TestDebtsThatWouldWrapAreNeverPaidAndARepairWritesThemOff(t *testing.T) {
	o := newOwing(t, guesttest.Faulty(t, abi.RefundContract))
	o.epoch(o.theft(bob, 1<<63)...)
	o.epoch(o.theft(bob, 1<<63)...)
	if o.epoch(o.entry(pauper, chain.Withdraw{To: pauper, Amount: 7})); o.DebtSum() != math.MaxUint64 || o.balance(pauper) != 0 {
		t.Fatalf("the debts add up to %d", o.DebtSum())
	}
	o.announce(func(t *chain.Terms) { t.WriteOff, t.Constants.MoveFee = []chain.Key{bob}, 2 })
	if o.epoch(o.theft(bob, 5)...); o.Amended().NoticeLeft != o.Constants().UnbondBlocks {
		t.Fatalf("the notice of a change of the fee has run: %+v", o.Amended())
	}
	o.announce(func(t *chain.Terms) { t.WriteOff = []chain.Key{bob} })
	o.topUp(chain.RepairDue, 1)
	o.until(func(out *chain.Outcome) bool { return out.Amended.NoticeLeft == 0 })
	before := o.balance(bob)
	last := o.confirm(nil, o.theft(bob, escrow)...) // It closes the last epoch of the old terms, and its page comes after the switch.
	if o.balance(pauper) != 7 || o.InDebt() {
		t.Fatalf("after the switch it owes %+v", o.Debts())
	}
	o.topUp(chain.RepairDue, 7)
	if out := o.expect(chain.OK, honest, o.page(last, 0)).Outcome; len(out.Debts.WrittenOff) != 1 || o.balance(bob) > before {
		t.Fatalf("the last theft ends as %+v", out.Debts)
	}
	if o.epoch(o.theft(bob, escrow)...); o.Lacking() != 7 {
		t.Errorf("a debt from after the switch leaves the escrow lacking %d", o.Lacking())
	}
}

func TestADepositThatWasOnItsWayCoversNoDebtUnlessItIsAccepted(t *testing.T) {
	o := newOwing(t, guesttest.Faulty(t, abi.RefundContract))
	first := o.confirm(nil, o.theft(bob, escrow+10)...)
	thiefs, before := o.page(first, 0), o.balance(alice)
	rejected := []chain.Entry{o.entry(bob, guesttest.RejectDeposit.Call(0, 0)), o.entry(alice, chain.Deposit{To: alice, Amount: 50}), o.entry(honest, thiefs)}
	if o.epoch(rejected...); o.Lacking() != 10 || o.balance(alice) != before-1 {
		t.Errorf("the escrow lacks %d, and the depositor has lost %d", o.Lacking(), before-o.balance(alice))
	}
}

func TestARefundThatAThiefTookIsOwedAndNeverWrittenOff(t *testing.T) {
	o := newOwing(t, guesttest.Faulty(t, abi.RefundContract))
	o.epoch(append(o.theft(bob, escrow+50), o.entry(bob, guesttest.RejectDeposit.Call(0, 0)), o.entry(alice, chain.Deposit{To: alice, Amount: 50}))...)
	o.announce(func(t *chain.Terms) { t.WriteOff = []chain.Key{alice} })
	o.until(func(out *chain.Outcome) bool { return out.Amended.NoticeLeft == 0 })
	o.epoch(o.entry(alice, chain.Transfer{To: bob, Amount: 1}))
	if refunds := o.topUp(chain.OK, 50).Refunds; len(refunds) != 1 || refunds[0].Amount != 50 || o.InDebt() {
		t.Errorf("the top-up pays %+v", refunds)
	}
}

// Whatever a thief, the operator and the council do, no epoch is held up, and each accepted withdrawal ends once.
func TestEveryAcceptedWithdrawalIsPaidOwedOrWrittenOffExactlyOnce(t *testing.T) {
	elf, payees := guesttest.Faulty(t, abi.RefundContract), []chain.Key{pauper, honest, liar}
	rapid.Check(t, func(r *rapid.T) {
		o, books := newOwing(t, elf), debtBooks{t: r, owed: map[[2]uint64]chain.Payout{}, got: map[chain.Account]uint64{}}
		o.world.t, o.onBlock = r, func(b *chain.Block) { books.follow(o.world, &b.Outcome) }
		payee, amount := rapid.SampledFrom(payees), rapid.SampledFrom([]uint64{1, 300, escrow / 2, escrow, 1 << 63})
		for range rapid.IntRange(1, 8).Draw(r, "steps") {
			switch rapid.IntRange(0, 5).Draw(r, "step") {
			case 0:
				o.try(o.entry(alice, chain.Pay{To: chain.Escrow, Amount: min(o.Lacking(), funds/8) + 1}))
			case 1:
				o.announce(func(t *chain.Terms) { t.WriteOff = []chain.Key{payee.Draw(r, "struck")} })
				o.until(func(out *chain.Outcome) bool { return out.Amended.NoticeLeft == 0 })
			case 2:
				o.restart()
			default:
				entries := append(o.theft(payee.Draw(r, "payee"), amount.Draw(r, "amount")), o.theft(payee.Draw(r, "payee"), amount.Draw(r, "amount"))...)
				if !o.InDebt() {
					entries = append(entries, o.entry(alice, chain.Deposit{To: alice, Amount: 40}))
				}
				o.epoch(entries...)
			}
		}
		for _, key := range payees {
			if a, _ := o.Account(key); a.Balance != books.got[a.Index] {
				r.Fatalf("account %d holds %d, and blocks have paid it %d", a.Index, a.Balance, books.got[a.Index])
			}
		}
	})
}

// debtBooks follows the debts by what the blocks say alone.
type debtBooks struct {
	t    *rapid.T
	owed map[[2]uint64]chain.Payout
	got  map[chain.Account]uint64
}

func (k *debtBooks) sum() (sum uint64) {
	for _, p := range k.owed {
		sum += min(p.Amount, math.MaxUint64-sum)
	}
	return sum
}

func (k *debtBooks) end(d chain.Debt) {
	id := [2]uint64{d.Epoch, uint64(d.Number)}
	if p, ok := k.owed[id]; !ok || p.Payee != d.Payee || p.Amount != d.Amount {
		k.t.Fatalf("%+v has ended, and %+v was owed", d, p)
	}
	delete(k.owed, id)
}

func (k *debtBooks) follow(w *world, out *chain.Outcome) {
	paid := len(out.Debts.Paid) > 0
	for _, p := range out.Payouts {
		if p.Status == chain.Owed {
			k.owed[[2]uint64{p.Epoch, uint64(p.Number)}] = p
		} else if p.Paid() {
			k.got[p.Payee], paid = k.got[p.Payee]+p.Amount, true
		}
	}
	for _, d := range out.Debts.WrittenOff {
		if k.end(d); d.Epoch >= w.Amended().InForce.Since || len(w.Terms().WriteOff) == 0 {
			k.t.Fatalf("no terms write off %+v", d)
		}
	}
	for _, d := range out.Debts.Paid {
		k.end(d)
		k.got[d.Payee] += d.Amount
	}
	switch sum := k.sum(); {
	case sum != out.Debts.Sum || sum != w.DebtSum() || len(k.owed) != len(w.Debts()):
		k.t.Fatalf("%d is owed, the block says %d, and the ledger %d", sum, out.Debts.Sum, w.DebtSum())
	case paid && sum > out.Escrow:
		k.t.Fatalf("somebody was paid, and an escrow of %d is left for debts of %d", out.Escrow, sum)
	case w.InDebt() && w.Lacking() == 0 && len(out.Debts.WrittenOff) == 0 && len(out.Debts.Paid) == 0:
		k.t.Fatalf("the escrow covers its debts, and pays none")
	}
}

func TestManyDebtsEndOverSeveralBlocksAndNoNamedOneIsPaidMeanwhile(t *testing.T) {
	const each = chain.BlockDebts + 5
	o := newOwing(t, guesttest.Faulty(t, abi.RefundContract))
	o.epoch(o.theft(liar, 1<<63)...)
	for _, payee := range []chain.Key{liar, pauper} {
		var entries []chain.Entry
		for range each {
			entries = append(entries, o.entry(alice, chain.Withdraw{To: payee, Amount: 1}))
		}
		o.epoch(entries...)
	}
	o.announce(func(t *chain.Terms) { t.WriteOff = []chain.Key{liar} })
	o.until(func(out *chain.Outcome) bool { return out.Amended.NoticeLeft == 0 })
	var ends [][2]int
	o.onBlock = func(b *chain.Block) {
		if debts := b.Outcome.Debts; len(debts.WrittenOff)+len(debts.Paid) > 0 {
			ends = append(ends, [2]int{len(debts.WrittenOff), len(debts.Paid)})
		}
	}
	o.epoch(o.entry(alice, chain.Transfer{To: bob, Amount: 1}))
	if want := [][2]int{{chain.BlockDebts, 0}, {6, 0}, {0, chain.BlockDebts}, {0, 5}}; !slices.Equal(ends, want) || o.balance(pauper) != each || o.balance(liar) > 0 {
		t.Errorf("blocks wrote off and paid %v", ends)
	}
}
