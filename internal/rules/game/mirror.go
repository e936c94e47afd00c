package game

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A validator that restarts must download the game at its share of a link, so a
// mirror's encoding holds nothing that can be worked out. A node's start and base
// follow from a parent, and the span of a bisected node from its children.
const (
	mirrorVersion = 1
	// MirrorNodeSize is the bytes that a node takes on average, when half are bisected.
	MirrorNodeSize = 4 + 1 + 1 + (2*4+32)/2
)

// AppendMirror appends what ReadMirror needs. Call it between two blocks.
func (g *Game) AppendMirror(b []byte) []byte {
	w := wire.Writer(b)
	w.U8(mirrorVersion)
	g.writeHead(&w)
	for h := range g.levels {
		l := &g.levels[h]
		w.Len(len(l.facts))
		for id, f := range l.facts {
			s := &l.states[id]
			w.U32(uint32(s.timer(g.ticks)))
			w.Bool(s.proved)
			if w.Bool(s.bisected()); s.bisected() {
				w.U32(uint32(s.left))
				w.U32(uint32(s.right))
			} else {
				w.B32(f.span)
			}
		}
	}
	return w
}

// ReadMirror returns a game without the published spans. It can be read and can
// Follow, but cannot be played on.
func ReadMirror(data []byte) (*Game, error) {
	r := wire.NewReader(data)
	if err := wire.CheckVersion("the game's graph", r.U8(), mirrorVersion); err != nil {
		return nil, err
	}
	g, ok := readHead(r)
	if !ok {
		return nil, wire.ErrMalformed
	}
	levels := make([][]savedNode, len(g.levels))
	for h := range levels {
		levels[h] = wire.ReadList(r, 4+1+1+2*4, func(r *wire.Reader) savedNode {
			n := savedNode{Node: g.Root(chain.Span{}), timer: int32(r.U32()), proved: r.Bool(), left: none, right: none}
			if n.Height = h; !r.Bool() {
				n.Span = r.B32()
			} else if n.left, n.right = nodeID(r.U32()), nodeID(r.U32()); h == 0 || !n.hasChildrenAmong(len(levels[h-1])) {
				r.Fail()
			}
			return n
		})
	}
	if r.Done() != nil || !completeNodes(levels) {
		return nil, wire.ErrMalformed
	}
	for h, nodes := range levels {
		for _, n := range nodes {
			ok = ok && g.restore(n)
		}
		g.levels[h].old = nodeID(len(nodes))
	}
	if !ok || !g.finishReading() {
		return nil, wire.ErrMalformed
	}
	return g, nil
}

// completeNodes works out what the encoding leaves out. Bases depend on spans, and spans on starts.
func completeNodes(levels [][]savedNode) (ok bool) {
	each := func(height int, do func(parent, left, right *savedNode)) {
		for i := range levels[height] {
			if n := &levels[height][i]; n.left != none {
				do(n, &levels[height-1][n.left], &levels[height-1][n.right])
			}
		}
	}
	top, ok := len(levels)-1, true
	for h := top; h > 0; h-- {
		each(h, func(n, left, right *savedNode) { left.Start, right.Start = n.Start, n.Start+1<<(h-1) })
	}
	for h := 1; h <= top; h++ {
		each(h, func(n, left, right *savedNode) {
			span, joins := trace.Join(n.Start, h, left.Span, right.Span)
			n.Span, ok = span, ok && joins
		})
	}
	for h := top; h > 0; h-- {
		each(h, func(n, left, right *savedNode) { left.Base, right.Base = n.Base, trace.RightBase(n.Base, left.Span) })
	}
	return ok
}
