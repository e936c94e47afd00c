package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// proofs/votes takes two things on trust, which these tests hold the ledger to. See journal/second-reading-of-fault-tests.md.

// leastWindow has the shortest window that Validate allows for its budgets.
func leastWindow() chain.Constants {
	c := voting()
	c.CensorshipBudget, c.AbsenceBudget, c.RecordEpochs = 4, 6, 50
	for c.Window = 1; ; c.Window++ {
		if c.DormantTicks = c.Window; c.Validate() == nil {
			return c
		}
	}
}

// A lone lie can cost the honest seat a few more ticks than it loses. Liars could repeat that if a dispute could end at once.
func TestALieThatIsRefutedAtOnceStillRefillsTheBucketUntilItsWindowEnds(t *testing.T) {
	c, truth, lie := leastWindow(), anyStory('t'), anyStory('x')
	b := c.WaitBucket()
	for stood := range b.Cover + 1 {
		w := pending(t, c, 1)
		w.last(chain.OK, w.entry(liar, lie.claim(1)))
		for range stood {
			w.step(true, liarSeat)
		}
		spent := w.voter(honest).Spent

		w.noTicks = true
		w.last(chain.OK, w.entry(honest, truth.claim(1)))
		ours, leaf := truth.path(w)
		theirs, _ := lie.path(w)
		for i := range ours {
			w.last(chain.OK, w.entry(honest, ours[i]), w.entry(liar, theirs[i]))
		}
		w.expect(chain.OK, honest, chain.Prove{Node: leaf, Witness: truth.end[:]})
		w.noTicks = false

		var lasted uint64
		for ; w.ConfirmedEpoch() == 0; lasted++ {
			if lasted+1 < c.Window-stood {
				w.step(true) // The honest seat is too busy to vote until the last block.
			} else {
				w.step(true, honestSeat)
			}
		}
		if lasted != c.Window-stood || lasted < 2*b.Grace {
			t.Errorf("after a lie had stood for %d ticks, the dispute lasted %d", stood, lasted)
		}
		if now := w.voter(honest).Spent; now != spent-min(spent, lasted*b.Refill) {
			t.Errorf("after a lie had stood for %d ticks, the dispute took the seat from %d spent to %d", stood, spent, now)
		}
	}
}

// The model counts a tick as lost from a rekey until the new key has voted on every closed epoch. No other tick may cost a token.
func TestARekeyCostsOnlyTheTicksUntilTheNewKeyHasVoted(t *testing.T) {
	const away = 3
	c, truth := leastWindow(), anyStory('t')
	for _, justBeforeAWin := range []bool{false, true} {
		w := pending(t, c, 3)
		w.last(chain.OK, w.entry(honest, truth.claim(1)), w.votes(truth, honestSeat))
		wait := uint64(grace)
		if justBeforeAWin {
			wait = c.Window - 1
		}
		for range wait {
			w.try()
		}
		before := w.tokens(honest)

		w.last(chain.OK, w.entry(honest, chain.Rekey{Key: playing(9)}))
		for range away - 1 {
			w.try()
		}
		w.wantTokens(honest, before-away)
		spent := w.voter(honest).Spent

		own := w.votes(truth, 9).Move.(chain.Tally)
		own.Signers[0].Seat = honestSeat
		w.last(chain.OK, chain.Entry{Move: own})
		if now := w.voter(honest).Spent; now != spent-c.WaitBucket().Refill || (w.ConfirmedEpoch() == 1) != justBeforeAWin {
			t.Errorf("its vote took it from %d spent to %d, with %d epochs confirmed", spent, now, w.ConfirmedEpoch())
		}
	}
}
