package game

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// story is a short history, with a number for each leaf.
type story []uint64

// eights remembers the spans of eight leaves, which random games ask for again and again.
var eights sync.Map

func (s story) span(start uint64, height int) chain.Span {
	if height != 3 {
		return s.join(start, height)
	}
	key := struct {
		start  uint64
		leaves [8]uint64
	}{start, [8]uint64(s[start:])}
	span, known := eights.Load(key)
	if !known {
		span, _ = eights.LoadOrStore(key, s.join(start, height))
	}
	return span.(chain.Span)
}

func (s story) join(start uint64, height int) chain.Span {
	if height == 0 {
		return trace.Effect{Word: 1, Value: s[start]}.Leaf()
	}
	span, _ := trace.Join(start, height, s.span(start, height-1), s.span(start+1<<(height-1), height-1))
	return span
}

// node is the story's node at a position, in a game from the zero state.
func (s story) node(start uint64, height int) chain.Node {
	n := chain.Node{Epoch: 1, Height: s.bits(), Span: s.span(0, s.bits())}
	for n.Height > height {
		left, right := s.bisect(n).Children()
		if n = left; start >= right.Start {
			n = right
		}
	}
	return n
}

func (s story) bisect(n chain.Node) chain.Bisection {
	half := n.Height - 1
	return chain.Bisection{Node: n, Left: s.span(n.Start, half), Right: s.span(n.Start+1<<half, half)}
}

func (s story) below(n chain.Node, width int) (spans []chain.Span) {
	for i := range uint64(1) << width {
		spans = append(spans, s.span(n.Start+i<<(n.Height-width), n.Height-width))
	}
	return spans
}

func (s story) splitOf(n chain.Node, width int) chain.Split {
	return chain.Split{Node: n, Spans: s.below(n, width)}
}

func (s story) claimOf(width int) chain.Claim {
	root := s.node(0, s.bits())
	return chain.Claim{Epoch: 1, Span: root.Span, Spans: s.below(root, width)}
}

// claim publishes nothing but itself, so that a test can make every bisection by hand.
func (s story) claim() chain.Claim { return s.claimOf(0) }

func (s story) bits() (bits int) {
	for 1<<bits < len(s) {
		bits++
	}
	return bits
}

// naive keeps the timers as the rules state them: it ticks every node in every
// block, and sums every path whenever it is asked.
type naive struct {
	nodes []*naiveNode
}

type naiveNode struct {
	chain.Node
	local    uint64
	alone    bool // at the end of the last block
	proved   bool
	children []*naiveNode
	teller   story // who has published what lies below it
	width    int   // and for how many levels
}

func (m *naive) add(n chain.Node) *naiveNode {
	if i := slices.IndexFunc(m.nodes, func(x *naiveNode) bool { return x.Node == n }); i >= 0 {
		return m.nodes[i]
	}
	m.nodes = append(m.nodes, &naiveNode{Node: n})
	return m.nodes[len(m.nodes)-1]
}

func (m *naive) rivals(n *naiveNode) []*naiveNode {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(x *naiveNode) bool {
		return x == n || x.Start != n.Start || x.Height != n.Height || x.Base != n.Base
	})
}

// apply notes what a move has published, and then bisects until nothing is left
// to bisect. It reads the halves from the story, and not from the move.
func (m *naive) apply(g *Game, move chain.Move, by story) {
	switch move := move.(type) {
	case chain.Claim:
		m.add(g.Root(move.Span)).publish(by, bits.TrailingZeros(uint(len(move.Spans))))
	case chain.Split:
		m.add(move.Node).publish(by, bits.TrailingZeros(uint(len(move.Spans))))
	case chain.Prove:
		m.add(move.Node).proved = true
	}
	for {
		i := slices.IndexFunc(m.nodes, func(n *naiveNode) bool { return n.width > 0 && n.children == nil && len(m.rivals(n)) > 0 })
		if i < 0 {
			return
		}
		n := m.nodes[i]
		left, right := n.teller.bisect(n.Node).Children()
		n.children = []*naiveNode{m.add(left).publish(n.teller, n.width-1), m.add(right).publish(n.teller, n.width-1)}
	}
}

func (n *naiveNode) publish(by story, width int) *naiveNode {
	if width > n.width {
		n.teller, n.width = by, width
	}
	return n
}

func (m *naive) endBlock(tick bool) {
	for _, n := range m.nodes {
		if tick && n.alone {
			n.local++
		}
		n.alone = len(m.rivals(n)) == 0
	}
}

