// Package market is what a provider decides: its prices, the terms under which it buys, and the book of its money.
// It is pure. Package watcher supplies what is known of the chain, and signs and serves the quotes (docs/protocol.md, "A fast exit").
package market

import "github.com/kestrel-bridge/kestrel/chain"

// Book is a provider's money. It is pure. It holds no quotes: the ledger keeps each
// within its cover and its floor, however many there are.
type Book struct {
	Account chain.Account
	// Funds counts the sales since FundsAt too, so that a quote need not wait for the next answer.
	// It counts no repayment since, so it is a cautious figure for prices, and may never have been the account's.
	Funds
	// Stated has the balance and the exposure that a replica gave after the block FundsAt, which is 0 until one has.
	Stated  Funds
	FundsAt uint64

	owed map[withdrawal]chain.Sale // what it has bought in the blocks followed, until the escrow has settled it
	Totals
}

type withdrawal struct {
	epoch  uint64
	number uint32
}

// Funds is what a price depends on, in the book's asset.
type Funds struct {
	Balance  uint64 // on the ledger
	Exposure uint64 // the prices that it has paid, and the escrow has yet to repay
	Flow     uint64 // what it paid in its busiest block of late
}

// Totals count what happened to the provider in the blocks that its book has followed.
// The first field is a number, and the others are money.
type Totals struct{ Bought, Earned, Lost uint64 }

// NewBook returns the empty book of a provider with an account.
func NewBook(me chain.Account) *Book { return &Book{Account: me, owed: map[withdrawal]chain.Sale{}} }

// State takes a replica's word on the account after a block.
func (b *Book) State(height, balance, exposure uint64) {
	b.Balance, b.Exposure, b.FundsAt = balance, exposure, height
	b.Stated = b.Funds
}

// Follow takes the next block's outcome.
func (b *Book) Follow(height uint64, out *chain.Outcome) {
	var paid uint64
	for _, s := range out.Sales {
		if s.Buyer == b.Account {
			b.owed[withdrawal{s.Epoch, s.Number}] = s
			b.Bought++
			paid += s.Price
		}
	}
	b.Flow = max(paid, b.Flow/4*3)
	if height > b.FundsAt {
		b.Balance, b.Exposure = less(b.Balance, paid), b.Exposure+paid
	}
	for _, p := range out.Payouts {
		if p.Status != chain.Owed {
			b.settle(withdrawal{p.Epoch, p.Number}, p.Paid() && p.Payee == b.Account, p.Amount)
		}
	}
	for _, d := range out.Debts.Paid {
		b.settle(withdrawal{d.Epoch, d.Number}, d.Payee == b.Account, d.Amount)
	}
	for _, d := range out.Debts.WrittenOff {
		b.settle(withdrawal{d.Epoch, d.Number}, false, 0)
	}
}

// settle counts the end of a withdrawal, if the provider has bought it.
func (b *Book) settle(id withdrawal, repaid bool, amount uint64) {
	s, ours := b.owed[id]
	delete(b.owed, id)
	switch {
	case !ours:
	case repaid && amount == s.Amount:
		b.Earned += s.Amount - s.Price
	default:
		b.Lost += s.Price
	}
}

func less(a, b uint64) uint64 { return a - min(a, b) }
