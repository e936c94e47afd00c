// Package parts is the format in which Kestrel's states and inboxes travel to and
// from the replicas. A part never changes, and whoever knows the root of its state
// or inbox can check it as it arrives, by hashing alone and in any order.
//
// A state's root is the parent of the registers' root and the memory's. The memory's
// tree is cut into 2,048 subtrees of 128 KiB, and each that is not all zeros is
// a part. One more part, the index, holds the registers and the hashes of those
// subtrees. So the root vouches for the index, and the index for the rest.
//
// A part of memory is named by its hash and not by its place or its epoch. One that
// two states share is therefore stored once and sent once.
//
// It is encoded as the byte 1 and its memory, without the zeros at the end. An index
// is the byte 1, the 32 registers (8 bytes each), a count (4), and the place (4) and
// hash (32) of each part, in order. Integers are little-endian.
//
// An inbox grows with every block, so it has no index. Each of its parts carries
// the hashes that lead from its messages to the root (see inbox.go).
package parts

import (
	"bytes"
	"errors"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The shape of a state.
const (
	Height      = 12           // of a part's tree of chunks
	Span        = 32 << Height // the bytes of memory that a part covers
	IndexHeight = trace.MemoryHeight - Height
	Places      = 1 << IndexHeight

	// MaxSize is the size of the largest encoded part. Every index and every part of an inbox is smaller.
	MaxSize = 1 + Span
)

// version is the first byte of every encoded part.
const version = 1

// ErrFalse reports bytes that are not the part that they were given for.
var ErrFalse = errors.New("the part does not match its hash")

// checkMemory returns nil if data is the one encoding of the memory with the given hash.
func checkMemory(hash merkle.Hash, data []byte, root func([]merkle.Hash, int) merkle.Hash) error {
	memory, err := Memory(data)
	if err != nil {
		return err
	}
	if root(chunksOf(memory), Height) != hash {
		return ErrFalse
	}
	return nil
}

func chunksOf(data []byte) []merkle.Hash {
	chunks := make([]merkle.Hash, (len(data)+31)/32)
	for i := range chunks {
		copy(chunks[i][:], data[32*i:])
	}
	return chunks
}

// Encode is the part that holds Span bytes of memory. It leaves out the zeros
// at their end, which keeps the states of a small chain small.
func Encode(memory *[Span]byte) []byte {
	return append([]byte{version}, bytes.TrimRight(memory[:], "\x00")...)
}

// Memory is the inverse of Encode, but for the zeros at the end. It shares
// data's bytes, and checks no hash.
func Memory(data []byte) ([]byte, error) {
	memory, err := payload(data)
	if err == nil && (len(memory) == 0 || len(memory) > Span || memory[len(memory)-1] == 0) {
		return nil, ErrFalse
	}
	return memory, err
}

func payload(data []byte) ([]byte, error) {
	switch {
	case len(data) == 0:
		return nil, ErrFalse
	case data[0] != version:
		return nil, wire.CheckVersion("the part", data[0], version)
	}
	return data[1:], nil
}

// Index lists the parts of a state.
type Index struct {
	Registers trace.Registers
	Entries   []Entry // in order of place, without those that are all zeros
}

// Entry says which part holds the memory from address Place x Span on.
type Entry struct {
	Place uint32
	Hash  merkle.Hash
}

// ID names the entry's part.
func (e Entry) ID() ID { return ID{Kind: OfMemory, Hash: e.Hash} }

// Root is the root of the state that x describes.
func (x *Index) Root() trace.StateRoot {
	level := make([]merkle.Hash, Places)
	for i := range level {
		level[i] = merkle.Zero(Height)
	}
	for _, e := range x.Entries {
		level[e.Place] = e.Hash
	}
	return trace.NewStateRoot(x.Registers.Root(), merkle.RootBy(pairRuns, level, IndexHeight))
}

// pairRuns hashes a run of equal pairs once, since most of a state is empty.
func pairRuns(parents, children []merkle.Hash) {
	var left, right, parent merkle.Hash
	for i := range len(children) / 2 {
		if i == 0 || children[2*i] != left || children[2*i+1] != right {
			left, right = children[2*i], children[2*i+1]
			parent = merkle.Pair(left, right)
		}
		parents[i] = parent
	}
}

// IDs names the parts that x lists, each once.
func (x *Index) IDs() []ID {
	ids, seen := make([]ID, 0, len(x.Entries)), map[merkle.Hash]bool{}
	for _, e := range x.Entries {
		if !seen[e.Hash] {
			ids, seen[e.Hash] = append(ids, e.ID()), true
		}
	}
	return ids
}

// Encode is the index as a part.
func (x *Index) Encode() []byte {
	w := wire.Writer{version}
	for _, register := range x.Registers {
		w.U64(register)
	}
	wire.WriteList(&w, x.Entries, func(e Entry, w *wire.Writer) { w.U32(e.Place); w.B32(e.Hash) })
	return w
}

// DecodeIndex is the inverse of Encode, for the state with the given root only.
func DecodeIndex(root trace.StateRoot, data []byte) (*Index, error) {
	encoded, err := payload(data)
	if err != nil {
		return nil, err
	}
	r, x := wire.NewReader(encoded), new(Index)
	for i := range x.Registers {
		x.Registers[i] = r.U64()
	}
	x.Entries = wire.ReadList(r, 36, func(r *wire.Reader) Entry { return Entry{r.U32(), r.B32()} })
	for i, e := range x.Entries {
		if e.Place >= Places || i > 0 && e.Place <= x.Entries[i-1].Place || e.Hash == merkle.Zero(Height) {
			return nil, ErrFalse
		}
	}
	if r.Done() != nil || x.Root() != root {
		return nil, ErrFalse
	}
	return x, nil
}
