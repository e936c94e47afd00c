package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Name says what a game move is about, without the hashes or the witness that
// make it valid. The ledger can tell from the name alone whether it still needs
// such a move, and it takes at most one move of each name.
type Name struct {
	// Node is the node that the move answers. A claim sets only its Epoch and
	// Span, and a page only its Epoch.
	Node Node
	Page uint32
	Kind Kind
}

// MinNameSize is the length of the shortest encoding of a name.
const MinNameSize = 1 + 8 + 4

// NameOf names a game move. The name of any other move holds only its kind.
func NameOf(m Move) Name {
	name := Name{Kind: m.Kind()}
	switch m := m.(type) {
	case Claim:
		name.Node = Node{Epoch: m.Epoch, Span: m.Span}
	case Split:
		name.Node = m.Node
	case Prove:
		name.Node = m.Node
	case PayPage:
		name.Node, name.Page = Node{Epoch: m.Epoch}, m.Number
	}
	return name
}

// Write encodes the name of a game move.
func (n Name) Write(w *wire.Writer) {
	w.U8(uint8(n.Kind))
	switch n.Kind {
	case KindClaim:
		w.U64(n.Node.Epoch)
		w.B32(n.Node.Span)
	case KindPayPage:
		w.U64(n.Node.Epoch)
		w.U32(n.Page)
	default:
		n.Node.Write(w)
	}
}

// ReadName reads what Name.Write wrote.
func ReadName(r *wire.Reader) Name {
	n := Name{Kind: Kind(r.U8())}
	switch n.Kind {
	case KindClaim:
		n.Node = Node{Epoch: r.U64(), Span: r.B32()}
	case KindPayPage:
		n.Node, n.Page = Node{Epoch: r.U64()}, r.U32()
	case KindSplit, KindProve:
		n.Node = ReadNode(r)
	default:
		r.Fail()
	}
	return n
}
