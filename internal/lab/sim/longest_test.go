package sim

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// worstKnown is scenarios/worst.toml in miniature.
func worstKnown(lag uint64) Scenario {
	s := Miniature(1, lag)
	c := s.Constants
	s.Groups = []Group{
		{Tactic: Lie, Timing: AtOnce, Lies: int((c.Seats-1)*c.ClaimQuota) - 1, Place: Paired, Start: 1, SelfPlay: true, ProofsFrom: c.Window / 2},
		{Tactic: Lie, Timing: AtOnce, Lies: 1, Place: Uniform, Start: c.Window - 2},
	}
	s.Censorship = Outage{Ticks: c.CensorshipBudget, From: c.Window - 1, Pattern: Targeted}
	s.Absence = Outage{Ticks: c.AbsenceBudget, From: c.Window - 1, Pattern: Targeted}
	return s
}

// With -v this prints the figures of journal/worst-attack.md.
func TestTheWorstKnownAttackInMiniature(t *testing.T) {
	for lag := uint64(1); lag <= 2; lag++ {
		r := Play(worstKnown(lag), nil)
		t.Logf("with a lag of %d: a wait of %d blocks, of which %d were full", lag, r.Wait, r.FullBlocks)
		if len(r.Violations) > 0 || r.Wait < 540 || r.Wait > 560 {
			t.Errorf("%+v", r)
		}
	}
}

func TestTheSearchFindsBothBudgetsAndFullBlocks(t *testing.T) {
	needs.TimeOrCores(t)
	from := Miniature(1, 1)
	c := &from.Constants
	c.TraceBits, c.Window, c.CensorshipBudget, c.AbsenceBudget = 14, 20, 4, 5
	c.Seats, c.ClaimQuota, c.LaneMoves = 3, 4, 2
	best, err := Longest(t.Context(), from, 16*generation)
	if err != nil || len(best.Result.Violations) > 0 {
		t.Fatalf("%+v, %v", best, err)
	}
	if r := best.Result; r.Ticks <= c.Window+c.CensorshipBudget+c.AbsenceBudget || r.FullBlocks < 10 {
		t.Errorf("it found only %+v", best)
	}
	if again := Play(best.Scenario, nil); again.Wait != best.Result.Wait {
		t.Errorf("the plan took %d blocks in the search, and then %d", best.Result.Wait, again.Wait)
	}
}
