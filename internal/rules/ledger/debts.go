package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The escrow runs short only if a guest has made money, or a false claim was confirmed. A page that it cannot
// pay is then taken all the same, and its records become debts. So epochs go on closing, and a repair can come.
//
// The ledger cannot tell a thief's debt from an honest one. So it pays none until the escrow covers them all, and
// meanwhile takes no deposit, which would help to cover the thief's. A repair may write off those of named payees.

// debts are those of one escrow, oldest first. They are among the counters: the list is only ever
// appended to, cut at its start or replaced, so putting back the struct undoes a draft.
type debts struct {
	list []chain.Debt
	sum  uint64 // It stops at the largest uint64, which no escrow covers.
}

const debtsSection = 21

func (b *debts) add(list ...chain.Debt) {
	b.list = append(b.list, list...)
	for _, debt := range list {
		b.sum = saturatingAdd(b.sum, debt.Amount)
	}
}

// KeepsDebts reports whether a page that the escrow cannot pay becomes debts. That begins with the announcement
// of the edition, since a chain that is short already may have no close left by which to enact it.
func (l *Ledger) KeepsDebts() bool {
	return l.constants.Has(chain.Debts) || l.pending != nil && l.pending.terms.Constants.Has(chain.Debts) || l.InDebt()
}

// InDebt reports whether there is any debt.
func (l *Ledger) InDebt() bool { return len(l.debts.list) > 0 }

// Debts lists them, oldest first. The list is for reading only, and no later block changes it.
func (l *Ledger) Debts() []chain.Debt { return slices.Clip(l.debts.list) }

// DebtSum is what they add up to, or the largest uint64.
func (l *Ledger) DebtSum() uint64 { return l.debts.sum }

func (l *Ledger) debtCount() int { return len(l.debts.list) }

// Lacking is the least top-up that lets the escrow pay all that has been proved against it, on any edition.
func (l *Ledger) Lacking() uint64 { return max(l.Shortfall(), left(l.debts.sum, l.escrowForDebts())) }

// NextEpochInDebt is the first epoch from one on that has a debt, or 0.
func (l *Ledger) NextEpochInDebt(from uint64) uint64 {
	i, _ := slices.BinarySearchFunc(l.debts.list, from, func(d chain.Debt, epoch uint64) int { return cmp.Compare(d.Epoch, epoch) })
	if i == len(l.debts.list) {
		return 0
	}
	return l.debts.list[i].Epoch
}

// escrowForDebts leaves out every deposit that may yet be refunded.
func (l *Ledger) escrowForDebts() uint64 {
	escrow := l.totals.Escrow
	for _, unpaid := range l.after(l.PaidEpoch()) {
		escrow = left(escrow, unpaid.held)
	}
	return escrow
}

// covers reports whether the escrow can pay a page's sum. A refund returns money that was set aside, so it does not wait behind the debts.
func covers(v view, m chain.PayPage, sum uint64) bool {
	if m.Number < chain.FirstDepositPage {
		sum = saturatingAdd(sum, v.DebtSum())
	}
	return sum <= v.escrowFor(m.Epoch)
}

// owe takes a page that the escrow does not cover.
func (d *Draft) owe(payouts []chain.Payout, refunds []chain.Refund) {
	for _, p := range payouts {
		if p.Paid() {
			d.l.debts.add(chain.Debt{Epoch: p.Epoch, Number: p.Number, Status: p.Status, Payee: p.Payee, Amount: p.Amount})
			p.Status = chain.Owed
		}
		d.outcome.Payouts = append(d.outcome.Payouts, p)
	}
	for _, r := range refunds {
		d.l.debts.add(chain.Debt{Epoch: r.Epoch, Number: r.Message, Status: r.Status, Payee: r.Payee, Amount: r.Amount})
	}
}

