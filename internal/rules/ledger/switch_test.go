package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 1101. The bound on a game's moves, and so the promised wait, go by the seats of its own terms.
func TestAnOpenGameGetsNoMoreSeatsThanItsTermsAllow(t *testing.T) {
	for _, c := range []chain.Constants{small(), pipelined()} {
		w := newWorld(t, c)
		w.enact(func(t *chain.Terms) { t.Constants.Seats, t.Constants.ClaimQuota = 4096, 1 })
		w.expect(chain.OK, alice, chain.Stake{Amount: bond})
		w.expect(chain.SeatsFull, bob, chain.Stake{Amount: bond})
		w.win()
		w.expect(chain.OK, bob, chain.Stake{Amount: bond})
	}
}
