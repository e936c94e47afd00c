package check

import (
	"cmp"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// infinite is the timer of a proved node. No window comes near it.
const infinite = 1 << 32

// game is one epoch's graph. Nothing in it is incremental: each block visits
// every node, to run its timer and to add up its total.
type game struct {
	id, epoch   uint64
	parent      *claim
	made        uint64 // at the end of this block
	won, agreed *claim // Each is nil until there is one.
	settled     bool   // Votes have confirmed its end. If it has no claim, the winner only stands for that end.
	judge       judgeFunc
	inputs      trace.EpochInputs
	window      uint64
	splitLevels int

	nodes     map[chain.Node]*node
	positions map[chain.Node]*position // keyed by a node without its span
	byHeight  [][]*node
	claims    []*claim
	changes   chain.GameChanges // in the block being replayed

	blocks     uint64 // that have ended
	started    bool   // the first claim's block has ended
	ticks      uint64 // since then
	honestPeak uint64 // the most bonds that honest validators had locked
}

// position is what rivals have in common.
type position struct {
	nodes  []*node
	proved bool
}

type node struct {
	chain.Node
	born uint64 // how many of the game's blocks had ended when it was made
	// published is the spans of equal parts of this node: all those of its own
	// move, or its share of an ancestor's. With fewer than two, it has no halves yet.
	published []chain.Span

	position    *position
	left, right *node
	proved      bool
	timer       uint64
	// It waited for a move from the end of one of the game's blocks, until another had
	// ended. Both are 0 if it never did.
	dueAfter, dueThrough uint64
	bisectedIn           uint64 // This of the game's blocks gave it its halves.

	// As of the last block's end.
	total   uint64
	running bool
	refuted bool
}

func (n *node) rivaled() bool { return len(n.position.nodes) > 1 }

type claim struct {
	chain.Claim
	claimant chain.Key
	root     *node
	parent   *claim
	serial   uint64

	bonded, lost, confirmed bool
}

type judgeFunc func(trace.EpochInputs, uint64, chain.Base, chain.Span, []byte) error

func newGame(id uint64, inputs trace.EpochInputs, c chain.Constants) *game {
	return &game{
		id: id, epoch: id % serialUnit, inputs: inputs, window: c.Window, splitLevels: c.SplitLevels,
		nodes: map[chain.Node]*node{}, positions: map[chain.Node]*position{}, byHeight: make([][]*node, inputs.Bits+1),
	}
}

// add returns the node that n names, which may be older than this move.
func (g *game) add(n chain.Node, published []chain.Span) *node {
	if g.nodes[n] != nil {
		return g.nodes[n]
	}
	at := n
	at.Span = chain.Span{}
	if g.positions[at] == nil {
		g.positions[at] = new(position)
	}
	added := &node{Node: n, born: g.blocks, published: published, position: g.positions[at]}
	added.position.nodes = append(added.position.nodes, added)
	g.nodes[n] = added
	g.byHeight[n.Height] = append(g.byHeight[n.Height], added)
	return added
}

func (g *game) entryClosed() bool { return g.window <= g.ticks && g.ticks < 2*g.window }

func (g *game) claim(m chain.Claim, claimant chain.Key) *breach {
	root := chain.Node{Epoch: g.id, Height: g.inputs.Bits, Base: g.inputs.Start.Base(), Span: m.Span}
	switch {
	case g.entryClosed():
		return broke(LateMove, "entry closed %d ticks after the first claim, and %d have passed", g.window, g.ticks)
	case g.nodes[root] != nil:
		return broke(AppliedTwice, "span %s was claimed already", m.Span)
	}
	if b := g.checkSpans(root, m.Spans); b != nil {
		return b
	}
	below := root.Height - width(root.Height, g.splitLevels)
	if len(m.Path) != below || !trace.EndsWith(m.Spans[len(m.Spans)-1], 1<<root.Height-1<<below, m.End, m.Path) {
		return broke(IllegalMove, "span %s does not end with %s", m.Span, m.End)
	}
	n := g.add(root, m.Spans)
	g.claims = append(g.claims, &claim{Claim: m, claimant: claimant, root: n, parent: g.parent, bonded: true})
	g.changes.Claims = append(g.changes.Claims, m.Span)
	g.bisectAt(n.position)
	return nil
}

// disputed finds a node that a move may be made on.
func (g *game) disputed(name chain.Node) (*node, *breach) {
	n := g.nodes[name]
	switch {
	case n == nil:
		return nil, broke(IllegalMove, "the game has no node %+v", name)
	case !n.rivaled():
		return nil, broke(IllegalMove, "node %+v has no rival", name)
	case n.left != nil || n.proved:
		return nil, broke(AppliedTwice, "node %+v was answered already", name)
	}
	return n, nil
}

func (g *game) split(m chain.Split) *breach {
	n, b := g.disputed(m.Node)
	if b != nil {
		return b
	}
	if m.Node.Height == 0 {
		return broke(IllegalMove, "node %+v is a leaf", m.Node)
	}
	if b := g.checkSpans(m.Node, m.Spans); b != nil {
		return b
	}
	n.published = m.Spans
	g.bisectAt(n.position)
	return nil
}

func (g *game) prove(m chain.Prove) *breach {
	n, b := g.disputed(m.Node)
	if b != nil {
		return b
	}
	if m.Node.Height != 0 {
		return broke(IllegalMove, "node %+v is not a leaf", m.Node)
	}
	if n.position.proved {
		return broke(IllegalMove, "a rival of node %+v was proved already", m.Node)
	}
	if err := g.judge(g.inputs, m.Node.Start, m.Node.Base, m.Node.Span, m.Witness); err != nil {
		return broke(IllegalMove, "the judge refuses the proof of node %+v: %v", m.Node, err)
	}
	n.proved, n.position.proved = true, true
	g.changes.Proofs = append(g.changes.Proofs, m.Node)
	return nil
}

// endBlock runs the timers, from the leaves up. A block's tick goes to the
// nodes that were there, without a rival, at the end of the block before.
func (g *game) endBlock(tick bool) {
	g.blocks++
	if tick && g.started {
		g.ticks++
	}
	g.started = len(g.claims) > 0
	for _, nodes := range g.byHeight {
		for _, n := range nodes {
			if tick && n.running {
				n.timer++
			}
			n.running = !n.rivaled()
			if n.rivaled() && n.left == nil && !n.position.proved {
				n.dueAfter, n.dueThrough = cmp.Or(n.dueAfter, g.blocks), g.blocks+1
			}
			n.total, n.refuted = n.timer, n.position.proved
			switch {
			case n.proved:
				n.total, n.refuted = infinite, false
			case n.left != nil:
				n.total += min(n.left.total, n.right.total)
				n.refuted = n.left.refuted || n.right.refuted
			}
		}
	}
}

// winner is the claim to confirm at the end of this block, or nil: the first
// whose total has reached the window, or else, while entry is closed, the only
// one that is not refuted.
func (g *game) winner() *claim {
	var standing []*claim
	for _, c := range g.claims {
		if c.root.total >= g.window {
			return c
		}
		if !c.root.refuted {
			standing = append(standing, c)
		}
	}
	if g.entryClosed() && len(standing) == 1 {
		return standing[0]
	}
	return nil
}
