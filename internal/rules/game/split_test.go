package game

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// These games have sixteen leaves and moves of two levels: a claim publishes the
// spans at height 2, and a split the leaves.

func newWideTable(t *testing.T) table { return table{t, New(1, chain.StateRoot{}, 4, window)} }

// counting is a history of sixteen different leaves, of which some are then changed.
func counting(changed ...int) story {
	s := make(story, 16)
	for i := range s {
		s[i] = uint64(i)
	}
	for _, at := range changed {
		s[at] += 100
	}
	return s
}

func (s story) wideClaim() chain.Claim { return s.claimOf(2) }

func (s story) wideSplit(start uint64) chain.Split { return s.splitOf(s.node(start, 2), 2) }

func (t table) due(s story, want ...chain.Node) {
	t.Helper()
	var got []chain.Node
	for _, due := range t.Due(s.node(0, s.bits())) {
		got = append(got, due.Node)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("due: got %+v, want %+v", got, want)
	}
}

func TestPublishedSpansBecomeNodesOnlyWhereThereIsARival(t *testing.T) {
	g, truth, lie := newWideTable(t), counting(), counting(5)
	if g.block(truth.wideClaim()); g.Len() != 1 {
		t.Fatalf("a lone claim made %d nodes", g.Len())
	}
	g.block(lie.wideClaim())
	// Two roots, four halves, and below the left halves one shared quarter and two rivals.
	if g.Len() != 2+4+3 {
		t.Fatalf("two claims made %d nodes", g.Len())
	}
	g.due(truth, truth.node(4, 2))
	g.due(lie, lie.node(4, 2))
}

func TestSpansPublishedLongAgoAreBisectedWhenARivalComes(t *testing.T) {
	g, truth, early, late := newWideTable(t), counting(), counting(0), counting(14)
	g.block(truth.wideClaim(), early.wideClaim())
	g.block(truth.wideSplit(0))
	g.idle(4)
	g.block(late.wideClaim())
	g.timers(truth.node(8, 3), 6, 6)
	g.due(truth, truth.node(12, 2))
	g.block(early.wideSplit(0))
	g.due(truth, truth.node(0, 0), truth.node(12, 2))
}

func TestANodeIsSplitForEveryParentThatSharesIt(t *testing.T) {
	// The twin goes wrong later, so its first quarter is the true one.
	g, truth, twin, lie := newWideTable(t), counting(), counting(15), counting(1)
	g.block(twin.wideClaim(), lie.wideClaim(), twin.wideSplit(0), lie.wideSplit(0))
	g.block(truth.wideClaim())
	g.want(truth.wideSplit(0), chain.Duplicate)
	g.due(truth, truth.node(1, 0), truth.node(12, 2))
}

func TestALiarsCorrectSplitHelpsTheHonestSide(t *testing.T) {
	g, truth, twin, lie := newWideTable(t), counting(), counting(15), counting(1)
	g.block(truth.wideClaim(), twin.wideClaim(), lie.wideClaim(), truth.wideSplit(12))
	g.block(twin.wideSplit(0))
	g.due(truth)
	g.idle(window)
	g.winner(truth)
}

// Two effects are packed into their span, so any 32 bytes are the span of two
// made-up effects at height 1. If the game took those for the halves of the same
// 32 bytes at another place, a liar could give a true node false children.
func TestPublishedSpansAreNeverLookedUpBySpan(t *testing.T) {
	g, truth, rival := newWideTable(t), counting(), counting(12)
	target := truth.node(12, 2)
	var madeUp [4]chain.Span
	copy(madeUp[0][:], target.Span[:trace.EffectSize])
	copy(madeUp[1][:], target.Span[trace.EffectSize:])
	claim := truth.wideClaim()
	claim.Spans[0] = chain.Span(merkle.Pair(chain.Hash(target.Span), chain.Hash{}))
	claim.Span, _ = trace.Fold(0, 4, claim.Spans, false)
	planted := chain.Split{Node: chain.Node{Epoch: 1, Height: 2, Span: claim.Spans[0]}, Spans: madeUp[:]}

	g.block(truth.wideClaim(), claim, planted, truth.wideSplit(0))
	if info, _ := g.Info(chain.Node{Epoch: 1, Height: 1, Span: target.Span}); !info.Bisected {
		t.Fatal("the made-up halves were not published, so this test shows nothing")
	}
	g.block(rival.wideClaim())
	if info, _ := g.Info(target); !info.Rivaled || info.Bisected {
		t.Fatalf("the true node is %+v", info)
	}
}

