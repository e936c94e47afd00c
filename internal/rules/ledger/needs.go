package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// A move's kind does not tell what it needs of a block: a payment that opens a purse needs a place in the inbox, and a withdrawal
// that does so may not use the reserve. So the ledger states a move's needs, and which of them a block lacks.

// Resource is something that a block can run out of.
type Resource uint8

// The resources.
const (
	NoResource Resource = iota
	Slots
	Bytes
	Sales            // chain.MaxBlockSales
	Deposits         // chain.MaxEpochDeposits
	WithdrawalPlaces // in the inbox and under the guard, with the reserve for withdrawals
	CommonPlaces     // the same, without that reserve
	Steps            // for calls

	ResourceCount
)

// Needs are what a user's move takes of a block, besides its slots and its bytes.
type Needs struct {
	Places  uint32 // in the inbox, without a Block message, which depends on the moves before it
	Reserve bool   // Those may be WithdrawalPlaces.
	Fuel    bool   // It waits for Steps to be released.
	Sale    bool
	Deposit bool
}

// KindOfPlaces is the resource from which the Places come.
func (n Needs) KindOfPlaces() Resource {
	if n.Reserve {
		return WithdrawalPlaces
	}
	return CommonPlaces
}

func (t *terms) needs() Needs {
	n := Needs{Places: uint32(len(t.before)) + uint32(min(t.opens.purse, 1)), Sale: t.sale != sale{}}
	if m := t.message; m != nil {
		n.Places++
		n.Reserve, n.Fuel, n.Deposit = m.Type() == abi.Withdraw && t.opens.purse == 0, m.Fuelled(), m.Type() == abi.Deposit
	}
	return n
}

// lackOf is what the rules find that a block lacks for a valid move, or NoResource.
func lackOf(v view, used usage, t *terms, move chain.Move) Resource {
	switch {
	case used.moves+uint64(len(t.before)) >= v.Constants().BlockMoves:
		return Slots
	case chain.Quoted(move) && used.sales == chain.MaxBlockSales:
		return Sales
	}
	return lackInInbox(v, used, t)
}

// Lacks says what the block has too little of for a user's move, or else NoResource. No rule reads it.
func (d *Draft) Lacks(e *Prepared) Resource {
	d.view = moveView{d.l, e}
	t, reason := termsOf(&d.view, e.Entry)
	if reason != chain.OK {
		return NoResource
	}
	switch lack := lackOf(&d.view, d.used, &t, e.Move); {
	case t.needs().Deposit && d.l.DepositsFull():
		return Deposits
	case lack == NoResource && e.Size() > d.BytesLeft():
		return Bytes
	default:
		return lack
	}
}

// DepositsFull reports whether the open epoch has all the deposits that the recovery budget allows.
// The rules would still take one that opens a purse, so a leader must ask. No rule reads it.
func (l *Ledger) DepositsFull() bool {
	return l.open().Deposits >= chain.MaxEpochDeposits && l.constants.Rolling()
}
