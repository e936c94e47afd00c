package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// These test rule 11 of docs/votes.md, by which a game empties the buckets of the seats that were absent from it.

// The liar's seat never votes for the truth. Whenever its dispute begins, users wait for one window in all.
func TestABrokenSeatCostsOneWindowThoughADisputeRefillsIt(t *testing.T) { // bug 3200
	truth, lie := anyStory('t'), anyStory('x')
	for _, mistaken := range []bool{false, true} {
		for before := range 15 {
			w := pending(t, voting(), 1)
			closedAt := w.Height()
			w.last(chain.OK, w.votes(truth, honestSeat))
			if mistaken {
				w.last(chain.OK, w.votes(lie, liarSeat))
			}
			for range before {
				w.try()
			}
			w.refute(truth, lie)
			w.until(confirmed)
			if w.closeWith(chain.Transfer{To: bob, Amount: 1}); w.Height() < closedAt+w.Constants().Window {
				t.Fatal("the game was won within a window")
			}
			w.last(chain.OK, w.votes(truth, honestSeat), settles(2, truth))
			w.wantTokens(honest, 21)
		}
	}
}

// The honest seat has voted, but has no true vote when the game ends. It has been without one for only a block.
func TestAGameEmptiesNoBucketWhoseVotesWereLost(t *testing.T) {
	truth, lie := anyStory('t'), anyStory('x')
	for name, loss := range map[string]func(*world) chain.Entry{
		"a rekey":        func(w *world) chain.Entry { return w.entry(honest, chain.Rekey{Key: playing(9)}) },
		"a thief's vote": func(w *world) chain.Entry { return w.votes(lie, honestSeat) },
	} {
		t.Run(name, func(t *testing.T) {
			w := pending(t, voting(), 1)
			w.last(chain.OK, w.votes(truth, honestSeat))
			w.closeWith(chain.Transfer{To: bob, Amount: 1})
			w.refute(truth, lie)
			w.last(chain.OK, loss(w))
			w.until(confirmed)
			w.wantTokens(honest, 21)
			w.wantTokens(liar, 0)
		})
	}
}

func TestAGameEmptiesNoBucketDuringTheWaitAfterARestore(t *testing.T) {
	w := pending(t, voting(), 1)
	w.refute(anyStory('t'), anyStory('x'))
	w.last(chain.OK, restored(w))
	w.until(confirmed)
	w.wantTokens(honest, 21)
}
