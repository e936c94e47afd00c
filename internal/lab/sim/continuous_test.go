package sim

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestContinuousChainsBreakNoRule(t *testing.T) {
	games := uint64(100)
	if needs.Long() {
		games = 3000
	}
	var all ContinuousResult
	room := uint64(math.MaxUint64)
	for game := range games {
		s := DrawContinuous(1, game, Flaws{})
		r := PlayContinuous(s)
		if len(r.Violations) > 0 {
			t.Fatalf("%+v\n%+v", r.Violations, s)
		}
		all.Claims += r.Claims
		all.Agreed, all.Batches, all.MostPending = all.Agreed+r.Agreed, all.Batches+r.Batches, max(all.MostPending, r.MostPending)
		if s.Constants.Pipelined() {
			room = min(room, s.TickBound()-r.LongestTicks)
		}
	}
	t.Logf("%+v, and the longest wait came within %d ticks of its bound", all, room)
	if all.Agreed == 0 || all.Batches == 0 || all.Claims == 0 || all.MostPending < 8 || room > 8 {
		t.Error("the attackers are too weak to show anything")
	}
}

func TestOnAContinuousChainALieWinsWithAnOverspentBudget(t *testing.T) {
	for game := range uint64(500) {
		r := PlayContinuous(DrawContinuous(1, game, Flaws{Overspend: true}))
		if slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Rule == TruthWins }) {
			return
		}
	}
	t.Fatal("no lie won")
}

func TestWithNoLiesAWithdrawalWaitsForBlocksOrForOneWindow(t *testing.T) {
	for game := range uint64(8) {
		s := DrawContinuous(2, game, Flaws{})
		c := s.Constants
		if !c.Pipelined() {
			continue
		}
		s.Budget, s.Rarity, s.NoTicks, s.Holdout = 0, 0, 0, 0
		if r := PlayContinuous(s); len(r.Violations) > 0 || r.LongestBlocks > c.CloseBlocks+1 || r.Agreed == 0 {
			t.Errorf("when every seat signs: %+v", r)
		}
		s.Holdout = 4
		if r := PlayContinuous(s); len(r.Violations) > 0 || r.LongestTicks <= c.Window || r.LongestTicks > c.PipelineTicks+c.Window+1 {
			t.Errorf("when a seat holds out for a window of %d: %+v", c.Window, r)
		}
	}
}

// The sliding budget leaves out the ticks in which all is paid. Only a chain that records every epoch needs those.
func TestCuttingTheHonestSeatOffWhileAllIsPaidStallsNoPipelinedChain(t *testing.T) {
	var pipelined, stalled int
	for game := range uint64(40) {
		s := DrawContinuous(3, game, Flaws{})
		s.CutWhilePaid = true
		switch c := s.Constants; {
		case c.Pipelined():
			pipelined++
			if r := PlayContinuous(s); len(r.Violations) > 0 {
				t.Fatalf("%+v\n%+v", r.Violations, s)
			}
		case c.RecordEpochs == 0:
			stalled++
			if r := PlayContinuous(s); len(r.Violations) != 1 || r.Violations[0].Rule != WaitBound {
				t.Fatalf("with no upload: %+v\n%+v", r.Violations, s)
			}
		}
	}
	if pipelined == 0 || stalled == 0 {
		t.Errorf("%d chains were pipelined, and %d recorded every epoch", pipelined, stalled)
	}
}
