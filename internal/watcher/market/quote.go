package market

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Fees are what a provider keeps of a withdrawal: a flat part, and a share of the amount.
type Fees struct {
	Flat uint64 // in the asset's units
	// Bps is the share, in ten-thousandths, while it has all its capital, and DryBps is the
	// share for its last cent. Both are less than the whole, and DryBps is no less than Bps.
	Bps, DryBps uint64
}

// WholeBps is a whole amount, in ten-thousandths.
const WholeBps = 10_000

// DefaultFees are those of a provider whose settings name none.
var DefaultFees = Fees{Flat: 5, Bps: 10, DryBps: 100}

// Of is the fee for a withdrawal, once a share of the capital from 0 to 1 has been paid out.
// It rises with the square of that share. So it hardly moves in ordinary times, and yet
// whoever passes one purse through the provider again and again pays dearly to drain it.
func (f Fees) Of(amount uint64, paidOut float64) uint64 {
	bps := f.Bps + uint64(float64(f.DryBps-f.Bps)*paidOut*paidOut)
	high, low := bits.Mul64(amount, bps)
	share, rest := bits.Div64(high, low, WholeBps)
	share += min(rest, 1)
	return share + min(f.Flat, math.MaxUint64-share)
}

// Policy is what the operator has set, and what follows from the chain's constants.
type Policy struct {
	Asset         chain.Denomination // All its sums are of this.
	Fees          Fees
	MaxWithdrawal uint64 // 0 means any
	Life          uint64 // of a quote, in blocks

	Guests    []string // The hashes of the guests that have been approved.
	Constants []string // The amended constants that have been approved, each as name=value.
}

// LeastQuoteLife is for how many blocks a quote must last to be of use.
const LeastQuoteLife = 2

// QuoteLife leaves a provider time to stop. It doubts a lie from stall_ticks on, and
// by the time that the lie can win, half of what is left of the window later, its quotes are dead.
// Near the end of a game a quote is shorter than this; it ends before a lie could win.
func QuoteLife(c chain.Constants) uint64 {
	return min(max((c.Window-c.Bounds().StallTicks)/2, LeastQuoteLife), chain.QuoteBlocks)
}

// Holding is the least that an account held in Kestrel after a block.
type Holding struct {
	Account chain.Account
	Balance uint64
	Height  uint64
	Block   chain.Hash
}

// Quote works out the terms for a withdrawal that is covered, or says why there are none.
//
// The fee is that for the floor, the least that any sale under the quote can leave. So
// it is no use to gather many quotes while the provider is rich. The floor lies below the
// balance by the amount and some slack, or the first sale in a block would void the other quotes.
// The slack allows for the two blocks that a quote is usually about, and for growing demand.
func (p Policy) Quote(f Funds, seller Holding, amount uint64) (q chain.Quote, why string) {
	capital := f.Balance + f.Exposure
	slack := max(capital/20, 3*min(f.Flow, math.MaxUint64/3))
	floor := less(less(f.Balance, amount), slack)
	fee := p.Fees.Of(amount, 1-float64(floor)/float64(max(capital, 1)))
	switch {
	case fee >= amount:
		return q, fmt.Sprintf("Its fee, %s, would leave nothing of the withdrawal.", p.Asset.Format(fee))
	case p.MaxWithdrawal > 0 && amount > p.MaxWithdrawal:
		return q, fmt.Sprintf("It buys no withdrawal of more than %s.", p.Asset.Format(p.MaxWithdrawal))
	case amount-fee > f.Balance:
		return q, fmt.Sprintf("It has run dry: it can pay out only %s until it is repaid.", p.Asset.Format(f.Balance))
	}
	return chain.Quote{
		Seller: seller.Account, Price: amount - fee, Height: seller.Height, Block: seller.Block,
		Expiry: seller.Height + p.Life, Cover: seller.Balance, Floor: floor,
	}, ""
}
