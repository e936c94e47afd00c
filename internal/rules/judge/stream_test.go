package judge_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func TestAStreamedHistoryIsProvedAndEndsInTheSameState(t *testing.T) {
	plain := accumulate(t)
	e := plain.Streamed(t)
	e.ProveAll(t)
	if e.Span(511, 0) != plain.End().Root().Seal() || e.Span(448, 6) != plain.Span(448, 6) || e.Span(384, 6) == plain.Span(384, 6) {
		t.Error("the last frame, and only that, should be the same in both formats")
	}
	for height := 1; height <= 9; height++ {
		for start := uint64(0); start < 512; start += 1 << height {
			if span, ok := trace.Spans(e.Span).Join(start, height); !ok || span != e.Span(start, height) {
				t.Fatalf("the span of height %d at %d does not follow from those below", height, start)
			}
		}
	}
}

func TestStreamedHaltedFramesAreProvedAtEveryHeight(t *testing.T) {
	e := run(t, image([]uint32{addi(1, 0, 1), ebreak}, nil), 32).Streamed(t)
	for height := range 32 {
		for _, at := range []uint64{1<<height - 1, 1 << height, 1<<height + 62, 1<<height + 63, 1<<32 - 1<<height, 1<<32 - 1<<height - 1} {
			e.ProveLeaf(t, at)
		}
	}
}

// The two histories share their first 62 leaves, so that is where a liar who uses the wrong format is met.
func TestTheOtherFormatIsALie(t *testing.T) {
	plain := accumulate(t)
	streamed := plain.Streamed(t)
	const at = trace.FrameSteps - 1
	for _, err := range []error{
		judge.Check(plain.EpochInputs, at, plain.Base(at), streamed.Span(at, 0), streamed.Witness(at)),
		judge.Check(streamed.EpochInputs, at, streamed.Base(at), plain.Span(at, 0), plain.Witness(at)),
	} {
		if !errors.Is(err, judge.ErrLeaf) {
			t.Errorf("got %v, want %v", err, judge.ErrLeaf)
		}
	}
}

func TestNoByteOfAStreamedWitnessCanChange(t *testing.T) {
	e := accumulate(t).Streamed(t)
	for _, at := range []uint64{63, 64, 190, sealLeaf, 256, 448, 511} {
		base, leaf, witness := e.Base(at), e.Span(at, 0), e.Witness(at)
		for i := range witness {
			altered := bytes.Clone(witness)
			altered[i] ^= 1 << (i % 7)
			if judge.Check(e.EpochInputs, at, base, leaf, altered) == nil {
				t.Errorf("leaf %d: accepted with byte %d altered", at, i)
			}
		}
	}
}

// Only a liar's base has a streamed frame in an epoch without them. The verdict is in the chain's blocks all the same, so it cannot change.
func TestAnEpochWithoutStreamsReadsEveryPathAsATree(t *testing.T) {
	const at = trace.FrameLeaves
	plain := accumulate(t)
	streamed := plain.Streamed(t)
	witness, leaf := streamed.Witness(at), plain.Span(at, 0)
	if err := judge.Check(plain.EpochInputs, at, streamed.Base(at), leaf, witness); !errors.Is(err, judge.ErrBase) {
		t.Errorf("after a stream got %v, want %v", err, judge.ErrBase)
	}
	w, _ := trace.ParseWitness(at, witness)
	tree, _ := trace.SpanEndingWith(0, trace.StateRoot(plain.Span(at-1, 0)), w.Path)
	if err := judge.Check(plain.EpochInputs, at, trace.RightBase(w.Base, tree), leaf, witness); err != nil {
		t.Errorf("after a tree with the same path: %v", err)
	}
}