func (n *naiveNode) total() uint64 {
	switch {
	case n.proved:
		return Infinite
	case n.children == nil:
		return n.local
	}
	return min(n.local+min(n.children[0].total(), n.children[1].total()), Infinite)
}

func (m *naive) refuted(n *naiveNode) bool {
	return slices.ContainsFunc(m.rivals(n), func(r *naiveNode) bool { return r.proved }) || slices.ContainsFunc(n.children, m.refuted)
}

// due lists the due nodes from n down, each with its path's timer.
func (m *naive) due(n *naiveNode, path uint64) []Due {
	path += n.local
	switch {
	case n.children != nil:
		return append(m.due(n.children[0], path), m.due(n.children[1], path)...)
	case n.proved || m.refuted(n) || len(m.rivals(n)) == 0:
		return nil
	}
	return []Due{{n.Node, path}}
}

func (m *naive) compare(t *testing.T, g *Game) {
	t.Helper()
	if g.Len() != len(m.nodes) {
		t.Fatalf("%d nodes, want %d", g.Len(), len(m.nodes))
	}
	_, decided := g.Winner()
	listed := map[chain.Node]Info{}
	for height := range g.TraceBits() + 1 {
		for info := range g.Nodes(height) {
			listed[info.Node] = info
		}
	}
	for _, n := range m.nodes {
		want := m.info(n)
		if got, ok := g.Info(n.Node); !ok || got != want || listed[n.Node] != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		if want.Bisected {
			if left, right := want.Children(); left != n.children[0].Node || right != n.children[1].Node {
				t.Fatalf("the children of %+v are %+v and %+v", want, left, right)
			}
		}
		if p := g.levels[n.Height].states[g.find(n.Node)].paths; p.running != endless && max(p.running, -p.running) > g.ticks {
			t.Fatalf("%+v has a running path of %d, which no clock of %d ticks could give", want, p.running, g.ticks)
		}
		m.compareRivals(t, g, n)
		due := m.due(n, 0)
		if decided {
			due = nil
		}
		if !slices.Equal(g.Due(n.Node), due) {
			t.Fatalf("due: got %v, want %v", g.Due(n.Node), due)
		}
	}
}

func (m *naive) info(n *naiveNode) Info {
	info := Info{Node: n.Node, Local: n.local, Total: n.total(), Rivaled: len(m.rivals(n)) > 0, Proved: n.proved, Refuted: m.refuted(n)}
	if n.proved {
		info.Local = Infinite
	}
	if n.children != nil {
		info.Bisected, info.Left, info.Right = true, n.children[0].Span, n.children[1].Span
	}
	return info
}

// compareRivals asks about a node, and about two that were never made: one at
// its place, and one at a place of its own.
func (m *naive) compareRivals(t *testing.T, g *Game, n *naiveNode) {
	t.Helper()
	beside, apart := &naiveNode{Node: n.Node}, &naiveNode{Node: n.Node}
	beside.Span[31]++
	apart.Base[31]++
	questions := []*naiveNode{n}
	if n.Start == 0 { // asking everywhere would be slow
		questions = append(questions, beside, apart)
	}
	for _, asked := range questions {
		got, want := slices.Collect(g.Rivals(asked.Node)), m.rivals(asked)
		missing := func(r *naiveNode) bool {
			return !slices.ContainsFunc(got, func(i Info) bool { return i.Node == r.Node })
		}
		if len(got) != len(want) || slices.ContainsFunc(want, missing) || g.Rivaled(asked.Node) != (len(want) > 0) {
			t.Fatalf("%+v has the rivals %+v, not %d", asked.Node, got, len(want))
		}
	}
}

// scribbler makes moves at random, legal or not, for stories that have much in common.
type scribbler struct {
	*rand.Rand
	stories   []story
	constants chain.Constants
}

func newScribbler(seed uint64) (scribbler, *Game) {
	s := scribbler{Rand: rand.New(rand.NewPCG(seed, 0))}
	bits := 1 + s.IntN(5)
	s.constants.SplitLevels = 1 + s.IntN(3)
	for range 2 + s.IntN(7) {
		leaves := make(story, 1<<bits)
		for range s.IntN(4) {
			leaves[s.IntN(len(leaves))] = s.Uint64N(3)
		}
		s.stories = append(s.stories, leaves)
	}
	return s, New(1, chain.StateRoot{}, bits, 4+s.Uint64N(20))
}

