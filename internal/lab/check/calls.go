package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// The checker has no model of an application. So it runs each call on the machine, and holds what that did to the kernel's
// promises in docs/kernel.md. The books then take those changes, and work out every other message for themselves.

// callEffect is what one call to an application did.
type callEffect struct {
	status uint32
	moved  map[chain.Account]uint64 // what it added to each balance that it changed, modulo 2^64

	epoch      uint64
	first, end uint64 // its steps in that epoch
}

// callWatcher follows the kernel from one call to the next.
type callWatcher struct {
	*checker
	bank     *bank
	live     *machine.Live
	accounts chain.Account      // that the last Block message counted
	holdings map[holding]uint64 // what each application has taken, less what it has paid
}

type holding struct {
	app   uint32
	asset chain.AssetNumber
}

// hasCalls reports whether the books need the machine's word on some calls.
func (c *checker) hasCalls() bool {
	return c.terms[len(c.terms)-1].Constants.Kernel() || c.Note.FaultyGuest
}

// watchCalls returns the effect of every call to an application, in order, and the state after each closed epoch, whose balances it has checked.
func (c *checker) watchCalls(ctx context.Context, epochs []*epoch) (calls []callEffect, ends []chain.StateRoot, _ error) {
	if !c.hasCalls() {
		return nil, nil, nil
	}
	w := &callWatcher{checker: c, bank: c.newBank(nil), holdings: map[holding]uint64{}}
	state, _, err := machine.Genesis(c.Genesis.Guest, w.bank.founded, c.Genesis.AssetTable()...)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range epochs {
		if w.live, err = machine.NewLive(state.Installed(e.terms.installedBy(e.number)), e.terms.Program, e.terms.Constants.TraceBits); err != nil {
			return nil, nil, err
		}
		if err := w.watchEpoch(ctx, e); err != nil {
			return nil, nil, fmt.Errorf("running the calls of epoch %d: %w", e.number, err)
		}
		if state = w.live.End(); e.closed > 0 {
			c.compareBalances(e, state, w.bank)
			ends = append(ends, state.Root())
		}
	}
	return w.bank.calls, ends, nil
}

func (w *callWatcher) watchEpoch(ctx context.Context, e *epoch) error {
	for m := range e.messages {
		if m.Type() == abi.Block {
			w.accounts = m.From
		}
		if m.App() == 0 && (m.Type() != abi.Call || !w.Note.FaultyGuest) {
			w.live.Append(m.Chunk())
		} else if err := w.watchCall(ctx, e, m); err != nil {
			return err
		}
		w.bank.handle(m)
	}
	w.live.CloseInbox()
	return w.live.CatchUp(ctx)
}

func (w *callWatcher) watchCall(ctx context.Context, e *epoch, m chain.Message) error {
	if err := w.live.CatchUp(ctx); err != nil {
		return err
	}
	number, stored := w.live.Messages(), map[chain.Account]bool{}
	effect := callEffect{epoch: e.number, first: w.live.Steps()}
	w.live.OnBalance = func(account uint32) { stored[chain.Account(account)] = true }
	w.live.Append(m.Chunk())
	err := w.live.CatchUp(ctx)
	w.live.OnBalance = nil
	effect.status, effect.end = uint32(machine.Verdicts(w.live, number, number+1)[0]), w.live.Steps()
	for a := range stored {
		if change := machine.Balance(w.live, uint32(a)) - w.bank.balance(a); change != 0 {
			if effect.moved == nil {
				effect.moved = map[chain.Account]uint64{}
			}
			effect.moved[a] = change
		}
	}
	if why := w.brokenPromise(m, effect); why != "" && m.App() > 0 {
		w.report(WrongCall, max(e.closed, e.opened), "message %d of epoch %d, a call to application %d, %s", number, e.number, m.App(), why)
	}
	w.bank.calls = append(w.bank.calls, effect)
	return err
}

// brokenPromise says what a call did that none may, or is empty. It also keeps the application's holding.
func (w *callWatcher) brokenPromise(m chain.Message, effect callEffect) string {
	switch steps := effect.end - effect.first; {
	case w.live.Ended():
		return "stopped the kernel"
	case steps > uint64(m.Allowance):
		return fmt.Sprintf("took %d steps of an allowance of %d", steps, m.Allowance)
	case effect.status != abi.Accepted && len(effect.moved) > 0:
		return fmt.Sprintf("has status %d, and yet moved money", effect.status)
	}
	taken, paid := uint64(0), sums{}
	for a, change := range effect.moved {
		switch before := w.bank.balance(a); {
		case a >= w.accounts:
			return fmt.Sprintf("paid account %d, which is not opened", a)
		case before+change > before:
			paid[w.bank.assetOf(a)] = saturatingSum(paid[w.bank.assetOf(a)], change)
		case a != m.To || -change > m.Amount:
			return fmt.Sprintf("took %d from account %d, with a limit of %d on account %d", -change, a, m.Amount, m.To)
		default:
			taken = -change
		}
	}
	w.holdings[holding{m.App(), w.bank.assetOf(m.To)}] += taken
	for asset, sum := range paid {
		held := w.holdings[holding{m.App(), asset}]
		if sum > held {
			return fmt.Sprintf("paid %d of asset %d, when the application held %d", sum, asset, held)
		}
		w.holdings[holding{m.App(), asset}] = held - sum
	}
	return ""
}

// Calls are the figures of a chain with the kernel.
type Calls struct {
	CallsAccepted int `json:"calls_accepted"`
	CallsFailed   int `json:"calls_failed"`
	// AcceptedCallsPerS is from the block before the first call to the block of the last.
	AcceptedCallsPerS float64 `json:"accepted_calls_per_s"`
	// FailedCallProofs counts the proofs of a step within a call that was not accepted.
	FailedCallProofs int `json:"failed_call_proofs"`
}

func (c *checker) measureCalls() (f Calls) {
	failed := map[uint64][]callEffect{} // by epoch
	for _, call := range c.calls {
		if call.status == abi.Accepted {
			f.CallsAccepted++
		} else {
			f.CallsFailed, failed[call.epoch] = f.CallsFailed+1, append(failed[call.epoch], call)
		}
	}
	var first, last *chain.Block
	for _, b := range c.blocks {
		if slices.ContainsFunc(b.Outcome.Messages, func(m chain.Message) bool { return m.Type() == abi.Call }) {
			if last = b; first == nil {
				first = c.block(max(b.Height-1, 1))
			}
		}
		for _, e := range b.Entries {
			if move, ok := e.Move.(chain.Prove); ok {
				step := move.Node.Start - move.Node.Start/trace.FrameLeaves
				if slices.ContainsFunc(failed[move.Node.Epoch%serialUnit], func(call callEffect) bool { return call.first <= step && step < call.end }) {
					f.FailedCallProofs++
				}
			}
		}
	}
	if first != nil && last.Time > first.Time {
		f.AcceptedCallsPerS = float64(f.CallsAccepted) * 1000 / float64(last.Time-first.Time)
	}
	return f
}
