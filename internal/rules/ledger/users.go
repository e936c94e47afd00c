package ledger

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// A user's move is checked and priced by one function, terms, which changes
// nothing. A draft then applies it, and the pool uses the same answer to keep out
// moves that could never pay.

// terms are what a valid user move takes from its sender's ledger balance.
type terms struct {
	sender  chain.Account
	amount  uint64         // goes to a recipient, a seat or the escrow
	fee     uint64         // goes to the fees, and includes the tip
	refund  uint64         // comes out of the sender's seat first
	free    bool           // it is the sender's free withdrawal of this epoch
	message *chain.Message // for the inbox, if the move has one
}

func (l *Ledger) terms(e chain.Entry) (terms, chain.Reason) {
	sender, _ := l.accounts.find(e.Sender)
	t, reason := terms{sender: sender, fee: l.constants.MoveFee}, chain.OK
	switch m := e.Move.(type) {
	case chain.Pay:
		reason = l.checkPay(&t, m)
	case chain.Stake:
		reason = l.checkStake(&t, m.Amount)
	case chain.Unstake:
		reason = l.checkUnstake(&t, m.Amount)
	case chain.Deposit:
		t.amount, reason = m.Amount, l.checkMessage(&t, abi.Deposit, m.To, m.Amount)
	case chain.Transfer:
		reason = l.checkMessage(&t, abi.Transfer, m.To, m.Amount)
	case chain.Withdraw:
		reason = l.checkWithdrawal(&t, m, e.Tip)
	case chain.Call:
		reason = l.checkCall(&t, m)
	case chain.Buy:
		reason = l.checkBuy(m)
	}
	if reason != chain.OK {
		return t, reason
	}
	// All the money there is fits in a uint64, so a sum that does not is more than anyone has.
	fee, feeOverflow := bits.Add64(t.fee, e.Tip, 0)
	cost, costOverflow := bits.Add64(fee, t.amount, 0)
	if t.fee = fee; feeOverflow+costOverflow > 0 || cost > l.accounts.balances[sender]+t.refund {
		return t, chain.NoFunds
	}
	return t, chain.OK
}

// Quote is what a user move would cost if it were the next one to be applied.
type Quote struct {
	// Cost is the most that it takes from its sender's ledger balance.
	Cost uint64
	// Free says that it is its sender's free withdrawal of the open epoch.
	Free bool
}

// Quote checks a user move that has passed Screen, as a draft would. It leaves
// out only whether the move was applied before, and whether a block has room.
func (l *Ledger) Quote(e chain.Entry) (Quote, chain.Reason) {
	t, reason := l.terms(e)
	if reason != chain.OK {
		return Quote{}, reason
	}
	cost := max(t.amount+t.fee, t.refund) - t.refund
	if buy, ok := e.Move.(chain.Buy); ok {
		cost += l.priceOf(buy, l.accounts.balances[t.sender]-cost)
	}
	return Quote{Cost: cost, Free: t.free}, chain.OK
}

func (d *Draft) tryUserMove(e chain.Entry) chain.Reason {
	l := d.l
	id := e.ID(l.id)
	if l.AppliedAt(id) != 0 {
		return chain.Duplicate
	}
	t, reason := l.terms(e)
	if reason != chain.OK {
		return reason
	}
	if d.Full() || t.message != nil && !d.fits(*t.message) || e.Move.Kind() == chain.KindBuy && d.buys == chain.MaxBlockBuys {
		return chain.Busy
	}
	d.setBalance(t.sender, l.accounts.balances[t.sender]+t.refund-t.amount-t.fee)
	l.totals.Fees += t.fee
	d.applyUserMove(t, e.Move)
	l.applied.add(id, d.height, e.Expiry)
	d.onUndo(func() { l.applied.removeLast(e.Expiry) })
	return chain.OK
}

// applyUserMove does all that a move does, once its sender has been charged.
func (d *Draft) applyUserMove(t terms, move chain.Move) {
	switch m := move.(type) {
	case chain.Pay:
		d.pay(m)
	case chain.Stake, chain.Unstake:
		d.restake(t)
	case chain.Deposit:
		d.l.totals.Escrow += m.Amount
	case chain.Withdraw:
		d.withdraw(t, m)
	case chain.Buy:
		d.buys++
		d.buy(t.sender, m)
	}
	if t.message != nil {
		d.admit(*t.message)
	}
}
