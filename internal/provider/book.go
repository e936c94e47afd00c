package provider

import "github.com/kestrel-bridge/kestrel/chain"

// book is a provider's money. It is pure. It holds no quotes: the ledger keeps each
// within its cover and its floor, however many there are.
type book struct {
	me chain.Account
	funds
	// fundsAt is the block after which a replica gave the balance and the exposure, or 0.
	// The sales since then are counted too, so that a quote need not wait for the next answer.
	fundsAt uint64

	owed map[withdrawal]chain.Sale // what it has bought in the blocks followed, until the escrow has settled it
	totals
}

type withdrawal struct {
	epoch  uint64
	number uint32
}

// funds is what a price depends on, in cents.
type funds struct {
	balance  uint64 // on the ledger
	exposure uint64 // the prices that it has paid, and the escrow has yet to repay
	flow     uint64 // what it paid in its busiest block of late
}

// totals count what happened to the provider in the blocks that its book has followed.
// The first field is a number, and the others are cents.
type totals struct{ bought, earned, lost uint64 }

func newBook(me chain.Account) *book { return &book{me: me, owed: map[withdrawal]chain.Sale{}} }

// follow takes the next block's outcome.
func (b *book) follow(height uint64, out *chain.Outcome) {
	var paid uint64
	for _, s := range out.Sales {
		if s.Buyer == b.me {
			b.owed[withdrawal{s.Epoch, s.Number}] = s
			b.bought++
			paid += s.Price
		}
	}
	b.flow = max(paid, b.flow/4*3)
	if height > b.fundsAt {
		b.balance, b.exposure = less(b.balance, paid), b.exposure+paid
	}
	for _, p := range out.Payouts {
		if p.Status != chain.Owed {
			b.settle(withdrawal{p.Epoch, p.Number}, p.Paid() && p.Payee == b.me, p.Amount)
		}
	}
	for _, d := range out.Debts.Paid {
		b.settle(withdrawal{d.Epoch, d.Number}, d.Payee == b.me, d.Amount)
	}
	for _, d := range out.Debts.WrittenOff {
		b.settle(withdrawal{d.Epoch, d.Number}, false, 0)
	}
}

// settle counts the end of a withdrawal, if the provider has bought it.
func (b *book) settle(id withdrawal, repaid bool, amount uint64) {
	s, ours := b.owed[id]
	delete(b.owed, id)
	switch {
	case !ours:
	case repaid && amount == s.Amount:
		b.earned += s.Amount - s.Price
	default:
		b.lost += s.Price
	}
}

func less(a, b uint64) uint64 { return a - min(a, b) }
