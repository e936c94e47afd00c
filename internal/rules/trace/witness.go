package trace

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// Witness is what the judge needs to decide one leaf. A leaf has exactly one.
//
// The base of the leaf at a position is the start state, chained by RightBase
// with one span for each set bit of the position, from the highest down. The
// bits below FrameBits stand for the frame's earlier leaves, and the next set
// bit for the span that ends with the previous seal. The witness opens those.
type Witness struct {
	Base    Base     // of the span that ends with the previous seal; zero in the first frame
	Path    []Span   // from that seal up to that span; SealHeight(at) long
	Effects []Effect // the frame's leaves before this one

	// The state at the previous seal, or in the first frame the start state.
	Registers Registers
	Memory    merkle.Multiproof // the chunk at index i holds the addresses from 32i
	Inbox     merkle.Multiproof
}

// SealHeight is the height of the largest span that ends where the frame of
// the leaf at a position starts, or 0 in the first frame.
func SealHeight(at uint64) int {
	if at < FrameLeaves {
		return 0
	}
	return bits.TrailingZeros64(at &^ FrameSteps)
}

// Source is what a prover knows about the frame of the leaf to be proved.
type Source struct {
	// Span is asked only for spans that end at or before the frame's start.
	Span    Spans
	Effects []Effect // the frame's steps, at least up to the leaf

	// The state as the frame starts. In the first frame that is the state under
	// EpochInputs.Start, whose pc is not yet the entry point.
	Registers Registers
	Memory    merkle.Nodes
	Inbox     merkle.Nodes
}

// NewWitness builds the witness for the leaf at a position. It uses only the
// Program and Start of inputs.
func NewWitness(inputs EpochInputs, at uint64, src Source) *Witness {
	w := &Witness{Effects: src.Effects[:at%FrameLeaves], Registers: src.Registers}
	if height := SealHeight(at); height > 0 {
		frame := at &^ FrameSteps
		w.Base = inputs.Start.Base()
		for h := bits.Len64(frame) - 1; h > height; h-- {
			if frame>>h&1 == 1 {
				w.Base = RightBase(w.Base, src.Span(frame>>(h+1)<<(h+1), h))
			}
		}
		w.Path = src.Span.PathBefore(frame)
	}
	memory, inbox := w.Needs(inputs.Program, at, func(index uint32) merkle.Hash {
		return src.Memory(0, uint64(index))
	})
	w.Memory = merkle.Prove(src.Memory, MemoryHeight, memory)
	w.Inbox = merkle.Prove(src.Inbox, InboxHeight, inbox)
	return w
}

// Before is the registers as the leaf at a position finds them.
func (w *Witness) Before(p Program, at uint64) Registers {
	r := w.Registers
	if at < FrameLeaves {
		r[0] = p.Entry
	}
	for _, e := range w.Effects {
		r.Apply(e)
	}
	return r
}

// Needs lists the chunks of memory and of the inbox that w must show, no more
// and no fewer. A seal needs those that its frame wrote. A step needs its
// instruction's, which code supplies, and the one that it would load or store.
func (w *Witness) Needs(p Program, at uint64, code func(index uint32) merkle.Hash) (memory, inbox []uint32) {
	if IsSeal(at) {
		for _, e := range w.Effects {
			if e.Word.IsMemory() {
				memory = append(memory, uint32(e.Word/4))
			}
		}
	} else if r := w.Before(p, at); p.IsCode(r[0]) {
		memory = append(memory, uint32(r[0]/32))
		chunk := code(memory[0])
		switch address := operand(binary.LittleEndian.Uint32(chunk[r[0]%32:]), r); {
		case address >= abi.MemoryStart && address < abi.MemoryEnd:
			memory = append(memory, uint32(address/32))
		case address >= abi.Inbox && address < abi.InboxEnd:
			inbox = append(inbox, uint32((address-abi.Inbox)/32))
		}
	}
	slices.Sort(memory)
	return slices.Compact(memory), inbox
}

// operand is the address that an instruction with the opcode of a load or a
// store names, legal or not. For any other it is zero, which is a bad address.
func operand(instruction uint32, r Registers) uint64 {
	r[0] = 0
	base, offset := r[instruction>>15&31], int32(instruction)>>20
	switch instruction & 0x7f {
	case 0x03:
		return base + uint64(offset)
	case 0x23:
		return base + uint64(offset&^31|int32(instruction>>7&31))
	}
	return 0
}
