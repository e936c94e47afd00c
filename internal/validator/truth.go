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

// sampleSize is how many leaves are proved before a history is claimed.
const sampleSize = 32

// UnprovableError reports a history that the ledger would not accept a move
// from. Claiming it would lose the bond and the game.
type UnprovableError struct {
	Epoch uint64
	Err   error
}

func (e *UnprovableError) Error() string {
	return fmt.Sprintf("this validator cannot prove its own history of epoch %d: %v", e.Epoch, e.Err)
}

func (e *UnprovableError) Unwrap() error { return e.Err }

// truth is a closed epoch, executed, with every move for it ready to be made.
type truth struct {
	constants chain.Constants
	inputs    trace.EpochInputs
	history   strategy.History
	claim     chain.Claim
	end       *machine.State
	outbox    outbox
}

// outbox is the moves that pay an epoch's withdrawals, by page.
type outbox []chain.PayPage

func outboxOf(c chain.Close, end *machine.State) outbox {
	pages := make(outbox, chain.Pages(c.Withdrawals))
	for i := range pages {
		page, path := end.Page(uint32(i))
		pages[i] = chain.PayPage{Epoch: c.Epoch, Number: uint32(i), Page: &page, Path: path}
	}
	return pages
}

// answer works out the move for a true node, and checks it as the ledger will.
func (t *truth) answer(n chain.Node) (chain.Move, error) {
	move := strategy.Answer(t.constants, n, t.history)
	var err error
	switch m := move.(type) {
	case chain.Prove:
		err = judge.Check(t.inputs, n.Start, n.Base, n.Span, m.Witness)
	case chain.Split:
		if span, ok := trace.Fold(n.Start, n.Height, m.Spans); !ok || span != n.Span {
			err = errors.New("the published spans do not make the span")
		}
	}
	if err != nil {
		return nil, &UnprovableError{n.Epoch, fmt.Errorf("height %d from leaf %d: %w", n.Height, n.Start, err)}
	}
	return move, nil
}

// rehearse works out and checks every move from the claim down to each of a
// sample of leaves, and has the judge check each proof. The sample holds the edges of the
// history and of its execution, and random leaves up to the halt.
func (t *truth) rehearse(halt uint64, cores int) error {
	if err := t.checkClaim(); err != nil {
		return &UnprovableError{t.claim.Epoch, err}
	}
	last := uint64(1)<<t.inputs.Bits - 1
	halt = min(halt, last)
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
	c, bits := t.claim, t.inputs.Bits
	if span, ok := trace.Fold(0, bits, c.Spans); !ok || span != c.Span {
		return errors.New("the spans that its claim publishes do not make the claim")
	}
	if c.End != t.end.Root() || !trace.EndsWith(c.Spans[len(c.Spans)-1], 1<<bits-1<<len(c.Path), c.End, c.Path) {
		return errors.New("it does not end in the state that was executed")
	}
	return nil
}

func (t *truth) descend(at uint64) error {
	root := chain.Node{Epoch: t.claim.Epoch, Height: t.inputs.Bits, Base: t.inputs.Start.Base(), Span: t.claim.Span}
	for _, n := range strategy.Path(t.constants, root, t.history, at) {
		if _, err := t.answer(n); err != nil {
			return err
		}
	}
	return nil
}
