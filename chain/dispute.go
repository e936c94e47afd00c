package chain

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Bisection gives a rivaled node its halves as children. It is not a move. The
// ledger makes one whenever a node has a rival and its halves have been published.
type Bisection struct {
	Node        Node
	Left, Right Hash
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
	Claims     []Hash // their spans
	Bisections []Bisection
	Proofs     []Node
}

// bisectionSize leaves out the node's span, which follows from its halves.
const bisectionSize = nodeSize - 32 + 2*32

func (c *GameChanges) size() int {
	return 3*4 + 32*len(c.Claims) + bisectionSize*len(c.Bisections) + nodeSize*len(c.Proofs)
}

func (c *GameChanges) write(w *wire.Writer) {
	wire.WriteList(w, c.Claims, writeHash)
	wire.WriteList(w, c.Bisections, Bisection.write)
	wire.WriteList(w, c.Proofs, Node.write)
}

func readGameChanges(r *wire.Reader) GameChanges {
	return GameChanges{readHashes(r), wire.ReadList(r, bisectionSize, readBisection), wire.ReadList(r, nodeSize, readNode)}
}

func (b Bisection) write(w *wire.Writer) {
	b.Node.writePlace(w)
	w.B32(b.Left)
	w.B32(b.Right)
}

func readBisection(r *wire.Reader) Bisection {
	b := Bisection{readPlace(r), r.B32(), r.B32()}
	span, ok := trace.Join(b.Node.Start, b.Node.Height, b.Left, b.Right)
	if b.Node.Span = span; !ok || b.Node.Height == 0 {
		r.Fail()
	}
	return b
}
