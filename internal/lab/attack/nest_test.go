package attack

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// witnessSizes runs the world, and lists the witnesses that the ledger took from liars.
func witnessSizes(w *world) (sizes []int, outcomes []Outcome) {
	w.onBlock = func(b *chain.Block) {
		for _, e := range b.Entries {
			if proof, ok := e.Move.(chain.Prove); ok && e.Sender != honestKey {
				sizes = append(sizes, len(proof.Witness))
			}
		}
	}
	outcomes = w.run()
	w.truthWon(outcomes)
	return sizes, outcomes
}

func TestNestedLiesProveTheLargestWitnessAtEveryFork(t *testing.T) {
	const claims, bits = 45, 32
	w := newWorld(t, small(bits), Group{Claims: claims, LieAt: []Place{Nested}, LieKind: all[Kind](kindWords), Tactics: []Tactic{Prove}})
	sizes, outcomes := witnessSizes(w)
	if len(sizes) != claims-1 || slices.Max(sizes) != trace.MaxWitnessSize || slices.Min(sizes) < trace.MaxWitnessSize-5*32 {
		t.Errorf("the liars proved %d leaves, with witnesses of %v bytes; the largest possible has %d", len(sizes), sizes, trace.MaxWitnessSize)
	}
	o, most := outcomes[0], int(w.constants.PathMoves()-1)*2*(claims-1)
	if o.Lies != 1 || len(o.Notes) > 0 || o.Refused[chain.BadProof] > 0 || o.Moves < most*3/4 {
		t.Errorf("they could make up to %d moves: %+v", most, o)
	}
	if w.honestMoves > int(w.constants.PathMoves()) {
		t.Errorf("the honest side made %d moves, which is more than one path", w.honestMoves)
	}
}

func TestWhoHasSomethingToProve(t *testing.T) {
	for i, test := range []struct {
		bits   int
		group  Group
		proofs int
	}{
		{16, Group{Claims: 8, LieAt: []Place{Nested}}, 0},
		{16, Group{Claims: 8, LieAt: []Place{Nested, Spread}, Tactics: []Tactic{Prove}}, 3},
		{16, Group{Claims: 12, Lies: 3, LieAt: []Place{First}, Tactics: []Tactic{Prove}}, 9},
		{16, Group{Claims: 8, LieAt: []Place{Spread}, Tactics: []Tactic{Prove}}, 0},
		// Three forks fit, so the first of them parts ten ways, and 1 + 10 + 20 leaves are proved.
		{10, Group{Claims: 40, LieAt: []Place{Nested}, Tactics: []Tactic{Prove}}, 31},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			sizes, outcomes := witnessSizes(newWorld(t, small(test.bits), test.group))
			noted := strings.Contains(strings.Join(outcomes[0].Notes, ""), "nothing to prove")
			if len(sizes) != test.proofs || noted != (test.proofs == 0 && test.group.uses(Prove)) {
				t.Errorf("%d proofs, want %d: %+v", len(sizes), test.proofs, outcomes[0])
			}
		})
	}
}

// worstGroups are those of scenarios/worst.toml.
func worstGroups(claims int) []Group {
	return []Group{
		{Claims: 1, LieAt: []Place{Last}, Start: LastBlock},
		{Members: (claims + 15) / 16, Claims: claims - 1, LieAt: []Place{Nested}, Start: AfterHonest, Tactics: []Tactic{Prove}},
	}
}

// playWorst spends both budgets from the block in which the last claim enters.
func playWorst(t *testing.T, c chain.Constants, claims int) (wait, fullBlocks uint64) {
	w := newWorld(t, c, worstGroups(claims)...)
	w.away = func(uint64) bool {
		return len(w.ledger.Game().Claims()) > claims && w.missed < c.CensorshipBudget+c.AbsenceBudget
	}
	w.onBlock = func(b *chain.Block) {
		if !b.Tick {
			fullBlocks++
		}
	}
	w.truthWon(w.run())
	t.Logf("confirmed after %d blocks, of which %d were full; best lie %d; %d honest moves", w.wait(), fullBlocks, w.falseMax, w.honestMoves)
	return w.wait(), fullBlocks
}

func TestTheWorstAttackAddsFullBlocksAndBothBudgetsToTheWindow(t *testing.T) {
	const claims = 64
	everyWidth(t, small(32), func(t *testing.T, c chain.Constants) {
		c.LaneMoves = claims / 2 // so that the splits of each height fill nearly four blocks
		wait, full := playWorst(t, c, claims)
		least := c.Window + c.CensorshipBudget + c.AbsenceBudget + full + c.PathMoves() - 1
		if wait < least || full < 3*(c.PathMoves()-1) {
			t.Errorf("the wait was %d blocks, want %d or more; %d were full", wait, least, full)
		}
	})
}

func TestLiarsWhoMissTheirTurnsCostTheOthersNoFullBlock(t *testing.T) {
	const claims, members = 200, 20
	fill := func(flooded int) (full int) {
		c := small(32)
		c.LaneMoves, c.LaneBytes = 96, 16*chain.MaxProofSize
		w := newWorld(t, c, Group{Members: members, Claims: claims, LieAt: []Place{Nested}, Start: AfterHonest, Tactics: []Tactic{Prove}})
		w.flooded = func(liar int) bool { return liar < flooded && w.attacker.squads[0].outcome.Claims == claims }
		w.onBlock = func(b *chain.Block) {
			if !b.Tick {
				full++
			}
		}
		w.truthWon(w.run())
		return full
	}
	if all, most := fill(0), fill(members/5); all < 28 || most < all {
		t.Errorf("they filled %d blocks, and %d with a fifth of them shut out", all, most)
	}
}

// With -v this prints the figures of journal/worst-attack.md.
func TestTheWorstAttackAtTheReferenceConstants(t *testing.T) {
	needs.Time(t)
	for levels, least := range map[int]uint64{1: 680, 4: 560, 7: 548} {
		t.Run(fmt.Sprint("split_levels=", levels), func(t *testing.T) {
			c := chain.Reference()
			c.EpochBlocks, c.SplitLevels = 2, levels
			wait, _ := playWorst(t, c, 3184)
			fail := t.Errorf
			if levels == 7 {
				if bug := known.Bug(t, 4060); wait == least-1 {
					fail = bug.Errorf
				}
			}
			if wait < least || wait > c.Window+c.Bounds().DrillBound {
				fail("the wait was %d blocks, want %d or more, within the promise", wait, least)
			}
		})
	}
}

func TestDawdlersOfferOnlyAFewMovesInARound(t *testing.T) {
	for tactic, want := range map[Tactic]int{Prove: 323, Dawdle: 65} {
		r, group := newRation(), new(squad)
		group.Tactics = []Tactic{tactic}
		var cards []card
		for i := range uint64(1000) {
			seal := chain.Node{Start: i<<trace.FrameBits | trace.FrameSteps}
			cards = append(cards, card{taskKey: taskKey{node: seal}, squad: group, move: chain.Prove{Node: seal, Witness: make([]byte, trace.MaxWitnessSize-100)}})
		}
		if r.add(chain.Reference(), cards); len(r.moves) != want {
			t.Errorf("with %s they offer %d proofs, want %d", tactic, len(r.moves), want)
		}
	}
}
