package trace_test

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func frameOf(streamed bool) (leaves []trace.Span) {
	for i := range uint64(trace.FrameSteps) {
		leaves = append(leaves, trace.Effect{PC: uint32(4 * i), Word: 1, Value: ^i}.LeafAt(128+i, streamed))
	}
	return append(leaves, trace.Span{'s', 31: 's'})
}

func TestAStreamedFrameIsHashedAsTheManualSays(t *testing.T) {
	leaves := frameOf(true)
	var effects []byte
	for _, leaf := range leaves[:63] {
		effects = append(effects, leaf[:16]...)
	}
	digest := sha256.Sum256(effects)
	if got, ok := trace.Fold(128, 6, leaves, true); !ok || got != sha256.Sum256(slices.Concat(digest[:], leaves[63][:], []byte{1})) {
		t.Error("the span is wrong")
	}
	if e, ok := trace.ParseEffect(leaves[62]); !ok || e.Leaf() != frameOf(false)[62] || string(leaves[62][16:]) != "streamed frame 1" {
		t.Error("the mark is wrong")
	}
	registers, memory := trace.Registers{1, 31: 2}, merkle.Hash{3}
	flat, _ := binary.Append(nil, binary.LittleEndian, registers)
	if trace.SealOf(&registers, memory, true) != sha256.Sum256(append(flat, memory[:]...)) {
		t.Error("the seal is wrong")
	}
}

// Rivals must differ in a child, and a span must have one set of leaves.
func TestEveryBitOfAStreamedFrameCounts(t *testing.T) {
	want, _ := trace.Fold(0, 6, frameOf(true), true)
	for bit := range 64 * 256 {
		leaves, leaf, place := frameOf(true), bit/256, bit%256/8
		leaves[leaf][place] ^= 1 << (bit % 8)
		got, ok := trace.Fold(0, 6, leaves, true)
		left, leftOK := trace.Fold(0, 5, leaves[:32], true)
		right, rightOK := trace.Fold(32, 5, leaves[32:], true)
		joined, _ := trace.Join(0, 6, left, right)
		if ok != (leftOK && rightOK) || ok && (got == want || got == joined != (leaf == 62 && place >= 16)) {
			t.Fatalf("with byte %d of leaf %d changed, it folds to %v, %t", place, leaf, got, ok)
		}
	}
}

func TestTheMarkMeansNothingInAnyOtherList(t *testing.T) {
	marked := frameOf(true)
	for height, spans := range map[int][]trace.Span{6: marked[32:], 7: slices.Concat(marked, frameOf(false)), 12: marked} {
		left, _ := trace.Fold(0, height-1, spans[:len(spans)/2], true)
		right, _ := trace.Fold(1<<(height-1), height-1, spans[len(spans)/2:], true)
		if got, ok := trace.Fold(0, height, spans, true); !ok || merkle.Hash(got) != merkle.Pair(merkle.Hash(left), merkle.Hash(right)) {
			t.Errorf("%d spans under height %d are not joined by halves", len(spans), height)
		}
	}
}

func TestAllButTheLastFrameAreStreamed(t *testing.T) {
	for at := range uint64(256) {
		if (trace.EpochInputs{Bits: 8, Streamed: true}).Streams(at) != (at < 192) || (trace.EpochInputs{Bits: 8}).Streams(at) {
			t.Errorf("wrong about leaf %d", at)
		}
	}
}

func TestSpansJoinEachFrameByItsOwnKind(t *testing.T) {
	leaves := slices.Concat(frameOf(false), frameOf(true))
	fold := trace.Spans(func(start uint64, height int) trace.Span {
		span, _ := trace.Fold(start, height, leaves[start:][:1<<height], true)
		return span
	})
	for _, start := range []uint64{0, 64} {
		if got, ok := fold.Join(start, 6); !ok || got != fold(start, 6) {
			t.Errorf("wrong about the frame at %d", start)
		}
	}
}
