package hearing

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

var (
	everyone = []int{0, 1, 2, 3, 4}
	onlyLast = [5]pathKind{swallowedPath, swallowedPath, swallowedPath, swallowedPath, soundPath}
	cutOff   = [5]pathKind{cutPath, cutPath, cutPath, cutPath, soundPath}
	twoHeld  = [5]pathKind{swallowedPath, cutPath, soundPath, soundPath, soundPath}
	onePeer  = [][2]int{{0, 4}, {1, 4}, {2, 4}}
)

// outcome is the worst of some runs.
type outcome struct {
	move, lie, noTicks, handOvers int
	used                          time.Duration
}

// run plays six seeds, or as many as KESTREL_SEEDS says. Each third has 3,184 lies.
func (s setting) run(t *testing.T) (o outcome) {
	t.Helper()
	seeds, err := strconv.Atoi(os.Getenv("KESTREL_SEEDS"))
	if err != nil {
		seeds = 6
	}
	for seed := range uint64(seeds) {
		w := s.play(seed)
		o = outcome{max(o.move, w.worst), max(o.lie, slices.Max(w.totals)), max(o.noTicks, int(w.height)-w.ticks), o.handOvers + w.handOvers, max(o.used, w.used)}
		if w.now >= time.Hour {
			t.Errorf("seed %d never ends", seed)
		}
	}
	t.Logf("%s: a move waited %d ticks, a lie got %d, and %d blocks were no ticks; a turn used %v of the clock", s.name, o.move, o.lie, o.noTicks, o.used.Round(ms))
	return o
}

func each(t *testing.T, settings []setting, test func(*testing.T, setting)) {
	for _, s := range settings {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			test(t, s)
		})
	}
}

var promised = []setting{
	{name: "five sound paths"},
	{name: "five, with trouble everywhere and new leaders", trouble: everyone, churn: true},
	{name: "two held, with trouble everywhere and new leaders", paths: twoHeld, trouble: everyone, churn: true},
	{name: "two flooded, one of them the leader", flooded: []int{0, 3}},
	{name: "two dead, and two held", paths: onlyLast, dead: []int{2, 3}, trouble: everyone, keepsWindow: true},
	{name: "four held", paths: onlyLast},
	{name: "four cut", paths: cutOff},
	{name: "four cut, and whole lists in the calls", paths: cutOff, callSize: wholeCall},
	{name: "only the leader is reached", paths: cutOff, leader: 4},
	{name: "four held, and new leaders", paths: onlyLast, churn: true},
	{name: "four held, and the fifth replica has one peer", paths: onlyLast, cuts: onePeer},
	{name: "four cut, and the fifth replica has one peer", paths: cutOff, cuts: onePeer},
	{name: "four cut, and all copies go to the fifth", paths: cutOff, copies: 1200 * ms, keepsWindow: true},
	{name: "only the leader is reached, and all copies go there", paths: cutOff, leader: 4, copies: 1200 * ms, keepsWindow: true},
}

// Whoever holds four paths, and lets each keep pace for a while, gains nothing (bug 240). No slow round makes a leader hand over.
func TestAMoveIsInByTheSecondTick(t *testing.T) {
	each(t, promised, func(t *testing.T, s setting) {
		if w := s.play(0); w.worst > 2 || w.handOvers > 0 || w.now >= time.Hour {
			t.Errorf("a move waited %d ticks, the leader was unfit in %d sweeps, and the game took %v", w.worst, w.handOvers, w.now)
		}
	})
}

func TestAMoveIsInByTheSecondTickOfTheLargestGames(t *testing.T) {
	needs.Time(t)
	each(t, promised, func(t *testing.T, s setting) {
		if o := s.run(t); o.move > 2 || o.lie > 12 || o.handOvers > 0 {
			t.Errorf("that is too long, or the leader was unfit: %+v", o)
		}
	})
}

// Nothing is promised here but that the lateness is charged to the budget of censorship, and that there is no cliff.
func TestWorsePathsCostNoMoreThanTheBudget(t *testing.T) {
	needs.Time(t)
	settings := []setting{
		{name: "two dead, and TCP starts slowly after each pause", paths: onlyLast, dead: []int{2, 3}, trouble: everyone},
		{name: "four cut, and cold links between replicas", paths: cutOff, coldPeers: true},
		{name: "four cut, and trouble at the fifth replica", paths: cutOff, trouble: []int{4}},
		{name: "four cut, and the fifth path of 15 Mbit", paths: cutOff, share: 0.75},
		{name: "five paths of 5 Mbit", share: 0.25},
		{name: "two cut, and three paths of 8 Mbit", paths: [5]pathKind{cutPath, cutPath}, share: 0.4},
	}
	for _, by := range []time.Duration{250 * ms, time.Second} {
		settings = append(settings, setting{name: fmt.Sprint("four cut, and the fifth replica further by ", by), paths: cutOff, slowBy: by})
	}
	allowed := int(reference.PathMoves()*reference.TicksPerMove + reference.CensorshipBudget)
	each(t, settings, func(t *testing.T, s setting) {
		if s.run(t).lie > allowed {
			t.Errorf("a lie may get only %d ticks", allowed)
		}
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	needs.Time(t)
	each(t, []setting{
		{name: "no debt", paths: twoHeld, trouble: everyone, withoutDebt: true},
		{name: "no debt for the peers' moves", paths: cutOff, withoutPeersDebt: true},
		{name: "no time for the peers' held links", paths: cutOff, copies: 1200 * ms, keepsWindow: true, withoutPeersHeld: true},
		{name: "a round that is one block older will do", paths: twoHeld, trouble: everyone, withoutNewestRound: true},
		{name: "two reports will do", paths: [5]pathKind{cutPath, cutPath}, flooded: []int{2, 3}, trouble: []int{4}, withoutMajority: true},
		{name: "one path of 5 Mbit will do", paths: cutOff, share: 0.25},
	}, func(t *testing.T, s setting) {
		if s.run(t).move <= 2 {
			t.Error("no move was late, so the simulation shows too little")
		}
	})
}

func TestDebtCannotBeForgivenMuchSooner(t *testing.T) {
	needs.Time(t)
	if (setting{name: "a millisecond for each open question", paths: cutOff, trip: ms}).run(t).used < roundTime {
		t.Error("the turn is in time, so the simulation shows too little")
	}
}

// If only the leader hears, these fill 14, 18 and 30 blocks. Here a seat makes one claim in each call, which spreads the lies out.
func TestTheScenariosAttacksCostFewBlocks(t *testing.T) {
	needs.Time(t)
	for most, a := range map[int]attack{
		14: {name: "flood", lies: 2400, seals: 64}, 18: {name: "siege", lies: 3184, seals: 64}, 30: {name: "worst", lies: 3183, seals: 1, nested: true},
	} {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			w := setting{attack: &a, keepsWindow: true}.play(1)
			lost := int(w.height) - w.ticks
			if t.Logf("%s: %d blocks were no ticks", a.name, lost); lost > most || w.worst > 2 || w.now >= time.Hour {
				t.Errorf("that is too many, or a move waited %d ticks", w.worst)
			}
		})
	}
}
