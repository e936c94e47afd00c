package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Unbonding is the money that has left an account's seat, and is not yet in its balance.
// If it came back at once, every empty seat could be held with money borrowed for an hour.
//
// An account has one such sum, and adding to it starts its wait again. So there is at most one
// for each seat, and one for each bond that is waiting or has lately been burnt. With a sum for
// each unstake, 200 seats could leave the ledger 60 million to remember, at a cent each.
type Unbonding struct {
	Amount uint64 // It is positive, unless nothing is unbonding.
	Due    uint64 // The block at this height returns it.
}

// Unbonding is what an account has unbonding.
func (l *Ledger) Unbonding(a chain.Account) Unbonding { return l.unbonding[a] }

// unbond is the only way out of a seat for money that is not burnt or paid as a fee.
func (d *Draft) unbond(a chain.Account, amount uint64) {
	if amount > 0 {
		d.putUnbonding(a, Unbonding{d.l.unbonding[a].Amount + amount, d.height + d.l.constants.UnbondBlocks})
	}
}

// rebond takes money that is unbonding back for a seat. What is left keeps its date.
func (d *Draft) rebond(a chain.Account, amount uint64) {
	u := d.l.unbonding[a]
	d.putUnbonding(a, Unbonding{u.Amount - amount, u.Due})
}

func (d *Draft) putUnbonding(a chain.Account, u Unbonding) {
	rememberEntry(d, d.l.unbonding, a)
	if u.Amount > 0 {
		d.l.unbonding[a] = u
	} else {
		delete(d.l.unbonding, a)
	}
}

// returnUnbonded pays the sums that are due, so their owners need send nothing. They all
// began to wait in one block, so they are no more than a block's moves and the seats.
func (d *Draft) returnUnbonded() {
	var due []chain.Return
	for a, u := range d.l.unbonding {
		if u.Due == d.height {
			due = append(due, chain.Return{Account: a, Amount: u.Amount})
		}
	}
	slices.SortFunc(due, func(a, b chain.Return) int { return cmp.Compare(a.Account, b.Account) })
	for _, r := range due {
		d.putUnbonding(r.Account, Unbonding{})
		d.credit(r.Account, r.Amount)
	}
	d.outcome.Returns = due
}