// checkSolvent refuses the moves that would put a newcomer's money behind the debts, and those that would lengthen their list without end.
func checkSolvent(v view, move chain.Move) chain.Reason {
	switch kind, count := move.Kind(), v.debtCount(); {
	case chain.NeedsAssets(move):
		return chain.NotEnabled
	case count > 0 && (kind == chain.KindDeposit || chain.Quoted(move)), count >= chain.MaxDebts && kind == chain.KindWithdraw:
		return chain.EscrowShort
	}
	return chain.OK
}

// repairUnderWay reports whether a top-up could still reach a guest that is being replaced, or a debt that is to be written off.
// That is so from a repair's announcement until every epoch before its first is paid.
func (l *Ledger) repairUnderWay() bool {
	now := l.inForce()
	return l.KeepsDebts() && (l.RepairIsPending() || l.PaidEpoch()+1 < now.Since && now.terms.Repairs(l.TermsOf(now.Since-1)))
}

// RepairIsPending reports whether the pending terms are a repair.
func (l *Ledger) RepairIsPending() bool {
	return l.pending != nil && l.pending.terms.Repairs(l.Terms())
}

// debtsHoldTerms reports whether the pending terms must wait, since users cannot be paid and so cannot leave.
// A repair does not, or a thief could keep the guest that is to be replaced for ever.
func (l *Ledger) debtsHoldTerms() bool { return l.InDebt() && !l.RepairIsPending() }

// settleDebts follows a block's entries.
func (d *Draft) settleDebts() {
	l := d.l
	if !l.InDebt() {
		return
	}
	d.outcome.Debts.Oldest = l.debts.list[0].Epoch
	if d.writeOff(); len(d.outcome.Debts.WrittenOff) == 0 && l.debts.sum <= l.escrowForDebts() {
		d.payDebts()
	}
	if d.outcome.Debts.Sum = l.debts.sum; !l.InDebt() {
		l.debts = debts{} // This lets go of the list's memory.
	}
}

// writeOff drops the oldest withdrawals that are owed to a payee whom the terms in force name, and are of an epoch before those terms.
func (d *Draft) writeOff() {
	l, out, now := d.l, &d.outcome.Debts, d.l.inForce()
	named := map[chain.Account]bool{}
	for _, key := range now.terms.WriteOff {
		if account, ok := l.accounts.find(key); ok {
			named[account] = true
		}
	}
	struck := func(debt chain.Debt) bool {
		return debt.Epoch < now.Since && debt.Status == abi.Accepted && named[debt.Payee]
	}
	if len(named) == 0 || !slices.ContainsFunc(l.debts.list, struck) {
		return
	}
	var kept debts
	for _, debt := range l.debts.list {
		if len(out.WrittenOff) < chain.BlockDebts && struck(debt) {
			out.WrittenOff = append(out.WrittenOff, debt)
		} else {
			kept.add(debt)
		}
	}
	l.debts = kept
}

// payDebts pays the oldest. The escrow covers them all, so their sum is exact.
func (d *Draft) payDebts() {
	l, out := d.l, &d.outcome
	due := l.debts.list[:min(len(l.debts.list), chain.BlockDebts)]
	for _, debt := range due {
		d.credit(debt.Payee, debt.Amount)
		l.totals.Escrow, l.debts.sum = l.totals.Escrow-debt.Amount, l.debts.sum-debt.Amount
		if debt.Status == abi.Accepted {
			out.Debts.Paid = append(out.Debts.Paid, debt)
		} else {
			out.Refunds = append(out.Refunds, chain.Refund{Epoch: debt.Epoch, Message: debt.Number, Status: debt.Status, Payee: debt.Payee, Amount: debt.Amount})
		}
	}
	l.debts.list = l.debts.list[len(due):]
}

func (l *Ledger) writeDebts(w *wire.Writer) {
	if l.InDebt() {
		wire.WriteList(w, l.debts.list, chain.Debt.Write)
	}
}

func (l *Ledger) readDebts(r *wire.Reader) {
	l.debts.add(wire.ReadList(r, chain.DebtSize, chain.ReadDebt)...)
}
