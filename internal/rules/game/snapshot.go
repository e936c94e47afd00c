package game

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

const nodeSize = 8 + 32 + 32 + 3*4 + 1 + 4

// AppendBinary appends a snapshot of the game, taken between two blocks. The
// same blocks always give the same bytes. It never fails.
func (g *Game) AppendBinary(b []byte) ([]byte, error) { return g.appendSnapshot(b, true), nil }

// AppendMirror appends a snapshot without the published spans, which make up
// most of a large game. It can be read and can Follow, but cannot be played on.
func (g *Game) AppendMirror(b []byte) []byte { return g.appendSnapshot(b, false) }

func (g *Game) appendSnapshot(b []byte, withPublished bool) []byte {
	w := wire.Writer(b)
	w.U64(g.epoch)
	w.B32(g.start)
	w.U64(g.window)
	w.U32(uint32(g.ticks))
	w.U32(uint32(g.winner))
	w.U8(uint8(len(g.levels) - 1))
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
			if !withPublished || s.bisected() || len(published) < 2 {
				published = nil
			}
			wire.WriteList(&w, published, func(span merkle.Hash, w *wire.Writer) { w.B32(span) })
		}
	}
	return w
}

// UnmarshalBinary replaces the game with a snapshot. The game may be the zero value.
func (g *Game) UnmarshalBinary(data []byte) error {
	r := wire.NewReader(data)
	epoch, start, window := r.U64(), r.B32(), r.U64()
	ticks, winner, bits := int32(r.U32()), nodeID(r.U32()), int(r.U8())
	if ticks < 0 || bits > merkle.MaxHeight {
		return wire.ErrMalformed
	}
	read := New(epoch, start, bits, window)
	read.ticks, read.winner = ticks, winner
	for h := range read.levels {
		for range r.Len(nodeSize) {
			if !read.readNode(r, h) {
				return wire.ErrMalformed
			}
		}
		read.levels[h].old = nodeID(len(read.levels[h].facts))
	}
	if r.Done() != nil || winner < none || winner >= read.claims().old {
		return wire.ErrMalformed
	}
	read.sum()
	*g = *read
	return nil
}

// readNode makes a height's next node as if it had run for its whole timer up
// to now. If it has a rival, that comes later and stops the timer there.
func (g *Game) readNode(r *wire.Reader, height int) bool {
	n := g.Root(merkle.Hash{})
	n.Height, n.Start, n.Base, n.Span = height, r.U64(), r.B32(), r.B32()
	left, right, timer, proved := nodeID(r.U32()), nodeID(r.U32()), int32(r.U32()), r.Bool()
	published := wire.ReadList(r, len(merkle.Hash{}), func(r *wire.Reader) merkle.Hash { return r.B32() })
	if published != nil && !foldsTo(n, published) {
		return false
	}

	l := &g.levels[height]
	if want := nodeID(len(l.facts)); g.add(n, published) != want || timer < 0 || timer > g.ticks {
		return false
	}
	s := &l.states[len(l.states)-1]
	s.left, s.right, s.born = left, right, g.ticks-timer
	if proved && height == 0 {
		g.markProved(nodeID(len(l.states) - 1))
	} else if proved {
		return false
	}
	return left == none && right == none || height > 0 && min(left, right) >= 0 && max(left, right) < g.levels[height-1].old
}
