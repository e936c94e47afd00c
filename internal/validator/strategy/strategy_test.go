package strategy

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// blank is a history of 2^32 equal leaves, but for a false one if it lies.
type blank struct {
	lies  bool
	at    uint64
	spans []chain.Span // that hold the false leaf, by height
}

const bits, window = 32, 100

var reference = chain.Reference()

var (
	truth      = blank{}
	blankSpans = tower(0, trace.Effect{}.Leaf(), func(height int, below chain.Span) chain.Span {
		if height < trace.FrameBits {
			return inFrame(1<<height, height)
		}
		return below
	})
)

// inFrame is a blank span below a frame's, which depends on whether it holds the seal.
func inFrame(start uint64, height int) chain.Span {
	if height == 0 {
		return trace.Effect{}.Leaf()
	}
	span, _ := trace.Join(start, height, inFrame(start, height-1), inFrame(start+1<<(height-1), height-1))
	return span
}

func tower(at uint64, leaf chain.Span, sibling func(height int, below chain.Span) chain.Span) []chain.Span {
	spans := []chain.Span{leaf}
	for height := range bits {
		left, right := spans[height], sibling(height, spans[height])
		if at>>height&1 == 1 {
			left, right = right, left
		}
		span, _ := trace.Join(at>>(height+1)<<(height+1), height+1, left, right)
		spans = append(spans, span)
	}
	return spans
}

func lieAt(at uint64) blank {
	sibling := func(height int, _ chain.Span) chain.Span { return truth.Span((at>>height^1)<<height, height) }
	return blank{true, at, tower(at, trace.Effect{PC: 4}.Leaf(), sibling)}
}

func (b blank) Span(start uint64, height int) chain.Span {
	if start>>bits != 0 || start%(1<<height) != 0 {
		panic("no node starts there")
	}
	if b.lies && b.at>>height == start>>height {
		return b.spans[height]
	}
	if height < trace.FrameBits {
		return inFrame(start, height)
	}
	return blankSpans[height]
}

func (blank) Witness(at uint64) []byte { return fmt.Append(nil, at) }

func newGame() *game.Game { return game.New(1, chain.StateRoot{}, bits, window) }

// play makes one block of all that the players can do, and counts the moves. A
// liar's false leaf does not get past the judge.
func play(tb testing.TB, g *game.Game, players ...blank) (moves int) {
	tb.Helper()
	var block []chain.Move
	for _, h := range players {
		for _, m := range Moves(reference, g, h) {
			if p, ok := m.(chain.Prove); !ok || !h.lies || p.Node.Start != h.at {
				block = append(block, m)
			}
		}
	}
	for _, m := range block {
		if reason := g.Play(m); reason == chain.OK {
			moves++
		} else if reason != chain.Duplicate {
			tb.Fatalf("%+v: %v", m, reason)
		}
	}
	g.EndBlock(true)
	return moves
}

func finish(t *testing.T, g *game.Game, players ...blank) (moves int) {
	t.Helper()
	for range 2 * window {
		moves += play(t, g, players...)
	}
	if i, ok := g.Winner(); !ok || g.Claims()[i].Span != truth.Span(0, bits) {
		t.Fatalf("the winner is claim %d of %+v", i, g.Claims())
	}
	return moves
}

func TestTheClaimShowsItsLastLeaf(t *testing.T) {
	h := lieAt(1<<bits - 1)
	c := Claim(reference, 1, h)
	if span, _ := trace.Fold(0, bits, c.Spans, false); span != c.Span || c.End != chain.StateRoot(h.spans[0]) || !trace.EndsWith(c.Spans[127], 127<<25, c.End, c.Path) {
		t.Errorf("%+v does not hold", c)
	}
}

func TestOneLieCostsOnePath(t *testing.T) {
	for _, at := range []uint64{0, 1 << 31, 0x1234_5678, 1<<bits - 1} {
		if moves := finish(t, newGame(), truth, lieAt(at)); moves != 6+5 {
			t.Errorf("a lie at %d took %d moves", at, moves)
		}
	}
}

func TestATrueClaimThatALiarPostedAndLeftIsDefended(t *testing.T) {
	g, liar := newGame(), lieAt(77)
	play(t, g, truth, liar)
	if moves := Moves(reference, g, truth); len(moves) != 1 || moves[0].Kind() != chain.KindSplit {
		t.Fatalf("got %+v, want one split and no claim", moves)
	}
	finish(t, g, truth, liar)
}

