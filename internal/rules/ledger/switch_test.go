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

// Bug 1102. A validator that has lost its disk may be downloading that state, for a game of the old terms.
func TestAShorterWindowDoesNotTakeAStateFromTheOldGames(t *testing.T) {
	c := pipelined()
	w := newWorld(t, c)
	w.enact(func(t *chain.Terms) { t.Constants.Window = 12 })
	w.win()
	w.until(func(*chain.Outcome) bool { return w.RecordedEpoch() == 1 })
	recorded := w.Height()
	w.until(func(*chain.Outcome) bool { return w.OldestKept() == 1 })
	if kept := w.Height() - recorded; kept != c.Window {
		t.Fatalf("the state before the record was kept for %d ticks, and not %d", kept, c.Window)
	}
}

// Bug 1366. An older state is kept for validators that have games or pages left. Once the old terms' epochs are paid, none has.
func TestTheFirstEpochOfNewTermsWaitsForPaymentsAndNotForKeptStates(t *testing.T) {
	w := newWorld(t, batched())
	for range 6 {
		w.pass()
	}
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Constants.MoveFee++ }), authority))
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	page := w.owe(1)
	w.expect(chain.OK, alice, chain.Withdraw{To: bob, Amount: 1})
	if w.expect(chain.OK, alice, page); w.Amended().InForce.Since != 8 || w.OldestKept() != 0 || w.RecordedEpoch() != 3 || !w.RecordDue() {
		t.Fatalf("as the last epoch is paid, %d is recorded, and states are kept from %d", w.RecordedEpoch(), w.OldestKept())
	}
	paid := w.Height()
	if waited := w.until(closed).Height - paid; waited != 2 {
		t.Fatalf("two records took %d blocks", waited)
	}
}

// Bug 1105. These constants are valid only because they understate what a move can take.
func TestTheRulesRefuseAWindowThatNoLongerAllowsForSlowMoves(t *testing.T) {
	c := chain.Reference()
	c.Bond = bond
	w := newWorld(t, c)
	for window, want := range map[uint64]chain.Reason{217: chain.BadTerms, 222: chain.BadTerms, 223: chain.OK} {
		terms := w.proposal(func(t *chain.Terms) { t.Constants.TicksPerMove, t.Constants.Window = 1, window })
		if err := terms.Constants.Validate(); err != nil {
			t.Fatal(err)
		}
		w.expect(want, stranger, w.amendment(terms, authority))
	}
}
