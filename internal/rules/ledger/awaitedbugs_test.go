package ledger_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// These show what the leader's policy of awaited seats cannot mend, since it lies in the rules of edition 5.

// Absence goes by the bucket. The seat is awaited, and no epoch is confirmed without its vote.
func TestASeatThatVotesOnEveryEpochInTimeNeverLapses(t *testing.T) {
	for _, c := range []struct{ lag, lost uint64 }{{30, 210}, {45, 0}, {40, 90}} {
		t.Run(fmt.Sprintf("lag %d, lost %d in each 600", c.lag, c.lost), func(t *testing.T) {
			t.Parallel()
			fail := t.Errorf
			if c.lag > 30 {
				fail = known.Bug(t, 5004).Errorf
			}
			s := calm(t, func(k *chain.Constants) { k.LapseTicks = 1500 })
			s.lag, s.away = c.lag, func(h uint64) bool { return h >= 100 && (h-100)%600 < c.lost }
			for s.Height() < 4500 && s.Seated(honest) {
				if s.block(); s.robbed || s.games > 0 {
					t.Fatal("a seated seat is passed over")
				}
			}
			if !s.Seated(honest) {
				fail("it lapses in block %d", s.Height())
			}
		})
	}
}

// A validator that replays gives a vote in each 30 blocks, so a loss of both budgets can begin 29 blocks after its last.
func TestAReturningSeatIsNotDroppedBecauseItsEpochIsPruned(t *testing.T) {
	bug := known.Bug(t, 5007)
	if droppedAfterReturn(t, 59) {
		t.Error("a seat that is 59 ticks behind is dropped")
	}
	if droppedAfterReturn(t, 65) {
		bug.Errorf("a seat that is 65 ticks behind is dropped")
	}
}

// droppedAfterReturn reports whether a seat that returns with a lag, and then loses both budgets, stops being awaited before its next vote.
func droppedAfterReturn(t *testing.T, lag uint64) bool {
	s := calm(t, nil)
	others := func() (entries []chain.Entry) {
		if g := s.Game(); g != nil && len(g.Claims()) == 0 {
			entries = append(entries, s.entry(liarKey(liarSeat), trueSide.claimIn(g.Epoch())))
		}
		if s.OpenEpoch() > 1 {
			entries = append(entries, s.votes(anyStory('t'), liarSeat, liarSeat+1, liarSeat+2))
		}
		return entries
	}
	for s.RecordedEpoch() == 0 {
		s.plain(others()...)
	}
	voted, _ := s.Epoch(s.RecordedEpoch() - 2)
	for s.Height()+1 < voted.ClosedAt+lag {
		s.plain(others()...)
	}
	s.plain(append(others(), s.tally(s.ballot(voted.Number, anyStory('t')), honestSeat))...)
	if !s.Awaited()(s.voter(honest)) {
		t.Fatal("its vote has not brought it back")
	}
	for range 29 + s.budget {
		s.plain(others()...)
	}
	return !s.Awaited()(s.voter(honest))
}

// Nothing has closed, so the first tick finds that the seat is not late, and fills its bucket.
func TestASeatThatJoinsBeforeTheFirstEpochHasNoVetoUntilItVotes(t *testing.T) {
	bug := known.Bug(t, 5006)
	s := calm(t, func(k *chain.Constants) { k.Seats++ })
	d := s.Draft(0)
	if reason := d.Try(s.entry(alice, chain.Stake{Amount: bond})); reason != chain.OK {
		t.Fatal(reason)
	}
	if err := s.Apply(d.BuildAndUndo()); err != nil {
		t.Fatal(err)
	}
	if s.Awaited()(s.voter(alice)) {
		bug.Errorf("it is awaited, with %d tokens", s.tokens(alice))
	}
}
