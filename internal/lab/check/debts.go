package check

import (
	"maps"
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

// debtsIn lists those of one asset, oldest first.
func (m *model) debtsIn(asset chain.AssetNumber) []chain.Debt {
	return slices.DeleteFunc(slices.Clone(m.debts), func(d chain.Debt) bool { return m.assetOf(d.Payee) != asset })
}

func (m *model) sumOfDebts(asset chain.AssetNumber) (sum uint64) {
	for _, d := range m.debtsIn(asset) {
		sum = saturatingSum(sum, d.Amount)
	}
	return sum
}

// payOrOwe pays what a page says, but turns it into debts in each asset that is short.
func (m *model) payOrOwe(payouts []chain.Payout, refunds []chain.Refund, short map[chain.AssetNumber]bool) {
	for _, p := range payouts {
		switch {
		case p.Status != abi.Accepted:
		case short[m.assetOf(p.To)]:
			m.debts = append(m.debts, chain.Debt{Epoch: p.Epoch, Number: p.Number, Status: p.Status, Payee: p.Payee, Amount: p.Amount})
			p.Status = statusOwed
		default:
			m.release(p.Payee, p.Amount)
		}
		m.outcome.Payouts = append(m.outcome.Payouts, p)
	}
	for _, r := range refunds {
		if short[m.assetOf(r.Payee)] {
			m.debts = append(m.debts, chain.Debt{Epoch: r.Epoch, Number: r.Message, Status: r.Status, Payee: r.Payee, Amount: r.Amount})
			continue
		}
		m.release(r.Payee, r.Amount)
		m.outcome.Refunds = append(m.outcome.Refunds, r)
	}
}

// release pays an account out of its asset's escrow.
func (m *model) release(payee chain.Account, amount uint64) {
	m.balances[payee] += amount
	*m.escrowOf(m.assetOf(payee)) -= amount
}

// refusedInDebt is rule 3, for a move of one asset.
func (m *model) refusedInDebt(move chain.Move, asset chain.AssetNumber) *breach {
	_, deposits := move.(chain.Deposit)
	w, withdraws := move.(chain.Withdraw)
	if (deposits || len(w.Quotes) > 0 || withdraws && len(m.debts) >= mostDebts) && len(m.debtsIn(asset)) > 0 {
		return broke(IllegalMove, "the ledger has %d debts, some of them in its asset", len(m.debts))
	}
	return nil
}

// endDebts follows a block's entries. In each asset it writes debts off, or else pays them if the escrow covers all.
func (m *model) endDebts() {
	if len(m.debts) == 0 {
		return
	}
	changes, indebted := &m.outcome.Debts, map[chain.AssetNumber]bool{}
	changes.Oldest = m.debts[0].Epoch
	for _, d := range m.debts {
		indebted[m.assetOf(d.Payee)] = true
	}
	for _, asset := range slices.Sorted(maps.Keys(indebted)) {
		if most := blockDebts / len(indebted); !m.writeOff(asset, most) {
			m.payDebts(asset, most)
		}
	}
	changes.Sum = m.sumOfDebts(0)
}

// writeOff reports whether it has dropped any.
func (m *model) writeOff(asset chain.AssetNumber, most int) bool {
	t, named, dropped := m.inForce(), map[chain.Account]bool{}, 0
	for _, key := range t.WriteOff {
		if account, opened := m.accounts[key]; opened {
			named[account] = true
		}
	}
	m.debts = slices.DeleteFunc(m.debts, func(d chain.Debt) bool {
		drops := m.assetOf(d.Payee) == asset && d.Status == abi.Accepted && named[m.ownerOf(d.Payee)] && d.Epoch < t.Since && dropped < most
		if drops {
			m.outcome.Debts.WrittenOff, dropped = append(m.outcome.Debts.WrittenOff, d), dropped+1
		}
		return drops
	})
	return dropped > 0
}

func (m *model) payDebts(asset chain.AssetNumber, most int) {
	if escrow := *m.escrowOf(asset); m.sumOfDebts(asset) > escrow-min(escrow, m.depositedAfter(m.paid(), asset)) {
		return
	}
	m.debts = slices.DeleteFunc(m.debts, func(d chain.Debt) bool {
		pays := m.assetOf(d.Payee) == asset && most > 0
		if pays {
			m.payDebt(d)
			most--
		}
		return pays
	})
}

func (m *model) payDebt(d chain.Debt) {
	m.release(d.Payee, d.Amount)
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
		if longer := next.Constants.AbsenceBudget; longer > c.AbsenceBudget && longer-c.AbsenceBudget <= c.AbsenceBudget/4 {
			c.Window, c.AbsenceBudget = c.Window+longer-c.AbsenceBudget, longer
		}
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
