package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// slowEpoch closes an epoch, in whose next block come some entries. Only so many blocks later does the last elector vote.
func (w *world) slowEpoch(lag uint64, elector chain.Account, first func(game uint64) []chain.Entry) (settled bool) {
	truth := anyStory('t')
	w.closeWith(chain.Transfer{To: bob, Amount: 1})
	w.try(first(w.Game().Epoch())...)
	for range lag {
		w.try()
	}
	b, _ := w.try(w.votes(truth, elector), settles(w.ConfirmedEpoch()+1, truth))
	return b.Outcome.Confirmed != nil
}

func TestWrongEndsRefillNoEmptyBucketThoughAnotherSeatIsSlow(t *testing.T) { // bug 3340
	c := leastWindow()
	c.TicksPerMove, c.PipelineTicks, c.VoteTicks, c.Window, c.DormantTicks = 3, 12, 6, 40, 40
	w := drained(t, c, honestSeat)
	for range 5 {
		if !w.slowEpoch(3, honestSeat, func(game uint64) []chain.Entry {
			return []chain.Entry{w.entry(honest, anyStory('t').claim(game)), w.votes(anyStory('x'), liarSeat)}
		}) {
			t.Fatalf("epoch %d waits for a seat with %d tokens", w.ConfirmedEpoch()+1, w.tokens(liar))
		}
	}
}

// If only confirmed ends refilled an empty bucket, liars could keep an honest seat out for good, just by being slow.
func TestAnEmptySeatGetsItsVetoBackThoughTheOthersHoldEveryEpoch(t *testing.T) {
	for _, claims := range []bool{false, true} {
		w := drained(t, leastWindow(), liarSeat)
		w.closeWith(chain.Transfer{To: bob, Amount: 1})
		for range grace {
			w.try()
		}
		if claims {
			w.last(chain.OK, w.entry(liar, anyStory('t').claim(w.Game().Epoch())))
		}
		w.last(chain.OK, w.votes(anyStory('t'), honestSeat))
		for range grace {
			w.try()
		}
		if w.tokens(honest) == 0 {
			t.Errorf("with a claim %v, it has no veto", claims)
		}
	}
}
