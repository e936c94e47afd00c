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

// debts are those of one escrow, oldest first. The list is only ever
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

// InDebt reports whether there is any debt, in any asset.
func (l *Ledger) InDebt() bool { return l.debtCount() > 0 }

// InDebtOf reports whether an asset has any.
func (l *Ledger) InDebtOf(asset chain.AssetNumber) bool {
	return len(l.assets.books[asset].debts.list) > 0
}

// DebtsOf lists an asset's, oldest first. The list is for reading only, and no later block changes it.
func (l *Ledger) DebtsOf(asset chain.AssetNumber) []chain.Debt {
	return slices.Clip(l.assets.books[asset].debts.list)
}

// Debts lists those in dollars.
func (l *Ledger) Debts() []chain.Debt { return l.DebtsOf(0) }

// DebtSum is what those add up to, or the largest uint64.
func (l *Ledger) DebtSum() uint64 { return l.Books(0).Debts }

func (l *Ledger) debtCount() (count int) {
	for i := range l.assets.books {
		count += len(l.assets.books[i].debts.list)
	}
	return count
}

// Lacking is the least top-up that lets the escrow of dollars pay all that has been proved against it, on any edition.
func (l *Ledger) Lacking() uint64 { return l.LackingOf(0) }

// LackingOf is Lacking for any asset.
func (l *Ledger) LackingOf(asset chain.AssetNumber) uint64 {
	lacking := left(l.Books(asset).Debts, l.escrowAfter(asset, l.PaidEpoch()))
	if asset == 0 {
		return max(lacking, l.Shortfall())
	}
	return lacking
}

// NextEpochInDebt is the first epoch from one on that has a debt in any asset, or 0.
func (l *Ledger) NextEpochInDebt(from uint64) (epoch uint64) {
	for asset := range l.assets.books {
		list := l.assets.books[asset].debts.list
		i, _ := slices.BinarySearchFunc(list, from, func(d chain.Debt, epoch uint64) int { return cmp.Compare(d.Epoch, epoch) })
		if i < len(list) && (epoch == 0 || list[i].Epoch < epoch) {
			epoch = list[i].Epoch
		}
	}
	return epoch
}

// covers reports whether an escrow can pay its sum on a page. A refund returns money that was set aside, so it does not wait behind the debts.
func covers(v view, m chain.PayPage, asset chain.AssetNumber, sum uint64) bool {
	if m.Number < chain.FirstDepositPage {
		sum = saturatingAdd(sum, v.Books(asset).Debts)
	}
	return sum <= v.escrowAfter(asset, m.Epoch)
}

func (d *Draft) owe(debt chain.Debt) { d.books(d.l.assetOf(debt.Payee)).debts.add(debt) }

// checkSolvent refuses the moves that would put a newcomer's money behind an asset's debts, and those that would lengthen their list without end.
func checkSolvent(v view, asset chain.AssetNumber, move chain.Move) chain.Reason {
	switch kind := move.Kind(); {
	case !v.InDebtOf(asset):
	case kind == chain.KindDeposit, chain.Quoted(move), kind == chain.KindWithdraw && v.debtCount() >= chain.MaxDebts:
		return chain.EscrowShort
	}
	return chain.OK
}

// repairUnderWay reports whether a top-up could still reach a guest that is being replaced, or a debt that is to be written off.
// That is so from a repair's announcement until every epoch before its first is paid.
func (l *Ledger) repairUnderWay() bool {
	now := l.inForce()
	return l.KeepsDebts() && (l.RepairIsPending() || l.PaidEpoch()+1 < now.Since && now.repairs)
}

// RepairIsPending reports whether the pending terms are a repair.
func (l *Ledger) RepairIsPending() bool {
	return l.pending != nil && l.pending.repairs
}

// debtsHoldTerms reports whether the pending terms must wait, since users cannot be paid and so cannot leave.
// A repair does not, or a thief could keep the guest that is to be replaced for ever.
func (l *Ledger) debtsHoldTerms() bool { return l.InDebt() && !l.RepairIsPending() }

// settleDebts follows a block's entries. The assets in debt have equal shares of the block, so that none waits for another's list.
func (d *Draft) settleDebts() {
	l := d.l
	var inDebt []chain.AssetNumber
	for asset := range chain.AssetNumber(l.Assets()) {
		if l.InDebtOf(asset) {
			inDebt = append(inDebt, asset)
		}
	}
	d.outcome.Debts.Oldest = l.NextEpochInDebt(0)
	for _, asset := range inDebt {
		b, share := d.books(asset), chain.BlockDebts/len(inDebt)
		if !d.writeOff(&b.debts, share) && l.LackingOf(asset) == 0 {
			d.payDebts(&b.debts, share)
		}
		if len(b.debts.list) == 0 {
			b.debts = debts{} // This lets go of the list's memory.
		}
	}
}

// reportDebts ends a block. Its appendix may have brought the first debts of another asset than dollars.
func (d *Draft) reportDebts() {
	out := &d.outcome.Debts
	out.Oldest, out.Sum = cmp.Or(out.Oldest, d.l.NextEpochInDebt(0)), d.l.DebtSum()
}

// writeOff drops the oldest withdrawals that are owed to a key that the terms in force name, and are of an epoch before those terms.
func (d *Draft) writeOff(b *debts, most int) (dropped bool) {
	l, out, now := d.l, &d.outcome.Debts, d.l.inForce()
	named := map[chain.Key]bool{}
	for _, key := range now.terms.WriteOff {
		named[key] = true
	}
	struck := func(debt chain.Debt) bool {
		return debt.Epoch < now.Since && debt.Status == abi.Accepted && named[l.accounts.key(debt.Payee)]
	}
	if len(named) == 0 || !slices.ContainsFunc(b.list, struck) {
		return false
	}
	var kept debts
	for _, debt := range b.list {
		if most > 0 && struck(debt) {
			out.WrittenOff, most = append(out.WrittenOff, debt), most-1
		} else {
			kept.add(debt)
		}
	}
	*b = kept
	return true
}

// payDebts pays the oldest. The escrow covers them all, so their sum is exact.
func (d *Draft) payDebts(b *debts, most int) {
	out, due := &d.outcome, b.list[:min(len(b.list), most)]
	for _, debt := range due {
		d.payOut(debt.Payee, debt.Amount)
		if b.sum -= debt.Amount; debt.Status == abi.Accepted {
			out.Debts.Paid = append(out.Debts.Paid, debt)
		} else {
			out.Refunds = append(out.Refunds, chain.Refund{Epoch: debt.Epoch, Message: debt.Number, Status: debt.Status, Payee: debt.Payee, Amount: debt.Amount})
		}
	}
	b.list = b.list[len(due):]
}

// writeDebts writes those in dollars.
func (l *Ledger) writeDebts(w *wire.Writer) {
	if l.InDebtOf(0) {
		wire.WriteList(w, l.Debts(), chain.Debt.Write)
	}
}

func (l *Ledger) readDebts(r *wire.Reader) {
	l.assets.books[0].debts.add(wire.ReadList(r, chain.DebtSize, chain.ReadDebt)...)
}
