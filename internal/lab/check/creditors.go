package check

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The audit's part in debts. It shares nothing with the model's debts.go: that says what the rules do, and this what a payee was promised.
// A withdrawal is owed only after a guest has made money. It is then paid once and in full, unless the council has named its payee.

// madeMoney reports whether some call to a raw guest raised the sum of the balances.
func (c *checker) madeMoney() bool {
	return c.Note.FaultyGuest && slices.ContainsFunc(c.calls, func(call callEffect) bool {
		var sum uint64
		for _, change := range call.moved {
			sum += change
		}
		return int64(sum) > 0
	})
}

func (c *checker) noteDebt(s *settlement, p chain.Payout) {
	s.debt = &chain.Debt{Epoch: p.Epoch, Number: p.Number, Status: p.Status, Payee: p.Payee, Amount: p.Amount}
	if !c.madeMoney() {
		c.report(WrongDebt, s.settled, "withdrawal %d of epoch %d is owed and not paid, though no guest has made money", p.Number, p.Epoch)
	}
}

// clearDebts checks the debts that a block has paid or written off.
func (c *checker) clearDebts(all settlements, b *chain.Block) {
	changes := &b.Outcome.Debts
	for i, d := range slices.Concat(changes.Paid, changes.WrittenOff) {
		if int(d.Number) >= len(all[d.Epoch]) || all[d.Epoch][d.Number].debt == nil || *all[d.Epoch][d.Number].debt != d {
			c.report(WrongDebt, b.Height, "it clears the debt %+v, which no page has left", d)
			continue
		}
		s, paid := &all[d.Epoch][d.Number], i < len(changes.Paid)
		if s.cleared > 0 {
			c.report(PaidTwice, b.Height, "the debt %+v was cleared in block %d already", d, s.cleared)
			continue
		}
		if t := c.terms.of(b.Outcome.Epoch); !paid && (!slices.Contains(t.WriteOff, c.keyOf(d.Payee)) || d.Epoch >= t.Since) {
			c.report(WrongDebt, b.Height, "it writes off the debt %+v, which the terms in force do not name", d)
		}
		s.cleared, s.paid = b.Height, paid
	}
}

// checkEscrowShort judges that refusal. A plain withdrawal gets it only behind a million debts.
func (c *checker) checkEscrowShort(s *opened) {
	if owed := c.measureDebts().DebtsMade; !c.madeMoney() || s.timed && !s.quoted && owed < mostDebts {
		c.report(WrongRefusal, 0, "replica %s refused move %s as escrow_short at %s, in a run with %d debts", s.Replica, s.ids[0], clock(s.Answered), owed)
	}
}

// Debts are the figures of a chain whose escrow has run short. They count withdrawals.
type Debts struct {
	DebtsMade       int `json:"debts_made"`
	DebtsPaid       int `json:"debts_paid"`
	DebtsWrittenOff int `json:"debts_written_off"`
}

func (c *checker) measureDebts() (f Debts) {
	for _, b := range c.blocks {
		for _, p := range b.Outcome.Payouts {
			if p.Status == statusOwed {
				f.DebtsMade++
			}
		}
		f.DebtsPaid, f.DebtsWrittenOff = f.DebtsPaid+len(b.Outcome.Debts.Paid), f.DebtsWrittenOff+len(b.Outcome.Debts.WrittenOff)
	}
	return f
}
