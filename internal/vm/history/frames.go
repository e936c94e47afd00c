//go:build !(mips || mips64 || ppc64 || s390x)

package history

import (
	"math/bits"
	"unsafe"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// hasher does what trace.SealOf and trace.Fold do, for many frames in
// each batch of hashes. What it returns lasts until the same method's next call.
type hasher struct {
	streamed          bool
	states, ends, row []merkle.Hash
}

// chunks is the same memory as values. On a little-endian processor, which the
// build constraint above insists on, registers and effects lie there just as
// they are encoded, and not copying them saves a tenth of all the work.
func chunks[T trace.Registers | machine.Frame](values []T) []merkle.Hash {
	perValue := int(unsafe.Sizeof(values[0]) / unsafe.Sizeof(merkle.Hash{}))
	return unsafe.Slice((*merkle.Hash)(unsafe.Pointer(&values[0])), len(values)*perValue)
}

// word is a uint64 as it lies in memory. It needs no alignment, so a log of them has no gaps.
type word = [8]byte

// valuesOf is the same memory as a tile.
func valuesOf[V word | merkle.Hash](tile *machine.Tile) []V {
	var value V
	return unsafe.Slice((*V)(unsafe.Pointer(tile)), machine.TileSize/unsafe.Sizeof(value))
}

// seals is the seal of each frame, given its registers and its memory's root.
func (h *hasher) seals(registers []trace.Registers, memory []merkle.Hash) []merkle.Hash {
	if h.streamed {
		const each = 10 // chunks: the registers, the root of memory, and room for padding
		h.row = resize(h.row, each*len(registers))
		for f := range registers {
			n := copy(h.row[each*f:], chunks(registers[f:f+1]))
			h.row[each*f+n] = memory[f]
		}
		h.states = resize(h.states, len(registers))
		batchhash.Sums(h.states, h.row, 32*(each-1))
		return h.states
	}
	h.states = resize(h.states, len(registers)<<(trace.RegistersHeight-1))
	batchhash.Pairs(h.states, chunks(registers))
	reduce(h.states, trace.RegistersHeight-1)
	for f := len(registers) - 1; f >= 0; f-- {
		h.states[2*f], h.states[2*f+1] = h.states[f], memory[f]
	}
	return reduce(h.states[:2*len(registers)], 1)
}

// spans is the span of each frame. Effects lie packed in twos already, so the
// frames are the row at height 1, once the last chunk of each is overwritten
// with the hash of its last effect and its seal.
func (h *hasher) spans(frames []machine.Frame, seals []merkle.Hash) []merkle.Hash {
	if h.streamed {
		return h.streamedSpans(frames, seals)
	}
	h.ends = resize(h.ends, 2*len(frames))
	for f := range frames {
		h.ends[2*f], h.ends[2*f+1] = merkle.Hash(frames[f][trace.FrameSteps-1].Leaf()), seals[f]
	}
	packed := chunks(frames)
	for f, end := range reduce(h.ends, 1) {
		packed[(f+1)*trace.FrameLeaves/2-1] = end
	}
	h.row = resize(h.row, len(packed)/2)
	batchhash.Pairs(h.row, packed)
	return reduce(h.row, trace.FrameBits-2)
}

// streamedSpans pads each frame in the place of its seal.
func (h *hasher) streamedSpans(frames []machine.Frame, seals []merkle.Hash) []merkle.Hash {
	h.ends, h.row = resize(h.ends, len(frames)), resize(h.row, 4*len(frames))
	batchhash.Sums(h.ends, chunks(frames), trace.FrameSteps*trace.EffectSize)
	for f := range frames {
		h.row[4*f], h.row[4*f+1], h.row[4*f+2][0] = h.ends[f], seals[f], 1
	}
	batchhash.Sums(h.ends, h.row, 2*32+1)
	return h.ends
}

// reduce replaces a row of nodes by the row that lies some heights above it.
func reduce(row []merkle.Hash, heights int) []merkle.Hash {
	for range heights {
		batchhash.Pairs(row, row)
		row = row[:len(row)/2]
	}
	return row
}

// resize keeps as many of the values as fit. It doubles their room where append would add
// a quarter, since each move of a row of megabytes is to memory that the kernel has yet to map.
func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		s = append(make([]T, 0, 1<<bits.Len(uint(n-1))), s...)
	}
	return s[:n]
}
