package game

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

const nodeSize = 8 + 32 + 32 + 3*4 + 1 + 4

// Freeze returns a copy of the game between two blocks, which is good only for
// AppendBinary. Of a node that a block has made, nothing but its state ever changes.
func (g *Game) Freeze() *Game {
	frozen := New(g.epoch, g.start, len(g.levels)-1, g.window)
	frozen.clock = g.clock
	for h, l := range g.levels {
		frozen.levels[h] = level{facts: l.facts, published: l.published, states: slices.Clone(l.states)}
	}
	return frozen
}

// AppendBinary appends a snapshot of the game, taken between two blocks. The
// same blocks always give the same bytes. It never fails.
func (g *Game) AppendBinary(b []byte) ([]byte, error) {
	w := wire.Writer(b)
	g.writeHead(&w)
	for h := range g.levels {
		l := &g.levels[h]
		w.Len(len(l.facts))
		for id, f := range l.facts {
			s := &l.states[id]
			w.U64(f.start)
			w.B32(f.base)
			w.B32(f.span)
			w.U32(uint32(s.left))
			w.U32(uint32(s.right))
			w.U32(uint32(s.timer(g.ticks)))
			w.Bool(s.proved)
			// A bisected node has passed its spans on, and a single span says nothing new.
			published := l.published[id]
			if s.bisected() || len(published) < 2 {
				published = nil
			}
			wire.WriteList(&w, published, func(span chain.Span, w *wire.Writer) { w.B32(span) })
		}
	}
	return w, nil
}

func (g *Game) writeHead(w *wire.Writer) {
	w.U64(g.epoch)
	w.B32(g.start)
	w.U64(g.window)
	w.U32(uint32(g.ticks))
	w.U32(uint32(g.winner))
	w.U8(uint8(len(g.levels) - 1))
}

// UnmarshalBinary replaces the game with a snapshot. The game may be the zero value.
func (g *Game) UnmarshalBinary(data []byte) error {
	r := wire.NewReader(data)
	read, ok := readHead(r)
	if !ok {
		return wire.ErrMalformed
	}
	for h := range read.levels {
		for range r.Len(nodeSize) {
			if !read.restore(read.readNode(r, h)) {
				return wire.ErrMalformed
			}
		}
		read.levels[h].old = nodeID(len(read.levels[h].facts))
	}
	if r.Done() != nil || !read.finishReading() {
		return wire.ErrMalformed
	}
	*g = *read
	return nil
}

// readHead returns a game whose nodes are still to be restored.
func readHead(r *wire.Reader) (g *Game, ok bool) {
	epoch, start, window := r.U64(), r.B32(), r.U64()
	ticks, winner, bits := int32(r.U32()), nodeID(r.U32()), int(r.U8())
	if ticks < 0 || bits > merkle.MaxHeight {
		return nil, false
	}
	g = New(epoch, start, bits, window)
	g.ticks, g.winner = ticks, winner
	return g, true
}

func (g *Game) finishReading() (ok bool) {
	g.sum()
	return g.winner >= none && g.winner < g.claims().old
}

// savedNode is a node as an encoding describes it.
type savedNode struct {
	chain.Node
	left, right nodeID
	timer       int32
	proved      bool
	published   []chain.Span
}

func (n savedNode) hasChildrenAmong(nodes int) bool {
	return min(n.left, n.right) >= 0 && int(max(n.left, n.right)) < nodes
}

func (g *Game) readNode(r *wire.Reader, height int) (n savedNode) {
	n.Epoch, n.Height, n.Start, n.Base, n.Span = g.epoch, height, r.U64(), r.B32(), r.B32()
	n.left, n.right, n.timer, n.proved = nodeID(r.U32()), nodeID(r.U32()), int32(r.U32()), r.Bool()
	n.published = wire.ReadList(r, len(chain.Span{}), func(r *wire.Reader) chain.Span { return r.B32() })
	return n
}

// restore makes a height's next node as if it had run for its whole timer up
// to now. If it has a rival, that comes later and stops the timer there.
func (g *Game) restore(n savedNode) bool {
	if n.published != nil && !FoldsTo(n.Node, n.published, false) && !FoldsTo(n.Node, n.published, true) {
		return false
	}
	l := &g.levels[n.Height]
	if want := nodeID(len(l.facts)); g.add(n.Node, n.published) != want || n.timer < 0 || n.timer > g.ticks {
		return false
	}
	s := &l.states[len(l.states)-1]
	s.left, s.right, s.born = n.left, n.right, g.ticks-n.timer
	if n.proved && n.Height == 0 {
		g.markProved(nodeID(len(l.states) - 1))
	} else if n.proved {
		return false
	}
	return n.left == none && n.right == none || n.Height > 0 && n.hasChildrenAmong(len(g.levels[n.Height-1].facts))
}
