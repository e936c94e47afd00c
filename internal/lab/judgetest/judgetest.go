// Package judgetest runs short epochs and puts their leaves to the judge.
package judgetest

import (
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Epoch is a finished history, and the context in which it is true.
type Epoch struct {
	*history.History
	EpochInputs trace.EpochInputs

	start *machine.State
	inbox []merkle.Hash
}

// Run executes an epoch of 2^bits leaves. It is closed when the test ends.
func Run(t testing.TB, start *machine.State, p trace.Program, bits int, inbox []merkle.Hash) *Epoch {
	t.Helper()
	return run(t, trace.EpochInputs{Program: p, Start: start.Root(), Inbox: merkle.Root(inbox, trace.InboxHeight), Bits: bits}, start, inbox)
}

// Streamed is the same epoch, with streamed frames.
func (e *Epoch) Streamed(t testing.TB) *Epoch {
	t.Helper()
	inputs := e.EpochInputs
	inputs.Streamed = true
	return run(t, inputs, e.start, e.inbox)
}

func run(t testing.TB, inputs trace.EpochInputs, start *machine.State, inbox []merkle.Hash) *Epoch {
	t.Helper()
	h, err := history.New(start, inputs.Program, history.Options{Bits: inputs.Bits, Streamed: inputs.Streamed, Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	h.Append(inbox)
	h.CloseInbox()
	if err := h.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	return &Epoch{h, inputs, start, inbox}
}

// ProveLeaf fails the test unless the judge accepts the true leaf at a position
// and refuses an altered one. Which bit is altered varies with the position.
func (e *Epoch) ProveLeaf(t testing.TB, at uint64) {
	t.Helper()
	base, leaf, witness := e.Base(at), e.Span(at, 0), e.Witness(at)
	if err := judge.Check(e.EpochInputs, at, base, leaf, witness); err != nil {
		t.Fatalf("leaf %d: the true leaf %v is refused: %v", at, leaf, err)
	}
	bit := at % 257 % 256 // a prime, so that seals too have every bit altered
	leaf[bit/8] ^= 1 << (bit % 8)
	if err := judge.Check(e.EpochInputs, at, base, leaf, witness); !errors.Is(err, judge.ErrLeaf) {
		t.Fatalf("leaf %d with bit %d altered: got %v, want %v", at, bit, err, judge.ErrLeaf)
	}
}

// ProveAll proves every leaf to the end of the first wholly halted frame, and
// the history's last frame.
func (e *Epoch) ProveAll(t testing.TB) {
	t.Helper()
	leaves := uint64(1) << e.EpochInputs.Bits
	busy := min((e.Steps()/trace.FrameSteps+2)*trace.FrameLeaves, leaves)
	for at := range busy {
		e.ProveLeaf(t, at)
	}
	for at := max(busy, leaves-trace.FrameLeaves); at < leaves; at++ {
		e.ProveLeaf(t, at)
	}
}
