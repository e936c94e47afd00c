package game

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

const window = 10

var (
	truth     = story{1, 2, 3, 4}
	lieAtOne  = story{1, 9, 3, 4}
	lieAtTwo  = story{1, 2, 9, 4}
	lieAtLast = story{1, 2, 3, 9}
)

// table is a game of four leaves, and a way to tell what happens in it.
type table struct {
	*testing.T
	*Game
}

func newTable(t *testing.T) table { return table{t, New(1, chain.StateRoot{}, 2, window)} }

func (s story) split(start uint64, height int) chain.Split {
	return s.splitOf(s.node(start, height), 1)
}

func (s story) prove(at uint64) chain.Move { return chain.Prove{Node: s.node(at, 0)} }

// block is a tick in which all the moves are taken.
func (t table) block(moves ...chain.Move) {
	t.Helper()
	for _, m := range moves {
		t.want(m, chain.OK)
	}
	t.EndBlock(true)
}

func (t table) idle(ticks int) {
	for range ticks {
		t.EndBlock(true)
	}
}

func (t table) want(m chain.Move, want chain.Reason) {
	t.Helper()
	if got := t.Play(m); got != want {
		t.Fatalf("%s: got %s, want %s", m.Kind(), got.String(), want.String())
	}
}

func (t table) timers(n chain.Node, local, total uint64) {
	t.Helper()
	if info, _ := t.Info(n); info.Local != local || info.Total != total {
		t.Fatalf("local %d and total %d, want %d and %d", info.Local, info.Total, local, total)
	}
}

// winner checks who has won; nil means nobody.
func (t table) winner(want story) {
	t.Helper()
	if i, ok := t.Winner(); ok != (want != nil) || ok && t.Claims()[i].Span != want.claim().Span {
		t.Fatalf("at tick %d the winner is claim %d, want %v", t.Ticks(), i, want)
	}
}

func TestALoneClaimWinsAfterTheWindow(t *testing.T) {
	g := newTable(t)
	g.idle(5) // no clock runs before the first claim
	g.block(truth.claim())
	g.idle(window - 1)
	g.winner(nil)
	g.idle(1)
	g.winner(truth)
}

func TestAFullBlockIsNotATick(t *testing.T) {
	g := newTable(t)
	g.block(lieAtOne.claim())
	for range 3 * window {
		g.EndBlock(false)
	}
	g.timers(lieAtOne.node(0, 2), 0, 0)
	g.block(truth.claim())
}

func TestARivalStopsTheTimerAfterItsBlock(t *testing.T) {
	g := newTable(t)
	g.block(lieAtOne.claim())
	g.idle(window - 2)
	g.block(truth.claim())
	g.idle(1)
	g.timers(lieAtOne.node(0, 2), window-1, window-1)
	g.winner(nil)
	g.want(lieAtTwo.claim(), chain.Late)
}

// Whoever is waited for, each tick goes to exactly one of two rival paths. A tick
// that went to neither would be a delay that no bound accounts for.
func TestTakingTurnsWastesNoTick(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim())
	g.block(lieAtOne.claim())
	g.block(truth.split(0, 2))
	g.block(lieAtOne.split(0, 2))
	g.block(truth.split(0, 1))
	g.timers(truth.node(0, 2), 1, 2) // it has lost one tick to each of its two bisections
}

func TestTimersAddUpAlongTheWeakestPath(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim())
	g.idle(3)
	g.block(lieAtOne.claim(), truth.split(0, 2))
	g.idle(2)
	g.block(lieAtOne.split(0, 2))
	g.idle(2)
	g.timers(truth.node(0, 1), 3, 3)
	g.timers(truth.node(2, 1), 5, 5)
	g.timers(truth.node(0, 2), 4, 7)

	g.block(truth.split(0, 1), lieAtOne.split(0, 1), truth.prove(1))
	g.timers(truth.node(1, 0), Infinite, Infinite)
	g.timers(lieAtOne.node(0, 2), 0, 0)
	g.timers(truth.node(0, 2), 4, 7) // by way of the first leaf, which is new
}

func TestANodeCanBeBornRivaled(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim(), lieAtOne.claim(), truth.split(0, 2))
	g.idle(4)
	g.block(lieAtOne.split(0, 2))
	g.idle(4)
	g.timers(lieAtOne.node(0, 1), 0, 0)
}

func TestANodeCanHaveManyParents(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim(), lieAtTwo.claim(), lieAtLast.claim(), lieAtOne.claim())
	g.block(truth.split(0, 2), lieAtTwo.split(0, 2), lieAtLast.split(0, 2))
	if g.Len() != 4+1+3 {
		t.Fatalf("%d nodes; the three left halves should be one", g.Len())
	}
	g.block(lieAtOne.split(0, 2), truth.split(0, 1))
	g.want(lieAtTwo.split(0, 1), chain.Duplicate) // one move served all three
}

