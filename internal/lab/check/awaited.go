package check

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// This file has rules 36 and 37 of docs/votes.md: whom the leader waits for. The ledger takes a block that breaks them, and so does the model.

// passedOver is a settlement that lacked the vote of some awaited seats.
type passedOver struct {
	epoch uint64
	seats []chain.Account
}

// awaited is rule 36. The played terms must have votes.
func (m *model) awaited(s *seat) bool {
	switch v := max(s.voted, s.excused); {
	case m.tokens(s) > 0:
		return true
	case s.joining && v == 0:
		return false
	case v >= m.confirmed:
		return true
	default:
		return v > 0 && v >= m.keptAtStart && m.confirmedAt < m.played().Window+m.outboxes[v-1].closed
	}
}

// holdouts are the awaited seats whose first end is not the given one.
func (m *model) holdouts(end chain.StateRoot) (seats []chain.Account) {
	for key, s := range m.seats {
		if m.awaited(s) && (len(s.ends) == 0 || s.ends[0] != end) {
			seats = append(seats, m.accounts[key])
		}
	}
	slices.Sort(seats)
	return seats
}

// settlementIsDue is rule 37.
func (m *model) settlementIsDue() bool {
	allowed, none := m.allowedSettlement()
	return none == nil && len(m.holdouts(allowed.End)) == 0
}

// checkSettled holds a block to rule 37, both ways. Only a tick must have every settlement that is due, since only
// that shows that a majority has reported in the leader's term. A leader of an earlier release makes those too, and others
// besides. So those others are a breach only where the notes rule out such a leader, and elsewhere are just counted.
func (c *checker) checkSettled(b *chain.Block, m *model) {
	if b.Tick && m.unsettled {
		c.report(SlowSettlement, b.Height, "it is a tick, and leaves out a settlement for which every awaited seat has voted")
	}
	if b.Height > c.Note.UpgradedThrough {
		return
	}
	for _, p := range m.passed {
		c.report(CarelessSettlement, b.Height, "it settles epoch %d, though the awaited seats of the accounts %v have not voted for that end", p.epoch, p.seats)
	}
}
