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

func (l *Ledger) inboxSteps() uint64 { return l.inbox.steps }

func checkMessage(v view, t *terms, kind uint32, recipient chain.Key, amount uint64) chain.Reason {
	to, ok := v.Account(recipient)
	switch {
	case amount == 0:
		return chain.Malformed
	case !ok:
		return chain.UnknownAccount
	}
	t.message = &chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: t.sender.Index, To: to.Index, Amount: amount}
	return chain.OK
}

// checkWithdrawal lets each account make one withdrawal an epoch with no fee, so
// that money held only in Kestrel can always leave. A withdrawal with a tip is a
// bid like any other, and does not use that one up.
func checkWithdrawal(v view, t *terms, m chain.Withdraw, tip uint64) chain.Reason {
	if m.Offer >= m.Amount {
		return chain.Malformed
	}
	t.free = tip == 0 && !t.sender.Withdrew
	if t.free {
		t.fee = 0
	}
	return checkMessage(v, t, abi.Withdraw, m.To, m.Amount)
}

func (d *Draft) withdraw(t terms, m chain.Withdraw) {
	l := d.l
	if t.free {
		l.accounts.lastFree[t.sender.Index] = uint32(l.OpenEpoch())
		d.onUndo(func() { l.accounts.lastFree[t.sender.Index] = uint32(t.sender.LastFree) })
	}
	if m.Offer > 0 {
		d.openOffer(t.message.To, m)
	}
}

func checkCall(v view, t *terms, m chain.Call) chain.Reason {
	c, allowance := v.Constants(), uint64(m.Allowance)
	switch {
	case allowance < abi.BasicAllowance:
		return chain.Malformed
	case allowance > min(c.BlockSteps, c.EpochSteps()-c.BlockReserve()):
		return chain.Oversized
	}
	t.fee *= chain.Units(m)
	t.message = &chain.Message{Kind: abi.Call, Allowance: m.Allowance, From: t.sender.Index, To: t.sender.Index, Amount: m.Argument, Seed: m.Seed}
	return chain.OK
}

// admit puts a message in the inbox.
func (d *Draft) admit(m chain.Message) {
	l, open := d.l, d.l.open()
	l.inbox.tree.Append(m.Chunk())
	l.inbox.steps += uint64(m.Allowance)
	if m.Kind == abi.Call {
		d.used.callSteps += uint64(m.Allowance)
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
func fits(v view, block usage, m chain.Message) bool {
	c, next := v.Constants(), v.Height()+1
	open, _ := v.Epoch(v.OpenEpoch())
	blocksLeft := max(open.DueAt(c), next) - next
	reservedBlocks := blocksLeft
	if m.Kind != abi.Withdraw {
		reservedBlocks++
	}
	used := v.inboxSteps() + uint64(m.Allowance)
	if uint64(open.Messages) >= c.EpochMessages() || used+reservedBlocks*c.BlockReserve() > c.EpochSteps() {
		return false
	}
	// Only calls count against a block's steps. If other messages did, one free
	// withdrawal in each block would keep the largest call waiting for ever.
	return m.Kind != abi.Call ||
		block.callSteps+uint64(m.Allowance) <= c.BlockSteps && used <= c.ReleasedSteps(c.EpochBlocks-blocksLeft)
}

// Room is what the open epoch's steps leave for the next block: how many
// withdrawals, and how many released steps for calls. No rule reads it.
func (l *Ledger) Room() (withdrawals, callSteps uint64) {
	c, next, used := l.constants, l.head.Height+1, l.inbox.steps
	blocksLeft := max(l.open().DueAt(c), next) - next
	unreserved, released := c.EpochSteps()-blocksLeft*c.BlockReserve(), c.ReleasedSteps(c.EpochBlocks-blocksLeft)
	return (unreserved - min(used, unreserved)) / abi.BasicAllowance, released - min(used, released)
}
