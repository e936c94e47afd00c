package check

import "github.com/kestrel-bridge/kestrel/chain"

// blocksSeen lists the blocks whose fee a move's signer, or a provider that quoted it, went by.
func blocksSeen(e chain.Entry) (heights []uint64) {
	if e.Conditions.SeenHash != (chain.Hash{}) {
		heights = append(heights, e.Conditions.SeenHeight)
	}
	w, _ := e.Move.(chain.Withdraw)
	for _, q := range w.Quotes {
		heights = append(heights, q.Height)
	}
	return heights
}

// checkFeeRaised judges that refusal.
func (c *checker) checkFeeRaised(s *opened) {
	for _, seen := range s.saw {
		if seen >= c.height() {
			continue
		}
		for i, t := range c.terms[1:] {
			if t.Since > c.block(seen+1).Outcome.Epoch && t.Constants.MoveFee > c.terms[i].Constants.MoveFee {
				return
			}
		}
	}
	c.report(WrongRefusal, 0, "replica %s refused move %s as fee_raised at %s, but the fee rose after no block that it names", s.Replica, s.ids[0], clock(s.Answered))
}

// signedFeesEdition is the first in which a rise of the fee spares the moves that may have been signed before it.
const signedFeesEdition = 5

// feeOf is the move_fee of a move that is saved in an epoch. mayPredate says whether its expiry allows that it was signed before some terms were enacted.
func (all enactments) feeOf(epoch uint64, mayPredate func(*terms) bool) uint64 {
	fee := all.of(epoch).Constants.MoveFee
	for i, t := range all[1:] {
		if before := all[i].Constants.MoveFee; t.Since <= epoch && t.Constants.Rules >= signedFeesEdition && t.Constants.MoveFee > before && mayPredate(t) {
			fee = min(fee, before)
		}
	}
	return fee
}

// feeOfSale is the move_fee of a withdrawal with an expiry.
func (c *checker) feeOfSale(epoch, expiry uint64) uint64 {
	lifetime := c.Genesis.Constants.MoveLifetime
	earliest := min(max(expiry, lifetime+1)-lifetime, c.height())
	return c.terms.feeOf(epoch, func(t *terms) bool { return t.Since > c.block(earliest).Outcome.Epoch })
}
