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
