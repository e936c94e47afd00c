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

// MaxNameSize is the length of the longest encoding of a name.
const MaxNameSize = 1 + nodeSize

const minNameSize = 1 + 8 + 4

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

// WriteNames writes a list of the names of game moves.
func WriteNames(w *wire.Writer, names []Name) { wire.WriteList(w, names, Name.write) }

// ReadNames reads what WriteNames wrote, and refuses more than limit names.
func ReadNames(r *wire.Reader, limit int) []Name {
	n := r.Len(minNameSize)
	if n > limit {
		r.Fail()
		return nil
	}
	names := make([]Name, n)
	for i := range names {
		names[i] = readName(r)
	}
	return names
}

func (n Name) write(w *wire.Writer) {
	w.U8(uint8(n.Kind))
	switch n.Kind {
	case KindClaim:
		w.U64(n.Node.Epoch)
		w.B32(n.Node.Span)
	case KindPayPage:
		w.U64(n.Node.Epoch)
		w.U32(n.Page)
	default:
		n.Node.write(w)
	}
}

func readName(r *wire.Reader) Name {
	n := Name{Kind: Kind(r.U8())}
	switch n.Kind {
	case KindClaim:
		n.Node = Node{Epoch: r.U64(), Span: r.B32()}
	case KindPayPage:
		n.Node, n.Page = Node{Epoch: r.U64()}, r.U32()
	case KindSplit, KindProve:
		n.Node = readNode(r)
	default:
		r.Fail()
	}
	return n
}
