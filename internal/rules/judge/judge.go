// Package judge decides one leaf of a history, given everything before it.
//
// A dispute ends at two rival leaves that share a base, which commits to all
// earlier leaves. The prover's witness opens that base to show the previous
// seal and the frame's leaves since, and opens the seal to show the few words
// that this leaf depends on. The judge checks those openings, and then works
// out the leaf for itself: for a step it executes one instruction, and for a
// seal it applies the frame's writes and hashes.
//
// If the base is true, exactly one leaf is accepted, with exactly one witness.
// If it is false the verdict does not matter, since a lie was told earlier, but
// it is still reached deterministically, in time bounded by the witness's size.
//
// The judge keeps no state. It shares the formats in package trace with the
// interpreter but none of its instruction code, so each is a check on the other.
package judge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// The reasons for which a proof is refused.
var (
	ErrPosition = errors.New("the position is outside the history")
	ErrEncoding = trace.ErrEncoding
	ErrChunks   = errors.New("the witness does not show exactly the chunks that the leaf needs")
	ErrInbox    = errors.New("the witness does not open the inbox")
	ErrBase     = errors.New("the witness does not open the base")
	ErrLeaf     = errors.New("the leaf is not what the machine does")
)

// Check returns nil if leaf is the true leaf at a position, given base.
func Check(inputs trace.EpochInputs, at uint64, base trace.Base, leaf trace.Span, witness []byte) error {
	if at>>inputs.Bits != 0 {
		return ErrPosition
	}
	first, witness, ok := inputs.First(at, witness)
	if !ok {
		return ErrBase
	}
	w, err := parse(inputs.Program, at, witness)
	if err != nil {
		return err
	}
	if root, ok := w.Inbox.Root(trace.InboxHeight); !ok || root != inputs.Inbox {
		return ErrInbox
	}
	if !opens(w, inputs, first, at, base) {
		return ErrBase
	}
	if want := decide(inputs.Program, at, w, inputs.Streams(at)); want != leaf {
		return fmt.Errorf("%w: want %v", ErrLeaf, want)
	}
	return nil
}

// parse decodes a witness and makes sure that it shows the right chunks, so
// that every later read finds its chunk.
func parse(p trace.Program, at uint64, witness []byte) (*trace.Witness, error) {
	w, err := trace.ParseWitness(at, witness)
	if err != nil {
		return nil, err
	}
	memory, inbox := w.Needs(p, at, func(index uint32) (code merkle.Hash) {
		if shown := w.Memory.Chunk(index); shown != nil {
			code = *shown
		}
		return code // if it is not shown, the comparison below fails
	})
	if !slices.Equal(memory, w.Memory.Indexes) || !slices.Equal(inbox, w.Inbox.Indexes) {
		return nil, ErrChunks
	}
	return w, nil
}

// opens reports whether base commits to the witness's state and effects.
func opens(w *trace.Witness, inputs trace.EpochInputs, first trace.StateRoot, at uint64, base trace.Base) bool {
	memory, ok := w.Memory.Root(trace.MemoryHeight)
	if !ok {
		return false
	}

	// First the base of the frame, from the seal before it.
	chain := inputs.Start.Base()
	if frame := at &^ trace.FrameSteps; frame == 0 {
		ok = trace.NewStateRoot(w.Registers.Root(), memory) == first
	} else {
		var span trace.Span
		span, ok = w.SpanBefore(frame, memory, inputs.Streamed)
		chain = trace.RightBase(w.Base, span)
	}

	// Then one span of the frame's leaves for each set bit of their number.
	var leaves []trace.Span
	for i, e := range w.Effects {
		leaves = append(leaves, e.LeafAt(uint64(i), inputs.Streams(at)))
	}
	for height := trace.FrameBits - 1; ok && height >= 0; height-- {
		if n := 1 << height; len(leaves) >= n {
			var span trace.Span
			span, ok = trace.Fold(at-uint64(len(leaves)), height, leaves[:n], inputs.Streamed)
			chain, leaves = trace.RightBase(chain, span), leaves[n:]
		}
	}
	return ok && chain == base
}

// decide is the leaf that follows from a witness.
func decide(p trace.Program, at uint64, w *trace.Witness, streamed bool) trace.Span {
	m, written := replay(p, at, w)
	if !trace.IsSeal(at) {
		return m.step().LeafAt(at, streamed)
	}
	memory, _ := written.Root(trace.MemoryHeight) // its shape is that of the proof that opens checked
	return trace.SealOf(&m.registers, memory, streamed)
}

// replay brings the witness's state forward over the frame's earlier leaves.
func replay(p trace.Program, at uint64, w *trace.Witness) (m *machine, memory *merkle.Multiproof) {
	memory = new(w.Memory)
	memory.Chunks = slices.Clone(memory.Chunks)
	m = &machine{program: p, registers: w.Before(p, at), memory: memory, inbox: &w.Inbox}
	for _, e := range w.Effects {
		if chunk := m.memory.Chunk(uint32(e.Word / 4)); chunk != nil && e.Word.IsMemory() {
			binary.LittleEndian.PutUint64(chunk[e.Word%4*8:], e.Value)
		}
	}
	return m, memory
}
