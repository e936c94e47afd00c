package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// joined returns a busy chain, on which bob has just staked fresh money.
func joined(t *testing.T) *world {
	w := pending(t, voting(), 1)
	for range 2 * grace {
		w.step(true, honestSeat, liarSeat)
	}
	w.last(chain.OK, w.entry(bob, chain.Stake{Amount: bond}))
	w.last(chain.OK, w.entry(bob, chain.Rekey{Key: playing(w.voter(bob).Account)}))
	return w
}

func TestNobodyWaitsForANewcomerThatHasYetToCatchUp(t *testing.T) { // bug 3201
	w := joined(t)
	old := w.tally(w.ballot(1, anyStory('t')), w.voter(bob).Account)
	w.last(chain.OK, old)
	for range 3 * w.Constants().Window {
		closed := w.OpenEpoch() - 1
		if w.step(true, honestSeat, liarSeat); w.ConfirmedEpoch() != closed {
			t.Fatalf("epoch %d waits", closed)
		}
	}
}

// A newcomer that is always slower than the short grace would never gain a token by its refills.
func TestANewcomerWithinTheGraceIsFilledOnceAndHasAVetoOnEpochsThatHaveClosed(t *testing.T) {
	w, truth, lie := joined(t), anyStory('t'), anyStory('x')
	for range grace {
		w.step(true, honestSeat, liarSeat)
	}
	w.last(chain.OK, w.tally(w.ballot(w.OpenEpoch()-3, truth), w.voter(bob).Account))
	w.wantTokens(bob, 21)
	w.last(chain.Early, w.votes(lie, honestSeat, liarSeat), settles(w.ConfirmedEpoch()+1, lie))

	for w.tokens(bob) > 0 {
		w.try()
	}
	w.last(chain.OK, w.votes(truth, w.voter(bob).Account))
	w.wantTokens(bob, 0)
}

// The newcomer is told that it is safe, and so a game that began before it had caught up must leave it alone.
func TestAGameLeavesAloneANewcomerThatCaughtUpAfterItsClose(t *testing.T) {
	w, truth := pending(t, voting(), 1), anyStory('t')
	w.step(true, honestSeat, liarSeat)
	w.last(chain.OK, w.entry(bob, chain.Stake{Amount: bond}))
	w.wantTokens(bob, 0) // Nothing is overdue yet, but it has never voted.
	seat := w.voter(bob).Account
	w.last(chain.OK, w.entry(bob, chain.Rekey{Key: playing(seat)}), w.tally(w.ballot(1, truth), seat))
	w.wantTokens(bob, 21)
	w.refute(truth, anyStory('x'))
	for w.ConfirmedEpoch() < 2 {
		w.try()
	}
	w.wantTokens(bob, 21)
	w.wantTokens(liar, 0)
}
