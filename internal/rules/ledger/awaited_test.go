package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// These tests show what the leader's policy of awaited seats costs users. slowseat_test.go shows what it protects.

// calm is a siege at the reference's times, with a message in every block, and liars who vote for the truth until they can steal.
func calm(t *testing.T, change func(*chain.Constants)) *siege {
	c := siegeConstants(0)
	if change != nil {
		change(&c)
	}
	s := newSiege(t, c, 1)
	s.mood, s.away = mood{send: 1, vote: 1}, func(uint64) bool { return false }
	return s
}

// plain makes a block with a message, some more entries, and every settlement that the leader would make. It returns the waits of the epochs that it confirmed.
func (s *siege) plain(entries ...chain.Entry) (waits []uint64) {
	d := s.Draft(0)
	d.Record(s.TargetEpoch())
	for _, e := range append([]chain.Entry{s.transfer()}, entries...) {
		offer(d, e)
	}
	for m, due := s.AwaitedSettlement(); due; m, due = s.AwaitedSettlement() {
		offer(d, chain.Entry{Move: m})
	}
	b := d.BuildAndUndo()
	if err := s.Apply(b); err != nil {
		s.t.Fatalf("%v", err)
	}
	for _, won := range b.Outcome.Confirmations() {
		e, _ := s.Epoch(won.Epoch)
		waits, s.robbed = append(waits, e.ConfirmedAt-e.ClosedAt), s.robbed || won.End != trueSide.claim.End
	}
	return waits
}

// prompt has three seats vote on all that is pending. The honest one claims too.
func (s *siege) prompt() (entries []chain.Entry) {
	for id := s.oldestGame(); id != 0; id = s.trueChild(id) {
		if g, _ := s.GameByID(id); len(g.Claims()) == 0 {
			entries = append(entries, s.entry(honest, trueSide.claimIn(id)))
		}
	}
	for _, seat := range []chain.Account{honestSeat, liarSeat, liarSeat + 1} {
		if s.OpenEpoch() > 1 {
			entries = append(entries, s.votes(anyStory('t'), seat))
		}
	}
	return entries
}

// waitsBeside plays 3,000 blocks with three prompt seats, and a fourth that sends what a function returns. It returns how long each epoch waited.
func waitsBeside(t *testing.T, fourth func(*siege) []chain.Entry) (waits []uint64) {
	s := calm(t, nil)
	for s.Height() < 3000 {
		waits = append(waits, s.plain(append(s.prompt(), fourth(s)...)...)...)
	}
	return waits
}

// lagging votes truly on each epoch, so many blocks after its close.
func lagging(lag uint64) func(*siege) []chain.Entry {
	next := uint64(1)
	return func(s *siege) []chain.Entry {
		var done uint64
		for e, kept := s.Epoch(next); !kept || e.ClosedAt > 0 && s.Height()+1 >= e.ClosedAt+lag; e, kept = s.Epoch(next) {
			if next++; kept {
				done = e.Number
			}
		}
		if done == 0 {
			return nil
		}
		first := min(done, s.ConfirmedEpoch()+1)
		return []chain.Entry{s.tally(s.ballot(first, slices.Repeat([]story{anyStory('t')}, int(done+1-first))...), liarSeat+2)}
	}
}

// The vote that has just missed its game must not bring the seat back, though the epoch after that closed a period later.
func TestABrokenSeatCostsOneWindowOnce(t *testing.T) {
	for name, fourth := range map[string]func(*siege) []chain.Entry{
		"dead": func(*siege) []chain.Entry { return nil },
		"wrong": func(s *siege) []chain.Entry {
			if s.OpenEpoch() == 1 {
				return nil
			}
			return []chain.Entry{s.votes(anyStory('x'), liarSeat+2)}
		},
		"305 ticks behind": lagging(305),
		"325 ticks behind": lagging(325),
		"350 ticks behind": lagging(350),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waits := waitsBeside(t, fourth)
			if later := waits[11:]; waits[0] < 300 || waits[0] > 302 || slices.Max(waits[1:]) >= 300 || slices.Max(later) > 1 {
				t.Errorf("the first epochs waited for %v blocks, and the later ones for up to %d", waits[:11], slices.Max(later))
			}
		})
	}
}

func TestUsersWaitForASlowSeatAndForNoLonger(t *testing.T) {
	for _, lag := range []uint64{1, 52, 299} {
		t.Run(fmt.Sprint("lag ", lag), func(t *testing.T) {
			t.Parallel()
			if waits := waitsBeside(t, lagging(lag)); slices.Min(waits) != lag || slices.Max(waits) != lag {
				t.Errorf("epochs waited for %d to %d blocks", slices.Min(waits), slices.Max(waits))
			}
		})
	}
}

// This is the price of the policy. The ledger cannot tell this seat from one that is always just back from an outage.
func TestASeatThatOnlyEchoesTheLedgerHoldsEachEpochForAWindowAndNoLonger(t *testing.T) {
	waits := waitsBeside(t, func(s *siege) []chain.Entry {
		e, _ := s.Epoch(s.ConfirmedEpoch())
		return []chain.Entry{s.tally(chain.Vote{First: e.Number, Start: e.Start, Epochs: []chain.VotedEpoch{{End: e.End}}}, liarSeat+2)}
	})
	if slices.Max(waits) > 302 || len(waits) < 80 {
		t.Errorf("%d epochs waited for up to %d blocks", len(waits), slices.Max(waits))
	}
}

// A fresh start sets voted to 0, but the seat repeats its vote on the newest confirmed end.
func TestAFreshStartLeavesASlowSeatAwaited(t *testing.T) {
	for _, lag := range []uint64{60, 299} {
		for _, amends := range []bool{false, true} {
			t.Run(fmt.Sprintf("lag %d, amends %v", lag, amends), func(t *testing.T) {
				t.Parallel()
				s := calm(t, nil)
				s.lag = 1
				for s.Height() < 760 { // The first epoch is pruned.
					s.block()
				}
				if amends {
					s.amendment = func(k *chain.Constants) { k.VoteTicks-- }
					for s.Played().VoteTicks == 30 {
						s.block()
					}
				}
				from := s.Height()
				for s.lag = lag; s.Height() < from+400 && !s.robbed; {
					s.block()
				}
				if s.robbed {
					t.Errorf("it is robbed after %d blocks", s.Height()-from)
				}
			})
		}
	}
}

// The seat has the longest lag that the games allow, and an amendment starts the buckets afresh.
func TestNoSiegeOutvotesASlowSeatAcrossAFreshStart(t *testing.T) {
	seeds := uint64(5)
	if needs.Long() {
		seeds = 48
	}
	for seed := uint64(1); seed < seeds; seed++ {
		if seed%8 == 0 {
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := siegeConstants(seed)
			s := newSiege(t, c, seed)
			s.both = seed%2 == 0
			s.lag, s.amendment = longestLag(c, s.both), func(k *chain.Constants) { k.Window++; k.DormantTicks++ }
			if s.play(12); s.robbed {
				t.Error("a lie is confirmed")
			}
			t.Logf("amended %v", s.Played().Window > c.Window)
		})
	}
}
