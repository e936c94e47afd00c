package check

import (
	"slices"
	"sort"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file has the rules of docs/debts.md.

const (
	fifthEdition = 5

	statusOwed    = 256
	mostDebts     = 1 << 20
	blockDebts    = 1024
	mostWriteOffs = 256
)

func (m *model) keepsDebts() bool {
	return m.Rules >= fifthEdition || m.announced != nil && m.announced.Constants.Rules >= fifthEdition || len(m.debts) > 0
}

func (m *model) sumOfDebts() (sum uint64) {
	for _, d := range m.debts {
		sum = saturatingSum(sum, d.Amount)
	}
	return sum
}

// owe turns what a page would have paid into debts.
func (m *model) owe(payouts []chain.Payout, refunds []chain.Refund) {
	for _, p := range payouts {
		if p.Status == abi.Accepted {
			m.debts = append(m.debts, chain.Debt{Epoch: p.Epoch, Number: p.Number, Status: p.Status, Payee: p.Payee, Amount: p.Amount})
			p.Status = statusOwed
		}
		m.outcome.Payouts = append(m.outcome.Payouts, p)
	}
	for _, r := range refunds {
		m.debts = append(m.debts, chain.Debt{Epoch: r.Epoch, Number: r.Message, Status: r.Status, Payee: r.Payee, Amount: r.Amount})
	}
}

// refusedInDebt is rule 3.
func (m *model) refusedInDebt(move chain.Move) *breach {
	_, deposits := move.(chain.Deposit)
	w, withdraws := move.(chain.Withdraw)
	if len(m.debts) > 0 && (deposits || len(w.Quotes) > 0) || withdraws && len(m.debts) >= mostDebts {
		return broke(IllegalMove, "the ledger has %d debts", len(m.debts))
	}
	return nil
}

// endDebts follows a block's entries. It writes debts off, or else pays them if the escrow covers all.
func (m *model) endDebts() {
	if len(m.debts) == 0 {
		return
	}
	changes, t := &m.outcome.Debts, m.inForce()
	changes.Oldest = m.debts[0].Epoch
	named := map[chain.Account]bool{}
	for _, key := range t.WriteOff {
		if account, opened := m.accounts[key]; opened {
			named[account] = true
		}
	}
	m.debts = slices.DeleteFunc(m.debts, func(d chain.Debt) bool {
		drops := d.Status == abi.Accepted && named[d.Payee] && d.Epoch < t.Since && len(changes.WrittenOff) < blockDebts
		if drops {
			changes.WrittenOff = append(changes.WrittenOff, d)
		}
		return drops
	})
	spare := m.outcome.Escrow - min(m.outcome.Escrow, m.depositedAfter(m.paid()))
	if len(changes.WrittenOff) == 0 && m.sumOfDebts() <= spare {
		count := min(len(m.debts), blockDebts)
		for _, d := range m.debts[:count] {
			m.payDebt(d)
		}
		m.debts = m.debts[count:]
	}
	changes.Sum = m.sumOfDebts()
}

func (m *model) payDebt(d chain.Debt) {
	m.balances[d.Payee] += d.Amount
	m.outcome.Escrow -= d.Amount
	if d.Status == abi.Accepted {
		m.outcome.Debts.Paid = append(m.outcome.Debts.Paid, d)
	} else {
		m.outcome.Refunds = append(m.outcome.Refunds, chain.Refund{Epoch: d.Epoch, Message: d.Number, Status: d.Status, Payee: d.Payee, Amount: d.Amount})
	}
}

// repairs is rule 6.
func repairs(old, next *terms) bool {
	c := old.Constants
	if c.CloseBlocks > 0 && c.Rules < fifthEdition && next.Constants.Rules >= fifthEdition {
		c = withWindowForVotes(c, next.Constants.Rules)
	}
	c.Rules = next.Constants.Rules
	same := slices.Equal(old.Council, next.Council) && old.Quorum == next.Quorum && slices.Equal(old.Defenders, next.Defenders) && old.Stipend == next.Stipend
	return (len(next.Image) > 0 || len(next.WriteOff) > 0) && same && c == next.Constants
}

// withWindowForVotes has the constants that a repair must give to a continuous chain that it brings votes.
func withWindowForVotes(old chain.Constants, edition uint64) chain.Constants {
	for c := old; c.Window < 2*old.Window; c.Window++ {
		if c.DormantTicks = max(c.DormantTicks, c.Window); c.LapseTicks > 0 {
			c.LapseTicks = max(c.LapseTicks, 4*c.DormantTicks)
		}
		if voting := withVotes(withRecordEpochs(c), edition); voting.Validate() == nil {
			return voting
		}
	}
	return old
}

const mostRecordEpochs = 4096

// withRecordEpochs raises record_epochs until the constants are valid, if that is enough.
func withRecordEpochs(c chain.Constants) chain.Constants {
	validWith := func(epochs int) bool {
		more := c
		more.RecordEpochs = uint64(epochs)
		return more.Validate() == nil
	}
	if c.Validate() != nil && validWith(mostRecordEpochs) {
		raise(&c.RecordEpochs, uint64(sort.Search(mostRecordEpochs, validWith)))
	}
	return c
}

func withVotes(c chain.Constants, edition uint64) chain.Constants {
	old, shortGrace := c, 2*c.TicksPerMove
	c.Rules, c.CloseBlocks, c.VoteTicks = edition, roundUp(c.Window, 4064), shortGrace
	if c.PipelineTicks == 0 {
		c.PipelineTicks = max(roundUp(c.Window, 10), shortGrace)
	}
	c.RecordEpochs = min(old.RecordEpochs*old.CloseBlocks/c.CloseBlocks, mostRecordEpochs)
	c = withRecordEpochs(c)
	for c.VoteTicks = max(30, shortGrace); c.VoteTicks > shortGrace && c.Validate() != nil; {
		c.VoteTicks--
	}
	return c
}

// noticeWaits is rule 7. Some terms must be pending.
func (m *model) noticeWaits() bool { return len(m.debts) > 0 && !m.announced.repair }

// repairIsDue is rule 8: the guest that is to be replaced could still pay a top-up to a thief.
func (m *model) repairIsDue() bool {
	t := m.inForce()
	return m.keepsDebts() && (m.announced != nil && m.announced.repair || t.repair && m.paid()+1 < t.Since)
}
