package history

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/machine"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// hasher does what trace.Registers.Root and trace.Join do, for many frames in
// each batch of hashes. What it returns lasts until the same method's next call.
type hasher struct {
	states, leaves []merkle.Hash
}

// seals is the seal of each frame, given its registers and its memory's root.
func (h *hasher) seals(registers []trace.Registers, memory []merkle.Hash) []merkle.Hash {
	h.states = resize(h.states, len(registers)<<trace.RegistersHeight)
	for f := range registers {
		chunks := h.states[f<<trace.RegistersHeight:]
		for i, value := range &registers[f] {
			binary.LittleEndian.PutUint64(chunks[i/4][i%4*8:], value)
		}
	}
	reduce(h.states, trace.RegistersHeight)
	for f := len(registers) - 1; f >= 0; f-- {
		h.states[2*f], h.states[2*f+1] = h.states[f], memory[f]
	}
	return reduce(h.states[:2*len(registers)], 1)
}

// spans is the span of each frame.
func (h *hasher) spans(frames []machine.Frame, seals []merkle.Hash) []merkle.Hash {
	h.leaves = resize(h.leaves, len(frames)*trace.FrameLeaves)
	for f := range frames {
		leaves := h.leaves[f*trace.FrameLeaves:]
		for i, effect := range frames[f][:trace.FrameSteps] {
			leaves[i] = effect.Leaf()
		}
		leaves[trace.FrameSteps] = seals[f]
	}
	return reduce(h.leaves, trace.FrameBits)
}

// reduce replaces a row of nodes by the row that lies some heights above it.
func reduce(row []merkle.Hash, heights int) []merkle.Hash {
	for range heights {
		merkle.Pairs(row, row)
		row = row[:len(row)/2]
	}
	return row
}

func resize(s []merkle.Hash, n int) []merkle.Hash { return slices.Grow(s[:0], n)[:n] }
