package provider

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Fees are what a provider keeps of a withdrawal: a flat part, and a share of the amount.
type Fees struct {
	Flat uint64 // in cents
	// Bps is the share, in ten-thousandths, while it has all its capital, and DryBps is the
	// share for its last cent. Both are less than the whole, and DryBps is no less than Bps.
	Bps, DryBps uint64
}

const wholeBps = 10_000

// DefaultFees are those of a provider whose settings name none.
var DefaultFees = Fees{Flat: 5, Bps: 10, DryBps: 100}

// Of is the fee for a withdrawal, once a share of the capital from 0 to 1 has been paid out.
// It rises with the square of that share. So it hardly moves in ordinary times, and yet
// whoever passes one purse through the provider again and again pays dearly to drain it.
func (f Fees) Of(amount uint64, paidOut float64) uint64 {
	bps := f.Bps + uint64(float64(f.DryBps-f.Bps)*paidOut*paidOut)
	high, low := bits.Mul64(amount, bps)
	share, rest := bits.Div64(high, low, wholeBps)
	share += min(rest, 1)
	return share + min(f.Flat, math.MaxUint64-share)
}

// policy is what the operator has set, and what follows from the chain's constants.
type policy struct {
	fees          Fees
	maxWithdrawal uint64 // 0 means any
	life          uint64 // of a quote, in blocks
}

// leastQuoteLife is for how many blocks a quote must last to be of use.
const leastQuoteLife = 2

// quoteLife leaves a provider time to stop. It doubts a lie from stall_ticks on, and
// by the time that the lie can win, half of what is left of the window later, its quotes are dead.
// Near the end of a game a quote is shorter than this; see lastSafeBlock.
func quoteLife(c chain.Constants) uint64 {
	return min(max((c.Window-c.Bounds().StallTicks)/2, leastQuoteLife), chain.QuoteBlocks)
}

// holding is the least that an account held in Kestrel after a block.
type holding struct {
	account chain.Account
	balance uint64
	height  uint64
	block   chain.Hash
}

// quote works out the terms for a withdrawal that is covered, or says why there are none.
//
// The fee is that for the floor, the least that any sale under the quote can leave. So
// it is no use to gather many quotes while the provider is rich. The floor lies below the
// balance by the amount and some slack, or the first sale in a block would void the other quotes.
// The slack allows for the two blocks that a quote is usually about, and for growing demand.
func (p policy) quote(f funds, seller holding, amount uint64) (q chain.Quote, why string) {
	capital := f.balance + f.exposure
	slack := max(capital/20, 3*min(f.flow, math.MaxUint64/3))
	floor := less(less(f.balance, amount), slack)
	fee := p.fees.Of(amount, 1-float64(floor)/float64(max(capital, 1)))
	switch {
	case fee >= amount:
		return q, fmt.Sprintf("Its fee, %s, would leave nothing of the withdrawal.", phrase.Dollars(fee))
	case p.maxWithdrawal > 0 && amount > p.maxWithdrawal:
		return q, fmt.Sprintf("It buys no withdrawal of more than %s.", phrase.Dollars(p.maxWithdrawal))
	case amount-fee > f.balance:
		return q, fmt.Sprintf("It has run dry: it can pay out only %s until it is repaid.", phrase.Dollars(f.balance))
	}
	return chain.Quote{
		Seller: seller.account, Price: amount - fee, Height: seller.height, Block: seller.block,
		Expiry: seller.height + p.life, Cover: seller.balance, Floor: floor,
	}, ""
}
