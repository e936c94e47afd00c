package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
)

// inbox is the open epoch's inbox. The messages themselves are in the blocks.
type inbox struct {
	tree  merkle.Frontier
	steps uint64 // the sum of their allowances
}

// feeSteps is the allowance that one fee buys a call.
const feeSteps = 1 << 20

func (d *Draft) deposit(sender chain.Account, m chain.Deposit) chain.Reason {
	message, reason := d.basicMessage(abi.Deposit, sender, m.To, m.Amount)
	if reason != chain.OK {
		return reason
	}
	return d.admit(message, m.Amount, d.l.constants.MoveFee)
}

func (d *Draft) transfer(sender chain.Account, m chain.Transfer) chain.Reason {
	message, reason := d.basicMessage(abi.Transfer, sender, m.To, m.Amount)
	if reason != chain.OK {
		return reason
	}
	return d.admit(message, 0, d.l.constants.MoveFee)
}

// withdraw charges nothing for an account's first withdrawal of an epoch, so
// that money held only in Kestrel can always leave.
func (d *Draft) withdraw(sender chain.Account, m chain.Withdraw) chain.Reason {
	l := d.l
	message, reason := d.basicMessage(abi.Withdraw, sender, m.To, m.Amount)
	if reason != chain.OK {
		return reason
	}
	if l.withdrew[sender] {
		return d.admit(message, 0, l.constants.MoveFee)
	}
	if reason = d.admit(message, 0, 0); reason == chain.OK {
		l.withdrew[sender] = true
		d.onUndo(func() { delete(l.withdrew, sender) })
	}
	return reason
}

func (d *Draft) call(sender chain.Account, m chain.Call) chain.Reason {
	c, allowance := d.l.constants, uint64(m.Allowance)
	switch {
	case allowance < abi.BasicAllowance:
		return chain.Malformed
	case allowance > min(c.BlockSteps, c.EpochSteps()-c.BlockReserve()):
		return chain.Oversized
	}
	message := chain.Message{Kind: abi.Call, Allowance: m.Allowance, From: sender, To: sender, Amount: m.Argument, Seed: m.Seed}
	return d.admit(message, 0, c.MoveFee*((allowance+feeSteps-1)/feeSteps))
}

func (d *Draft) basicMessage(kind uint32, from chain.Account, recipient chain.Key, amount uint64) (chain.Message, chain.Reason) {
	to, ok := d.l.accounts.find(recipient)
	switch {
	case amount == 0:
		return chain.Message{}, chain.Malformed
	case !ok:
		return chain.Message{}, chain.UnknownAccount
	}
	return chain.Message{Kind: kind, Allowance: abi.BasicAllowance, From: from, To: to, Amount: amount}, chain.OK
}

// admit puts a message in the inbox, if it fits and its sender can pay.
func (d *Draft) admit(m chain.Message, escrowed, fee uint64) chain.Reason {
	if !d.fits(m) {
		return chain.Busy
	}
	if reason := d.charge(m.From, escrowed, fee); reason != chain.OK {
		return reason
	}
	l, open := d.l, d.l.open()
	l.totals.Escrow += escrowed
	l.inbox.tree.Append(m.Chunk())
	l.inbox.steps += uint64(m.Allowance)
	d.steps += uint64(m.Allowance)
	open.Messages++
	if m.Kind == abi.Withdraw {
		open.Withdrawals++
	}
	d.outcome.Messages = append(d.outcome.Messages, m)
	return chain.OK
}

// fits keeps the guest from running out of steps, and other traffic from
// using up the steps that withdrawals will need later in the epoch.
func (d *Draft) fits(m chain.Message) bool {
	l, c, open := d.l, d.l.constants, d.l.open()
	reservedBlocks := max(open.DueAt(c), d.height) - d.height
	if m.Kind != abi.Withdraw {
		reservedBlocks++
	}
	allowance := uint64(m.Allowance)
	return uint64(open.Messages) < c.EpochMessages() &&
		d.steps+allowance <= c.BlockSteps &&
		l.inbox.steps+allowance+reservedBlocks*c.BlockReserve() <= c.EpochSteps()
}
