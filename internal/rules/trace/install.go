package trace

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// An epoch may install a guest. Its start is still the last epoch's end, and its first base is made from that.
// But its first step finds fresh registers, and the new image in place of all memory below abi.Balances.
// If the image clears, that step also finds zeros from abi.Scratch up, so that only the balances are left.

// The memory below abi.Balances is the leftmost subtree of GuestHeight, and a piece of an image lies in one of PieceHeight.
const (
	GuestHeight = 20
	PieceHeight = 10
	PieceSize   = 32 << PieceHeight
)

// Image is the memory below abi.Balances. It is zero apart from its pieces.
type Image []Piece

// Piece is at most PieceSize bytes, at a multiple of that size.
type Piece struct {
	Address uint64
	Data    []byte
}

// Clearing is m with a last, empty piece at abi.Scratch, which stands for zeros from there to the end of memory.
func (m Image) Clearing() Image { return append(slices.Clip(m), Piece{Address: abi.Scratch}) }

// Clears reports whether Clearing made m.
func (m Image) Clears() bool { return len(m) > 0 && m[len(m)-1].Address == abi.Scratch }

// Root is the root of the memory below abi.Balances, or zero for an image with no pieces.
func (m Image) Root() merkle.Hash {
	if len(m) == 0 {
		return merkle.Hash{}
	}
	if m.Clears() {
		m = m[:len(m)-1]
	}
	roots := make([]merkle.Hash, abi.Balances/PieceSize)
	for i := range roots {
		roots[i] = merkle.Zero(PieceHeight)
	}
	for _, p := range m {
		chunks := make([]merkle.Hash, (len(p.Data)+31)/32)
		for i := range chunks {
			copy(chunks[i][:], p.Data[32*i:])
		}
		roots[p.Address/PieceSize] = merkle.Root(chunks, PieceHeight)
	}
	return merkle.Root(roots, GuestHeight-PieceHeight)
}

// FreshRegisters are those with which a guest first starts.
func FreshRegisters() Registers {
	const stackPointer = 2
	return Registers{stackPointer: abi.MemoryEnd}
}

// Opening splits a state into what an installation replaces, and what it keeps. It goes before each witness of that epoch's first frame.
type Opening struct {
	Registers, Guest merkle.Hash
	Kept             [MemoryHeight - GuestHeight]merkle.Hash
	// Halves are those of Kept[1], if the image clears: the later balances, and scratch. Kept[0] is the earlier balances, and Kept[2] all the rest.
	Halves []merkle.Hash
}

// OpeningSize is the length of an encoded Opening without Halves.
const OpeningSize = 32 * (2 + MemoryHeight - GuestHeight)

func openingSize(clears bool) int {
	if clears {
		return OpeningSize + 2*32
	}
	return OpeningSize
}

func (o Opening) root() StateRoot {
	return NewStateRoot(o.Registers, merkle.Climb(o.Guest, 0, o.Kept[:]))
}

// Bytes encodes o.
func (o Opening) Bytes() []byte {
	var w wire.Writer
	for _, h := range slices.Concat([]merkle.Hash{o.Registers, o.Guest}, o.Kept[:], o.Halves) {
		w.B32(h)
	}
	return w
}

// readOpening stops before any Halves.
func readOpening(r *wire.Reader) Opening {
	return Opening{Registers: r.B32(), Guest: r.B32(), Kept: [...]merkle.Hash{r.B32(), r.B32(), r.B32()}}
}

// First is the state that an epoch's first step finds, as far as the leaf at a position depends on it.
// It takes the opening off the witness, and reports false if that is not the start's.
func (in EpochInputs) First(at uint64, witness []byte) (first StateRoot, rest []byte, ok bool) {
	if in.Install == (merkle.Hash{}) || at >= FrameLeaves {
		return in.Start, witness, true
	}
	if len(witness) < openingSize(in.Clears) {
		return first, nil, false
	}
	r, fresh := wire.NewReader(witness), FreshRegisters()
	before := readOpening(r)
	after := Opening{Registers: fresh.Root(), Guest: in.Install, Kept: before.Kept}
	ok = before.root() == in.Start
	if in.Clears {
		balances, scratch := r.B32(), r.B32()
		ok = ok && merkle.Pair(balances, scratch) == before.Kept[1]
		after.Kept[1], after.Kept[2] = merkle.Pair(balances, merkle.Zero(GuestHeight)), merkle.Zero(MemoryHeight-1)
	}
	return after.root(), witness[openingSize(in.Clears):], ok
}

// WithoutOpening takes any opening off a witness that the judge has accepted.
func WithoutOpening(installs bool, at uint64, witness []byte) []byte {
	if !installs || at >= FrameLeaves {
		return witness
	}
	// Nothing but an opening's Halves can hash to its Kept[1].
	r := wire.NewReader(witness)
	kept := readOpening(r).Kept[1]
	return witness[min(openingSize(merkle.Pair(r.B32(), r.B32()) == kept), len(witness)):]
}
