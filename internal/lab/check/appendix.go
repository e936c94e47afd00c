package check

import "github.com/kestrel-bridge/kestrel/chain"

// This file has the rules of "Paying in the block that saves" in docs/votes.md.

// beginAppendix brings the end of the block forward. The block's header says whether it is a tick.
func (m *model) beginAppendix(move chain.Appendix) *breach {
	if move.Height != m.height {
		return broke(IllegalMove, "it names block %d", move.Height)
	}
	if m.wary > 0 {
		return broke(WrongSettlement, "the wait after a restore is running")
	}
	m.advance(m.ticking && !m.used.fills(m.Constants))
	m.appendedAt, m.settledAt = m.height, 0
	for _, s := range m.seats {
		s.talliedBefore = s.talliedAt == m.height
	}
	return nil
}

func (m *model) inAppendix() bool { return m.appendedAt == m.height }

// refusedInAppendix takes only the votes, the settlement and the pages of the epoch that the block has closed.
func (m *model) refusedInAppendix(move chain.Move) *breach {
	var epoch uint64
	switch move := move.(type) {
	case chain.Tally:
		epoch = move.Vote.First
	case chain.Settlement:
		epoch = move.Epoch
	case chain.PayPage:
		after := m.used
		after.laneMoves, after.laneBytes = after.laneMoves+1, after.laneBytes+uint64(chain.Size(move))
		if epoch = move.Epoch; after.fills(m.Constants) {
			return broke(Overfull, "it fills the lane in an appendix")
		}
	}
	switch {
	case m.outcome.Closed == nil || epoch != m.outcome.Closed.Epoch:
		return broke(WrongSettlement, "it follows an appendix, and is not about an epoch that this block has closed")
	case m.paid()+1 < epoch || len(m.debtsIn(0)) > 0 || m.inForce().Since == m.open.epoch:
		return broke(WrongSettlement, "it follows an appendix, though an earlier epoch is unpaid, or there are debts in dollars, or terms were enacted")
	}
	return nil
}

// endAppendix lets go of old states after a settlement, and drops the settled epoch's game.
func (m *model) endAppendix() {
	if changes := &m.outcome.Debts; changes.Oldest == 0 && len(m.debts) > 0 { // Its pages have brought the first, in another asset.
		changes.Oldest = m.debts[0].Epoch
	}
	if m.settledAt == m.height {
		m.letGo()
		m.noteOldestKept()
		m.growTree()
	}
}