// block plays one, tells a model that may be nil, and returns what a mirror would be sent.
func (s scribbler) block(g *Game, m *naive) *chain.Block {
	for range s.IntN(20) {
		by := s.stories[s.IntN(len(s.stories))]
		n := by.node(s.Uint64N(uint64(len(by))), s.IntN(by.bits()+1))
		var move chain.Move = chain.Prove{Node: n}
		if s.IntN(6) == 0 {
			move = by.claimOf(s.constants.SplitWidth(by.bits()))
		} else if n.Height > 0 {
			move = by.splitOf(n, s.constants.SplitWidth(n.Height))
		}
		if g.Play(move) == chain.OK && m != nil {
			m.apply(g, move, by)
		}
	}
	tick := s.IntN(4) > 0
	if m != nil {
		m.endBlock(tick)
	}
	return &chain.Block{Header: chain.Header{Tick: tick}, Outcome: chain.Outcome{Game: g.EndBlock(tick)}}
}

func snapshot(g *Game) []byte {
	b, _ := g.AppendBinary(nil)
	return b
}

// The game is also put through trials and snapshots at random, which must make
// no difference.
func TestTimersEqualANaiveRecomputation(t *testing.T) {
	for seed := range uint64(250) {
		s, g := newScribbler(seed)
		m := new(naive)
		for range 60 {
			switch s.IntN(4) {
			case 0:
				g.Begin()
				for range s.IntN(4) {
					s.block(g, nil)
				}
				g.Rollback()
				m.compare(t, g)
			case 1:
				saved := snapshot(g)
				if g = new(Game); g.UnmarshalBinary(saved) != nil {
					t.Fatalf("seed %d: the snapshot does not load", seed)
				}
				m.compare(t, g)
			}
			s.block(g, m)
			m.compare(t, g)
			if _, decided := g.Winner(); decided {
				break
			}
		}
	}
}

func TestAFrozenGameStaysAsItWas(t *testing.T) {
	for seed := range uint64(20) {
		s, g := newScribbler(seed)
		for range 10 {
			frozen, want := g.Freeze(), snapshot(g)
			s.block(g, nil)
			if !bytes.Equal(snapshot(frozen), want) {
				t.Fatalf("seed %d: its snapshot is not the one that the game had", seed)
			}
		}
	}
}

func TestRollbackEqualsNeverHavingTried(t *testing.T) {
	for seed := range uint64(300) {
		plain, want := newScribbler(seed)
		same, got := newScribbler(seed)
		other := scribbler{rand.New(rand.NewPCG(seed, 1)), same.stories, same.constants}
		for range 60 {
			got.Begin()
			for range other.IntN(30) {
				other.block(got, nil)
			}
			got.Rollback()
			plain.block(want, nil)
			same.block(got, nil)
			if !bytes.Equal(snapshot(got), snapshot(want)) || !slices.Equal(got.Claims(), want.Claims()) {
				t.Fatalf("seed %d: a trial left a mark", seed)
			}
		}
	}
}

func TestAMirrorEqualsTheGameThatItFollows(t *testing.T) {
	for seed := range uint64(300) {
		s, g := newScribbler(seed)
		mirror := new(Game)
		for block := range 40 {
			if block%20 == 0 {
				mirror = new(Game)
				if err := mirror.UnmarshalBinary(withoutPublished(g)); err != nil {
					t.Fatalf("seed %d: the mirror does not load: %v", seed, err)
				}
			}
			g.Begin() // a draft that is given up must leave nothing in the next block's changes
			_ = g.Play(s.stories[0].claimOf(1))
			g.Rollback()
			sent, err := chain.DecodeBlock(s.block(g, nil).Encode())
			if err != nil || mirror.Follow(sent) != nil {
				t.Fatalf("seed %d: the mirror cannot follow: %v", seed, err)
			}
			if !bytes.Equal(snapshot(mirror), withoutPublished(g)) || !slices.Equal(mirror.Claims(), g.Claims()) {
				t.Fatalf("seed %d: the mirror differs", seed)
			}
		}
	}
}

// withoutPublished is the snapshot that a mirror of g should have.
func withoutPublished(g *Game) []byte {
	bare := *g
	bare.levels = slices.Clone(g.levels)
	for h := range bare.levels {
		bare.levels[h].published = make([][]chain.Span, len(bare.levels[h].facts))
	}
	return snapshot(&bare)
}

func FuzzSnapshot(f *testing.F) {
	for seed := range uint64(4) {
		s, g := newScribbler(seed)
		for range 12 {
			s.block(g, nil)
		}
		f.Add(snapshot(g))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var g, again Game
		if g.UnmarshalBinary(data) != nil {
			return
		}
		g.EndBlock(true)
		for info := range g.Nodes(0) {
			g.Due(info.Node)
		}
		if err := again.UnmarshalBinary(snapshot(&g)); err != nil && g.ticks >= 0 {
			t.Fatal(err)
		}
	})
}