func TestANodeCanBeOlderThanItsParent(t *testing.T) {
	g := newTable(t)
	g.block(lieAtTwo.claim(), lieAtOne.claim(), lieAtTwo.split(0, 2))
	g.idle(5)
	g.block(truth.claim(), truth.split(0, 2))
	g.timers(truth.node(0, 1), 6, 6)
	// The lie's age is borrowed on one side only, and the weaker side counts.
	g.timers(truth.node(0, 2), 0, 0)
	g.timers(lieAtTwo.node(0, 2), 0, 6)
}

func TestOnATieTheEarliestWins(t *testing.T) {
	g := newTable(t)
	g.block(lieAtLast.claim(), truth.claim())
	// Two rivals never gain in the same tick, so a tie has to be set up by hand.
	for id := range g.claims().states {
		g.claims().states[id].local = window
	}
	g.sum()
	g.idle(1)
	g.winner(lieAtLast)
}

// A proof can lift a total by many ticks at once. The liar who walks away keeps the truth from winning by elimination.
func TestATotalThatLeapsPastTheWindowWins(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim(), lieAtOne.claim(), lieAtLast.claim(), truth.split(0, 2), lieAtOne.split(0, 2), truth.split(0, 1), lieAtOne.split(0, 1))
	g.idle(window + 2)
	g.winner(nil)
	g.block(truth.prove(1))
	g.timers(truth.node(0, 2), 0, window+3)
	g.winner(truth)
}

func TestAClaimRestsOnTheStateFromWhichItsEpochStarts(t *testing.T) {
	start := chain.StateRoot{'s'}
	var restored Game
	if err := restored.UnmarshalBinary(snapshot(New(1, start, 2, window).Freeze())); err != nil || restored.Root(chain.Span{}).Base != start.Base() {
		t.Fatalf("its root is %+v: %v", restored.Root(chain.Span{}), err)
	}
}

// disprove plays a lie at leaf 1 or 3 down to the proof, in one block.
func (t table) disprove(lie story, at uint64) {
	t.Helper()
	_ = t.Play(truth.split(0, 2)) // unless it is split already
	t.block(lie.split(0, 2), truth.split(at-1, 1), lie.split(at-1, 1), truth.prove(at))
}

func TestTheLastClaimStandingWinsWhenEntryCloses(t *testing.T) {
	g := newTable(t)
	g.block(lieAtOne.claim(), truth.claim())
	g.idle(5)
	g.disprove(lieAtOne, 1)
	g.idle(window - 7)
	g.winner(nil) // the true claim might be yet to come
	g.idle(1)
	g.winner(truth)
	g.timers(truth.node(0, 2), 0, window-6)
}

func TestEliminationWaitsForEveryLie(t *testing.T) {
	g := newTable(t)
	g.block(lieAtOne.claim(), truth.claim(), lieAtLast.claim())
	g.idle(5)
	g.disprove(lieAtOne, 1)
	g.idle(window - 5)
	g.winner(nil)
	g.disprove(lieAtLast, 3)
	g.winner(truth)
}

func TestALiarWhoWalksAwayIsWaitedOut(t *testing.T) {
	g := newTable(t)
	g.block(lieAtOne.claim(), truth.claim())
	g.idle(5)
	g.block(truth.split(0, 2))
	g.idle(window - 1)
	g.winner(nil)
	g.idle(1)
	g.winner(truth)
}

func TestOneProofRefutesEveryClaimThatSharesTheLeaf(t *testing.T) {
	g, twin := newTable(t), story{1, 9, 8, 4}
	g.block(lieAtOne.claim(), twin.claim(), truth.claim(), twin.split(0, 2))
	g.idle(5)
	g.disprove(lieAtOne, 1)
	g.idle(window - 6)
	g.winner(truth)
}

func TestNobodyIsEliminatedOnceEntryHasReopened(t *testing.T) {
	g := newTable(t)
	g.block(lieAtOne.claim(), lieAtLast.claim())
	g.idle(2 * window)
	g.block(lieAtOne.split(0, 2), lieAtLast.split(0, 2), lieAtOne.split(0, 1), lieAtLast.split(0, 1), lieAtLast.prove(1))
	g.winner(nil) // one lie has refuted the other, but the truth may still come
}