func TestSpansMustFoldBeforeAnythingChanges(t *testing.T) {
	g, truth, lie := newWideTable(t), counting(), counting(5)
	g.block(truth.wideClaim(), lie.wideClaim())
	before := string(snapshot(g.Game))
	for name, spoil := range map[string]func([]chain.Span) []chain.Span{
		"a wrong span":            func(s []chain.Span) []chain.Span { s[3][8]++; return s },
		"swapped spans":           func(s []chain.Span) []chain.Span { s[0], s[1] = s[1], s[0]; return s },
		"dirt in the first span":  func(s []chain.Span) []chain.Span { s[0][31]++; return s },
		"dirt in the last span":   func(s []chain.Span) []chain.Span { s[3][31]++; return s },
		"three spans":             func(s []chain.Span) []chain.Span { return s[:3] },
		"none":                    func([]chain.Span) []chain.Span { return nil },
		"more spans than leaves":  func(s []chain.Span) []chain.Span { return slices.Repeat(s, 8) },
		"the node's own and only": func([]chain.Span) []chain.Span { return []chain.Span{truth.span(4, 2)} },
	} {
		split, claim := truth.wideSplit(4), counting(9).wideClaim()
		split.Spans, claim.Spans = spoil(split.Spans), spoil(claim.Spans)
		if g.Play(split) != chain.BadProof || g.Play(claim) != chain.BadProof || string(snapshot(g.Game)) != before {
			t.Fatalf("%s: taken", name)
		}
	}
}

// A join that fails gives the zero hash. A fold that went on with that would take
// any unpackable leaves for the halves of a span that is really zero.
func TestAFailedJoinIsNotAZeroSpan(t *testing.T) {
	for _, dirty := range []int{0, 3} {
		g, spans := newWideTable(t), make([]chain.Span, 4)
		claim := counting().wideClaim()
		claim.Spans[0], _ = trace.Fold(0, 2, spans, false)
		claim.Span, _ = trace.Fold(0, 4, claim.Spans, false)
		g.block(counting().wideClaim(), claim)
		spans[dirty][31] = 1
		g.want(chain.Split{Node: chain.Node{Epoch: 1, Height: 2, Span: claim.Spans[0]}, Spans: spans}, chain.BadProof)
	}
}

func TestAProofIsRefusedIfARivalIsProved(t *testing.T) {
	for _, order := range [][2]story{{counting(), counting(5)}, {counting(5), counting()}} {
		g, first, second := newWideTable(t), order[0], order[1]
		g.block(counting().wideClaim(), counting(5).wideClaim(), counting().wideSplit(4), counting(5).wideSplit(4))
		g.want(first.prove(5), chain.OK)
		g.want(second.prove(5), chain.Refuted) // even within the block
		g.EndBlock(true)
		g.due(second)
		var restored Game
		if err := restored.UnmarshalBinary(snapshot(g.Game)); err != nil || restored.Play(second.prove(5)) != chain.Refuted {
			t.Fatalf("a snapshot forgot the proof: %v", err)
		}
	}
}

func TestPublishedSpansSurviveASnapshotButNotARollback(t *testing.T) {
	g, truth, lie := newWideTable(t), counting(), counting(5)
	g.block(truth.wideClaim())
	g.Begin()
	g.block(lie.wideClaim(), truth.wideSplit(4))
	g.Rollback()
	restored := table{t, new(Game)}
	if err := restored.UnmarshalBinary(snapshot(g.Game)); err != nil {
		t.Fatal(err)
	}
	for _, g := range []table{g, restored} {
		g.block(lie.wideClaim())
		g.due(truth, truth.node(4, 2))
	}
}

func TestASnapshotWhosePublishedSpansDoNotFoldIsRefused(t *testing.T) {
	g := newWideTable(t)
	g.block(counting().wideClaim())
	damaged := snapshot(g.Game)
	if damaged[len(damaged)-1]++; new(Game).UnmarshalBinary(damaged) == nil {
		t.Fatal("it was taken")
	}
}

// A seal is hashed with the leaf before it, where two steps would be packed. So
// the halves of a node depend on where it starts.
func TestPublishedLeavesThatSpanTwoFramesAreBisectedInTheirPlaces(t *testing.T) {
	g, truth, lie := table{t, New(1, chain.StateRoot{}, 7, window)}, make(story, 128), make(story, 128)
	lie[63] = 9
	g.block(truth.claimOf(7), lie.claimOf(7))
	g.due(truth, truth.node(63, 0))
	for _, frame := range []chain.Node{truth.node(0, 6), truth.node(64, 6)} {
		if _, ok := g.Info(frame); !ok {
			t.Errorf("the frame from leaf %d has another span", frame.Start)
		}
	}
	for height := range 7 {
		if _, ok := g.Info(truth.node(63>>height<<height, height)); !ok {
			t.Errorf("the node of height %d that ends in the seal has another span", height)
		}
	}
}
