package validator

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// sampleSize is how many leaves are proved before a history is backed.
const sampleSize = 32

// UnprovableError reports a history that the ledger would not accept a move
// from. Claiming it would lose the bond and the game.
type UnprovableError struct {
	Epoch uint64
	Err   error

	of *truth // It is nil if the fault was found before there was one.
}

func (e *UnprovableError) Error() string {
	return fmt.Sprintf("this validator cannot prove its own history of epoch %d: %v", e.Epoch, e.Err)
}

func (e *UnprovableError) Unwrap() error { return e.Err }

// finished is a *history.History whose work is done, or a faulty one in a test.
type finished interface {
	strategy.History
	Base(at uint64) chain.Base
	Inputs() trace.EpochInputs
	End() *machine.State
	HaltLeaf() uint64
}

// truth is a closed epoch, executed, with every move for it ready to be made. It knows no game's id, and takes that from each question.
type truth struct {
	inputs    // These are the history's own, whatever any head says.
	constants chain.Constants
	history   finished
	judged    trace.EpochInputs
	end       *machine.State
	claim     chain.Claim
}

func newTruth(c chain.Constants, from inputs, h finished) *truth {
	return &truth{inputs: from, constants: c, history: h, judged: h.Inputs(), end: h.End(), claim: strategy.Claim(c, from.inbox.Epoch, h)}
}

func (t *truth) root() chain.Node {
	return chain.Node{Epoch: t.claim.Epoch, Height: t.judged.Bits, Base: t.judged.Start.Base(), Span: t.claim.Span}
}

func (t *truth) unprovable(err error) *UnprovableError {
	return &UnprovableError{t.claim.Epoch, err, t}
}

// holds reports whether n is a node of this history.
func (t *truth) holds(n chain.Node) bool {
	bits := t.judged.Bits
	return chain.EpochOf(n.Epoch) == t.claim.Epoch && 0 <= n.Height && n.Height <= bits && n.Start>>bits == 0 && n.Start%(1<<n.Height) == 0 &&
		n.Span == t.history.Span(n.Start, n.Height) && n.Base == t.history.Base(n.Start)
}

// answer works out the move for a node that the history holds, and checks it as the ledger will.
func (t *truth) answer(n chain.Node) (chain.Move, *UnprovableError) {
	move := strategy.Answer(t.constants, n, t.history)
	var err error
	switch m := move.(type) {
	case chain.Prove:
		err = judge.Check(t.judged, n.Start, n.Base, n.Span, m.Witness)
	case chain.Split:
		if span, ok := trace.Fold(n.Start, n.Height, m.Spans, t.judged.Streamed); !ok || span != n.Span {
			err = errors.New("the published spans do not make the span")
		}
	}
	if err != nil {
		return nil, t.unprovable(fmt.Errorf("height %d from leaf %d: %w", n.Height, n.Start, err))
	}
	return move, nil
}

// rehearse works out and checks every move from the claim down to each of a
// sample of leaves, and has the judge check each proof. The sample holds the edges of the
// history and of its execution, and random leaves up to the halt.
func (t *truth) rehearse(cores int) error {
	if err := t.checkClaim(); err != nil {
		return t.unprovable(err)
	}
	last := uint64(1)<<t.judged.Bits - 1
	halt := min(t.history.HaltLeaf(), last)
	sample := []uint64{0, trace.FrameSteps, halt, halt | trace.FrameSteps, last}
	for len(sample) < sampleSize {
		sample = append(sample, rand.Uint64N(halt+1))
	}
	var g errgroup.Group
	g.SetLimit(cores)
	for _, at := range sample {
		g.Go(func() error { return t.descend(at) })
	}
	return g.Wait()
}

func (t *truth) checkClaim() error {
	c, bits := t.claim, t.judged.Bits
	if span, ok := trace.Fold(0, bits, c.Spans, t.judged.Streamed); !ok || span != c.Span {
		return errors.New("the spans that its claim publishes do not make the claim")
	}
	if c.End != t.end.Root() || !trace.EndsWith(c.Spans[len(c.Spans)-1], 1<<bits-1<<len(c.Path), c.End, c.Path) {
		return errors.New("it does not end in the state that was executed")
	}
	return nil
}

func (t *truth) descend(at uint64) error {
	for _, n := range strategy.Path(t.constants, t.root(), t.history, at) {
		if _, doubt := t.answer(n); doubt != nil {
			return doubt
		}
	}
	return nil
}
