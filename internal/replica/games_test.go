package replica

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestATallyFollowsTheTrueEndsThroughThePendingEpochs(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newDefaultStream(t)
		s.connect(1)
		s.run(16)
		var ends []chain.StateRoot
		for _, end := range s.ends {
			ends = append(ends, end.Root())
		}
		ledger := s.dial(s.leader)
		answer, err := ledger.Tally(s.ctx, ends[0], ends[1:]...)
		must(t, err)
		if len(answer.Later) < 2 {
			t.Fatalf("with %d epochs closed, the answer is %v", len(ends), answer)
		}
		for i, g := range answer.Later {
			if g.Epoch != uint64(i+2) || i < 2 && !g.Tally.Claimed || g.Tally.Rivals != 0 {
				t.Errorf("later game %d is %v", i, g)
			}
		}

		wrong := slices.Clone(ends[1:])
		wrong[0][0]++
		answer, err = ledger.Tally(s.ctx, ends[0], wrong...)
		must(t, err)
		if len(answer.Later) != 1 || answer.Later[0].Tally.Claimed || answer.Later[0].Tally.Rivals != 1 {
			t.Errorf("to one who expects another end of epoch 2, the later games are %v", answer.Later)
		}
	})
}

func TestAForecastNamesTheSeatThatHoldsOutAndIsRightWithOrWithoutIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t)
		s.connect(streamSeats)
		ledger := s.dial(s.followers[0])
		foretell := func(awaited ...string) {
			t.Helper()
			status, err := ledger.Status(s.ctx)
			must(t, err)
			f, paid := status.Forecast, uint64(0)
			for _, b := range s.run(30) {
				if paid == 0 && b.Outcome.Progress.Paid >= status.OpenEpoch {
					paid = b.Height
				}
			}
			if !slices.Equal(f.Awaited, awaited) || f.Delayed || max(paid, f.Expected)-min(paid, f.Expected) > 2 ||
				f.Latest != status.Height+1+s.genesis.Constants.Bounds().RequestBound {
				t.Errorf("after block %d the forecast was %v, and block %d paid", status.Height, f, paid)
			}
		}
		s.run(10)
		foretell()
		s.endorses = func(seat int) bool { return seat != 2 }
		s.run(12)
		foretell(account(2).String())
		foretell(account(2).String())
	})
}
