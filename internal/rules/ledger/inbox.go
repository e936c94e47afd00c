package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// inbox is the open epoch's inbox. The messages themselves are in the blocks.
type inbox struct {
	tree  merkle.Frontier
	steps uint64 // the sum of their allowances
}

func (l *Ledger) checkMessage(t *terms, kind uint32, recipient chain.Key, amount uint64) chain.Reason {
	to, ok := l.accounts.find(recipient)
	switch {
	case amount == 0:
		return chain.Malformed
	case !ok:
		return chain.UnknownAccount
	}
	t.message = &chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: t.sender, To: to, Amount: amount}
	return chain.OK
}

// checkWithdrawal lets each account make one withdrawal an epoch with no fee, so
// that money held only in Kestrel can always leave. A withdrawal with a tip is a
// bid like any other, and does not use that one up.
func (l *Ledger) checkWithdrawal(t *terms, m chain.Withdraw, tip uint64) chain.Reason {
	if m.Offer >= m.Amount {
		return chain.Malformed
	}
	if t.free = tip == 0 && !l.AccountAt(t.sender).Withdrew; t.free {
		t.fee = 0
	}
	return l.checkMessage(t, abi.Withdraw, m.To, m.Amount)
}

func (d *Draft) withdraw(t terms, m chain.Withdraw) {
	l := d.l
	if t.free {
		before := l.accounts.lastFree[t.sender]
		l.accounts.lastFree[t.sender] = uint32(l.OpenEpoch())
		d.onUndo(func() { l.accounts.lastFree[t.sender] = before })
	}
	if m.Offer > 0 {
		d.openOffer(t.message.To, m)
	}
}

func (l *Ledger) checkCall(t *terms, m chain.Call) chain.Reason {
	c, allowance := l.constants, uint64(m.Allowance)
	switch {
	case allowance < abi.BasicAllowance:
		return chain.Malformed
	case allowance > min(c.BlockSteps, c.EpochSteps()-c.BlockReserve()):
		return chain.Oversized
	}
	t.fee *= chain.Units(m)
	t.message = &chain.Message{Kind: abi.Call, Allowance: m.Allowance, From: t.sender, To: t.sender, Amount: m.Argument, Seed: m.Seed}
	return chain.OK
}

// admit puts a message in the inbox.
func (d *Draft) admit(m chain.Message) {
	l, open := d.l, d.l.open()
	l.inbox.tree.Append(m.Chunk())
	l.inbox.steps += uint64(m.Allowance)
	if m.Kind == abi.Call {
		d.callSteps += uint64(m.Allowance)
	}
	open.Messages++
	if m.Kind == abi.Withdraw {
		open.Withdrawals++
	}
	d.outcome.Messages = append(d.outcome.Messages, m)
}

// fits keeps the guest from running out of steps, and other traffic from using up
// the steps that withdrawals will need later in the epoch. Calls get the epoch's
// steps only as they are released, so that nobody can buy them all at its start.
func (d *Draft) fits(m chain.Message) bool {
	l, c, open := d.l, d.l.constants, d.l.open()
	blocksLeft := max(open.DueAt(c), d.height) - d.height
	reservedBlocks := blocksLeft
	if m.Kind != abi.Withdraw {
		reservedBlocks++
	}
	used := l.inbox.steps + uint64(m.Allowance)
	if uint64(open.Messages) >= c.EpochMessages() || used+reservedBlocks*c.BlockReserve() > c.EpochSteps() {
		return false
	}
	// Only calls count against a block's steps. If other messages did, one free
	// withdrawal in each block would keep the largest call waiting for ever.
	return m.Kind != abi.Call ||
		d.callSteps+uint64(m.Allowance) <= c.BlockSteps && used <= c.ReleasedSteps(c.EpochBlocks-blocksLeft)
}

// Room is what the open epoch's steps leave for the next block: how many
// withdrawals, and how many released steps for calls. No rule reads it.
func (l *Ledger) Room() (withdrawals, callSteps uint64) {
	c, next, used := l.constants, l.head.Height+1, l.inbox.steps
	blocksLeft := max(l.open().DueAt(c), next) - next
	unreserved, released := c.EpochSteps()-blocksLeft*c.BlockReserve(), c.ReleasedSteps(c.EpochBlocks-blocksLeft)
	return (unreserved - min(used, unreserved)) / abi.BasicAllowance, released - min(used, released)
}
