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
	states, ends, row []merkle.Hash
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

// spans is the span of each frame. It starts at height 1, where effects are packed in twos.
func (h *hasher) spans(frames []machine.Frame, seals []merkle.Hash) []merkle.Hash {
	const width = trace.FrameLeaves / 2
	h.ends = resize(h.ends, 2*len(frames))
	for f := range frames {
		h.ends[2*f], h.ends[2*f+1] = frames[f][trace.FrameSteps-1].Leaf(), seals[f]
	}
	ends := reduce(h.ends, 1)
	h.row = resize(h.row, len(frames)*width)
	for f := range frames {
		frame, row := &frames[f], (*[width]merkle.Hash)(h.row[f*width:])
		for i := range width - 1 {
			frame[2*i].Put((*[trace.EffectSize]byte)(row[i][:]))
			frame[2*i+1].Put((*[trace.EffectSize]byte)(row[i][trace.EffectSize:]))
		}
		row[width-1] = ends[f]
	}
	return reduce(h.row, trace.FrameBits-1)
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
