package sim

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestRandomGamesBreakNoRule(t *testing.T) {
	games := 1000
	if needs.Long() {
		games = 100_000
	}
	r, err := Run(t.Context(), 1, games, Flaws{})
	if err != nil || r.Games != games || r.Violations > 0 {
		t.Fatalf("%+v, %v", r, err)
	}
	if r.FullBlocks == 0 || r.Eliminated == 0 || r.Refused == 0 || r.Sales < 100 || r.SoldOverdrafts == 0 || r.FalseRoom > 2 || r.TickRoom > 2 {
		t.Errorf("the attackers are too weak to show anything: %+v", r)
	}
}

// firstWinningLie returns the first game of seed 1 that a false claim wins.
func firstWinningLie(t *testing.T, flaws Flaws) uint64 {
	for game := range uint64(5000) {
		result := Play(Draw(1, game, flaws), nil)
		if slices.ContainsFunc(result.Violations, func(v Violation) bool { return v.Rule == TruthWins }) {
			return game
		}
	}
	t.Fatal("no lie won")
	return 0
}

// The same game without the flaw is sound, so it is the flaw that lets the lie win.
func TestALieWinsOnlyWith(t *testing.T) {
	for name, flaws := range map[string]Flaws{
		"an overspent budget":   {Overspend: true},
		"full blocks that tick": {FullBlocksTick: true},
	} {
		t.Run(name, func(t *testing.T) {
			game := firstWinningLie(t, flaws)
			if result := Play(Draw(1, game, Flaws{}), nil); len(result.Violations) > 0 {
				t.Errorf("%+v", result.Violations)
			}
		})
	}
}

func TestASeedReplays(t *testing.T) {
	for game := range uint64(40) {
		var first, second strings.Builder
		s := Draw(2, game, Flaws{})
		if !reflect.DeepEqual(Play(s, &first), Play(s, &second)) || first.String() != second.String() {
			t.Fatalf("game %d went two ways", game)
		}
	}
}