func TestEntryReopensIfNobodyWins(t *testing.T) {
	g := newTable(t)
	g.block(lieAtOne.claim(), lieAtTwo.claim())
	g.idle(2*window - 1)
	g.want(truth.claim(), chain.Late)
	g.idle(1)
	g.block(truth.claim(), truth.split(0, 2))
	g.idle(window)
	g.winner(truth)
}

func TestRefusalsChangeNothing(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim())
	g.want(truth.split(0, 2), chain.Unrivaled)
	g.block(lieAtOne.claim(), truth.split(0, 2), lieAtOne.split(0, 2), truth.split(0, 1))
	before := string(snapshot(g.Game))

	swapped := lieAtOne.split(0, 1)
	slices.Reverse(swapped.Spans)
	g.want(swapped, chain.BadProof)
	g.want(truth.claim(), chain.Duplicate)
	g.want(truth.split(0, 2), chain.Duplicate)
	g.want(lieAtTwo.split(0, 2), chain.UnknownNode)
	g.want(chain.Split{Node: chain.Node{Epoch: 1, Height: 200}}, chain.UnknownNode)
	g.want(chain.Split{Node: truth.node(1, 0)}, chain.Malformed)
	g.want(chain.Prove{Node: truth.node(0, 1)}, chain.Malformed)
	g.want(truth.prove(1), chain.Unrivaled)
	if string(snapshot(g.Game)) != before {
		t.Error("a refusal changed the game")
	}
}

// atTheLeaves is a game in which the first pair of true leaves has a rival.
func atTheLeaves(t *testing.T) table {
	g := newTable(t)
	g.block(truth.claim(), lieAtOne.claim(), truth.split(0, 2), lieAtOne.split(0, 2))
	return g
}

// Effects are packed, so their unused bytes must be zero. Otherwise a node could
// be split into halves that it never committed to, and a lie could win.
func TestHalvesThatDoNotPackAreRefused(t *testing.T) {
	g := atTheLeaves(t)
	dirty := truth.split(0, 1)
	dirty.Spans[0][31] = 1
	g.want(dirty, chain.BadProof)
}

func TestALeafIsProvedOnce(t *testing.T) {
	g := atTheLeaves(t)
	g.block(truth.split(0, 1), lieAtOne.split(0, 1), truth.prove(1))
	g.want(truth.prove(1), chain.Duplicate)
}

func TestANodeOfAnotherEpochIsUnknown(t *testing.T) {
	n := truth.node(0, 1)
	n.Epoch++
	g := atTheLeaves(t)
	if _, ok := g.Info(n); ok || g.Rivaled(n) || len(slices.Collect(g.Rivals(n)))+len(g.Due(n)) > 0 {
		t.Fatal("it was found")
	}
	for _, height := range []int{-1, 3} {
		if _, ok := g.Info(chain.Node{Epoch: 1, Height: height}); ok {
			t.Fatalf("a node of height %d was found", height)
		}
	}
	before := snapshot(g.Game)
	g.want(chain.Claim{Epoch: 2}, chain.OK) // Play passes over them
	g.want(chain.Split{Node: n}, chain.OK)
	g.want(chain.Prove{Node: n}, chain.OK)
	if !slices.Equal(snapshot(g.Game), before) {
		t.Fatal("another epoch's move changed the game")
	}
}

func TestADecidedGameTakesNoMoves(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim(), lieAtOne.claim(), truth.split(0, 2))
	g.idle(3 * window)
	g.winner(truth)
	g.want(lieAtOne.split(0, 2), chain.Late)
	g.want(lieAtTwo.claim(), chain.Late)
	if g.Ticks() != window {
		t.Fatalf("its clock ran on, to %d", g.Ticks())
	}
}

func TestAListOfNodesCanBeLeftEarly(t *testing.T) {
	g := newTable(t)
	g.block(truth.claim(), lieAtOne.claim(), lieAtTwo.claim())
	for range g.Nodes(2) {
		break
	}
	for range g.Rivals(truth.node(0, 2)) {
		break
	}
}

func TestAMirrorNoticesABlockThatItMissedOrSawTwice(t *testing.T) {
	g, root := newTable(t), truth.node(0, 2)
	follow := func(changes chain.GameChanges, want error) {
		t.Helper()
		if err := g.Follow(&chain.Block{Outcome: chain.Outcome{Game: changes}}); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", changes, err, want)
		}
	}
	follow(chain.GameChanges{Bisections: []chain.Bisection{truth.bisect(root)}}, chain.UnknownNode)
	follow(chain.GameChanges{Proofs: []chain.Node{truth.node(0, 0)}}, chain.UnknownNode)
	follow(chain.GameChanges{Claims: []chain.Span{root.Span}}, nil)
	follow(chain.GameChanges{Claims: []chain.Span{root.Span}}, chain.Duplicate)
}
