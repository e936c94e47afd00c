package chain

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Bisection gives a rivaled node its halves as children. It is not a move. The
// ledger makes one whenever a node has a rival and its halves have been published.
type Bisection struct {
	Node        Node
	Left, Right Span
}

// Children are the nodes that the bisection asserts. Node.Height must be positive.
func (b Bisection) Children() (left, right Node) {
	n := b.Node
	h := n.Height - 1
	return Node{n.Epoch, n.Start, h, n.Base, b.Left},
		Node{n.Epoch, n.Start + 1<<h, h, trace.RightBase(n.Base, b.Left), b.Right}
}

// GameChanges is all that one block did to the game's graph. It is enough to
// keep a copy of the graph, and far smaller than the moves that caused it, whose
// published spans and witnesses only the ledger needs. Each list is in the order
// in which it happened, and the lists can be replayed one after the other.
type GameChanges struct {
	Claims     []Span // their spans
	Bisections []Bisection
	Proofs     []Node
}

// A bisection is written as its node's place and its halves, from which the
// node's span follows. Every watcher is sent thousands in a block,
// and nearly all are of a rival or a child of the node before. So a first byte
// names such a place, and only any other is written out. A streamed frame's span does
// not follow from its halves, so it comes after them, and the first byte has withSpan added.
const (
	elsewhere = iota
	samePlace
	leftChild
	rightChild

	withSpan = 4

	minBisectionSize = 1 + 2*32
	maxBisectionSize = minBisectionSize + NodeSize - 32
)

// placeAfter is the place, with no span, that a first byte names after b.
func (b Bisection) placeAfter(first uint8) Node {
	n := b.Node
	switch first {
	case leftChild:
		n.Height--
	case rightChild:
		_, n = b.Children()
	}
	n.Span = Span{}
	return n
}

// firstByte is the one with which a bisection of n is written after b.
func (b Bisection) firstByte(n Node) uint8 {
	n.Span = Span{}
	for first := uint8(samePlace); first <= rightChild && b.Node.Height > 0; first++ {
		if b.placeAfter(first) == n {
			return first
		}
	}
	return elsewhere
}

// isStreamed reports whether b's node is a frame whose span is not the Join of its halves.
func (b Bisection) isStreamed() bool {
	return b.Node.Height == trace.FrameBits && b.Node.Span != Span(merkle.Pair(Hash(b.Left), Hash(b.Right)))
}

func (c *GameChanges) size() int {
	return 3*4 + 32*len(c.Claims) + maxBisectionSize*len(c.Bisections) + NodeSize*len(c.Proofs)
}

func (c *GameChanges) write(w *wire.Writer) {
	var last Bisection
	wire.WriteList(w, c.Claims, writeSpan)
	wire.WriteList(w, c.Bisections, func(b Bisection, w *wire.Writer) {
		first := last.firstByte(b.Node)
		streamed := b.isStreamed()
		if streamed {
			w.U8(first + withSpan)
		} else {
			w.U8(first)
		}
		if first == elsewhere {
			b.Node.writePlace(w)
		}
		w.B32(b.Left)
		w.B32(b.Right)
		if streamed {
			w.B32(b.Node.Span)
		}
		last = b
	})
	wire.WriteList(w, c.Proofs, Node.Write)
}

func readGameChanges(r *wire.Reader) GameChanges {
	var last Bisection
	next := func(r *wire.Reader) Bisection {
		last = readBisection(r, last)
		return last
	}
	return GameChanges{readSpans(r), wire.ReadList(r, minBisectionSize, next), wire.ReadList(r, NodeSize, ReadNode)}
}

// readBisection refuses any first byte but the one that would be written, so that a block has one encoding.
func readBisection(r *wire.Reader, last Bisection) (b Bisection) {
	first := r.U8()
	first, streamed := first&^withSpan, first&withSpan != 0
	if first == elsewhere {
		b.Node = readPlace(r)
	} else if last.Node.Height > 0 {
		b.Node = last.placeAfter(first)
	}
	b.Left, b.Right = r.B32(), r.B32()
	span, ok := trace.Join(b.Node.Start, b.Node.Height, b.Left, b.Right)
	if streamed {
		span = r.B32()
	}
	b.Node.Span = span
	if !ok || streamed != b.isStreamed() || b.Node.Height == 0 || last.firstByte(b.Node) != first {
		r.Fail()
	}
	return b
}
