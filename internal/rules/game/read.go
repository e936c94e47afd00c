package game

import (
	"iter"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Claim is a claim as it stood at the end of the last block.
type Claim struct {
	Span    chain.Span
	Total   uint64
	Refuted bool
}

// Info is what the game knows of a node. Total and Refuted are worked out at
// the end of each block.
type Info struct {
	chain.Node
	Local, Total uint64 // in ticks, or Infinite

	Rivaled, Proved, Bisected bool
	// Refuted marks a leaf with a proved rival, and every node above one. No
	// true node is ever refuted.
	Refuted bool

	Left, Right chain.Span // the children's spans, if it is bisected
}

// Children are the halves of a bisected node.
func (i Info) Children() (left, right chain.Node) {
	return chain.Bisection{Node: i.Node, Left: i.Left, Right: i.Right}.Children()
}

// Due is a node that waits for a move: it is rivaled and childless, and neither
// it nor a rival is proved.
type Due struct {
	Node chain.Node
	Path uint64 // the sum of the local timers on the way down to it, and its own
}

// Epoch is the number by which moves name the game. Unless the chain is pipelined, that is the epoch that it decides.
func (g *Game) Epoch() uint64 { return g.epoch }

// Start is the state from which its histories start.
func (g *Game) Start() chain.StateRoot { return g.start }

// TraceBits is the height of a claim.
func (g *Game) TraceBits() int { return len(g.levels) - 1 }

// Window is the total that confirms a claim.
func (g *Game) Window() uint64 { return g.window }

// Ticks counts the ticks after the block of the first claim.
func (g *Game) Ticks() uint64 { return uint64(g.ticks) }

// Len counts the nodes.
func (g *Game) Len() int {
	n := 0
	for h := range g.levels {
		n += len(g.levels[h].facts)
	}
	return n
}

// Root is the node that a claim of span makes.
func (g *Game) Root(span chain.Span) chain.Node {
	return chain.Node{Epoch: g.epoch, Height: g.TraceBits(), Base: g.start.Base(), Span: span}
}

// Claims lists the claims, oldest first.
func (g *Game) Claims() []Claim {
	l := g.claims()
	claims := make([]Claim, len(l.facts))
	for id := range claims {
		s := &l.states[id]
		claims[id] = Claim{l.facts[id].span, s.total(g.ticks), s.refuted}
	}
	return claims
}

// Info describes n, if it exists.
func (g *Game) Info(n chain.Node) (Info, bool) {
	id := g.find(n)
	if id == none {
		return Info{}, false
	}
	return g.info(n.Height, id), true
}

// Nodes yields the nodes of one height, oldest first.
func (g *Game) Nodes(height int) iter.Seq[Info] {
	return func(yield func(Info) bool) {
		for id := range nodeID(len(g.levels[height].facts)) {
			if !yield(g.info(height, id)) {
				return
			}
		}
	}
}

// Rivals yields the rivals that n has, or would have if it were made.
func (g *Game) Rivals(n chain.Node) iter.Seq[Info] {
	return func(yield func(Info) bool) {
		l := g.level(n)
		if l == nil {
			return
		}
		eldest, self := l.find(stretch{n.Start, n.Base}, n.Span)
		for id := range l.rivals(eldest) {
			if id != self && !yield(g.info(n.Height, id)) {
				return
			}
		}
	}
}

// Rivaled reports whether n has a rival, or would be born with one.
func (g *Game) Rivaled(n chain.Node) bool {
	l := g.level(n)
	if l == nil {
		return false
	}
	eldest, self := l.find(stretch{n.Start, n.Base}, n.Span)
	return eldest != none && (self != eldest || l.states[self].rivaled)
}

// Due lists the due nodes from top down, left to right, as of the end of the
// last block. It visits only the paths that lead to one.
func (g *Game) Due(top chain.Node) []Due {
	var due []Due
	var visit func(height int, id nodeID, path uint64)
	visit = func(height int, id nodeID, path uint64) {
		s := &g.levels[height].states[id]
		path += uint64(s.local)
		switch {
		case s.stopped == endless:
		case s.bisected():
			visit(height-1, s.left, path)
			visit(height-1, s.right, path)
		case !s.refuted:
			due = append(due, Due{g.node(height, id), path})
		}
	}
	if id := g.find(top); id != none && g.winner == none {
		visit(top.Height, id, 0)
	}
	return due
}

func (g *Game) node(height int, id nodeID) chain.Node {
	f := &g.levels[height].facts[id]
	return chain.Node{Epoch: g.epoch, Start: f.start, Height: height, Base: f.base, Span: f.span}
}

func (g *Game) info(height int, id nodeID) Info {
	s := &g.levels[height].states[id]
	info := Info{
		Node:  g.node(height, id),
		Local: uint64(s.timer(g.ticks)), Total: s.total(g.ticks),
		Rivaled: s.rivaled, Proved: s.proved, Bisected: s.bisected(), Refuted: s.refuted,
	}
	if s.proved {
		info.Local = Infinite
	}
	if s.bisected() {
		below := g.levels[height-1].facts
		info.Left, info.Right = below[s.left].span, below[s.right].span
	}
	return info
}