func TestTheWeakestPathComesFirst(t *testing.T) {
	g, early, late := newGame(), lieAt(1<<31), lieAt(0)
	play(t, g, truth, early) // the true right half is rivaled at once
	for range 5 {
		play(t, g)
	}
	play(t, g, late) // and the left half only now
	due := Due(g, truth.Span(0, bits))
	if len(due) != 2 || due[0].Node.Start != early.at || due[0].Path != 0 || due[1].Path != 6 {
		t.Errorf("got %+v", due)
	}
}

func TestOfEqualPathsTheLongestComesFirstAndThenTheLeftmost(t *testing.T) {
	g, deep := newGame(), lieAt(0)
	root := g.Root(truth.Span(0, bits))
	liars := []blank{lieAt(3 << 30), deep}
	for i := range uint64(30) { // A sort keeps a short list in the order in which it came.
		liars = append(liars, lieAt((30-i)<<27))
	}
	for _, h := range append(liars, truth) {
		_ = g.Play(Claim(reference, 1, h))
	}
	for _, h := range []blank{truth, deep} {
		_ = g.Play(Answer(reference, Path(reference, g.Root(h.Span(0, bits)), h, 0)[0], h))
	}
	g.EndBlock(true)
	var want, got []chain.Node
	for i := range uint64(30) {
		want = append(want, Path(reference, root, truth, (1+i)<<27)[0])
	}
	want = append(want, Path(reference, root, truth, 0)[1])
	for _, move := range Moves(reference, g, truth) {
		got = append(got, chain.NameOf(move).Node)
	}
	if !slices.Equal(got, want) {
		t.Errorf("it answers %+v, and should answer %+v", got, want)
	}

	// A path that has been rivaled for less time comes before them all, however short it is.
	g = newGame()
	play(t, g, truth, deep)
	play(t, g, truth, deep)
	play(t, g, liars[0])
	if due := Due(g, root.Span); len(due) != 2 || due[0].Node != want[30] {
		t.Errorf("got %+v", due)
	}
}

// A validator rehearses these paths before it claims, so they must be the ones that a dispute takes.
func TestAPathIsTheNodesThatADisputeMakesDue(t *testing.T) {
	for _, at := range []uint64{0, 1 << 31, 0x1234_5678, 0x8765_4321, 1<<bits - 2} {
		g, liar := newGame(), lieAt(at)
		var due []chain.Node
		for range 10 {
			play(t, g, truth, liar)
			for _, d := range Due(g, liar.Span(0, bits)) {
				due = append(due, d.Node)
			}
		}
		if path := Path(reference, g.Root(liar.Span(0, bits)), liar, at); !slices.Equal(path, slices.Compact(due)) {
			t.Errorf("the path to %d is %+v, and the dispute took %+v", at, path, due)
		}
	}
}

func TestAPathOfHalvesEndsInTheProofOfItsLeaf(t *testing.T) {
	halves := reference
	halves.SplitLevels = 1
	path := Path(halves, newGame().Root(truth.Span(0, bits)), truth, 77)
	if proof, _ := Answer(halves, path[len(path)-1], truth).(chain.Prove); len(path) != bits || string(proof.Witness) != "77" {
		t.Errorf("a path of %d nodes ends in %+v", len(path), proof)
	}
}

func TestNoClaimIsMadeWhileTheGameTakesNone(t *testing.T) {
	g := newGame()
	play(t, g, lieAt(1), lieAt(2))
	for g.EntryOpen() {
		play(t, g)
	}
	if moves := Moves(reference, g, truth); len(moves) > 0 {
		t.Errorf("got %+v", moves)
	}
}

// BenchmarkLargestGame times the draft of a block, which sums the timers twice,
// in a game of 3,200 claims that has been played to its leaves.
func BenchmarkLargestGame(b *testing.B) {
	random, g := rand.New(rand.NewPCG(1, 1)), newGame()
	for range 3199 {
		liar := lieAt(uint64(random.Uint32()))
		for _, h := range [...]blank{truth, liar} {
			_ = g.Play(Claim(reference, 1, h))
		}
		ours, theirs := Path(reference, g.Root(truth.Span(0, bits)), truth, liar.at), Path(reference, g.Root(liar.Span(0, bits)), liar, liar.at)
		for i := range len(ours) - 1 {
			_ = g.Play(Answer(reference, ours[i], truth))
			_ = g.Play(Answer(reference, theirs[i], liar))
		}
	}
	g.EndBlock(true)
	for b.Loop() {
		g.Begin()
		_ = g.Claim(chain.Span{1}, []chain.Span{{1}})
		g.EndBlock(true)
		g.Rollback()
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "MiB")
	b.ReportMetric(float64(g.Len()), "nodes")
}
