package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Unbonding is the money that has left an account's seat, and is not yet in its balance.
// If it came back at once, every empty seat could be held with money borrowed for an hour.
//
// An unstake makes one sum of all that its account has unbonding, and starts its wait again. Only a vacated seat
// adds another. So there is at most one for each seat, and two for each bond that is waiting or has lately been burnt.
// With a sum for each unstake, 200 seats could leave the ledger 60 million to remember, at a cent each.
type Unbonding struct {
	Amount uint64 // It is positive, unless nothing is unbonding.
	Due    uint64 // The block at this height returns it.
}

// Unbonding is all that an account has unbonding, and the block by which all of it is back.
func (l *Ledger) Unbonding(a chain.Account) (all Unbonding) {
	for _, u := range l.unbonding[a] {
		all = Unbonding{all.Amount + u.Amount, u.Due}
	}
	return all
}

// unbond adds to what an account has unbonding, and starts the wait of all of it again.
func (d *Draft) unbond(a chain.Account, amount uint64) {
	if amount > 0 {
		d.putUnbonding(a, []Unbonding{{d.l.Unbonding(a).Amount + amount, d.height + d.l.constants.UnbondBlocks}})
	}
}

// unbondApart starts a sum's own wait, and leaves alone the dates that its owner has been given.
func (d *Draft) unbondApart(a chain.Account, amount uint64) {
	if amount > 0 {
		d.putUnbonding(a, append(slices.Clip(d.l.unbonding[a]), Unbonding{amount, d.height + d.l.constants.UnbondBlocks}))
	}
}

// rebond takes money that is unbonding back for a seat, the latest first. What is left keeps its date.
func (d *Draft) rebond(a chain.Account, amount uint64) {
	var kept []Unbonding
	rest := d.l.Unbonding(a).Amount - amount
	for _, u := range d.l.unbonding[a] {
		if u.Amount = min(u.Amount, rest); u.Amount > 0 {
			kept, rest = append(kept, u), rest-u.Amount
		}
	}
	d.putUnbonding(a, kept)
}

func (d *Draft) putUnbonding(a chain.Account, sums []Unbonding) {
	rememberEntry(d, d.l.unbonding, a)
	if len(sums) > 0 {
		d.l.unbonding[a] = sums
	} else {
		delete(d.l.unbonding, a)
	}
}

// returnUnbonded pays the sums that are due, so their owners need send nothing. They all
// began to wait in one block, so they are no more than a block's moves and the seats.
func (d *Draft) returnUnbonded() {
	var due []chain.Return
	for a, sums := range d.l.unbonding {
		r := chain.Return{Account: a}
		for ; len(sums) > 0 && sums[0].Due == d.height; sums = sums[1:] {
			r.Amount += sums[0].Amount
		}
		if r.Amount > 0 {
			due = append(due, r)
			d.putUnbonding(a, sums)
			d.credit(a, r.Amount)
		}
	}
	slices.SortFunc(due, func(a, b chain.Return) int { return cmp.Compare(a.Account, b.Account) })
	d.outcome.Returns = due
}

// writeLaterUnbonding writes the sums after each account's first, which the body of a snapshot has.
func (l *Ledger) writeLaterUnbonding(w *wire.Writer) {
	several := slices.DeleteFunc(slices.Sorted(maps.Keys(l.unbonding)), func(a chain.Account) bool { return len(l.unbonding[a]) == 1 })
	if len(several) == 0 {
		return
	}
	wire.WriteList(w, several, func(a chain.Account, w *wire.Writer) {
		a.Write(w)
		wire.WriteList(w, l.unbonding[a][1:], func(u Unbonding, w *wire.Writer) { w.U64(u.Amount); w.U64(u.Due) })
	})
}

func (l *Ledger) readLaterUnbonding(r *wire.Reader) {
	for range r.Len(4 + 4) {
		a := chain.ReadAccount(r)
		later := wire.ReadList(r, 8+8, func(r *wire.Reader) Unbonding { return Unbonding{r.U64(), r.U64()} })
		if len(l.unbonding[a]) != 1 || len(later) == 0 {
			r.Fail()
		}
		l.unbonding[a] = append(l.unbonding[a], later...)
	}
}
