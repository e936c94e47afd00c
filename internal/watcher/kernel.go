package watcher

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// Under the kernel a verdict says all that a deposit, a transfer or a withdrawal did. Only a call can pay anyone, so
// only calls are run one at a time and watched. No guess is needed about money either: it must add up to the cent.

// applications is what a view knows of the kernel's. It is zero under any other guest.
type applications struct {
	memory   *machine.Frozen
	holdings audit.Sums // what they hold together
}

func (e epoch) hasKernel() bool { return e.terms != nil && e.terms.Constants.Kernel() }

// mayHavePurses is also true of an epoch that was not executed, whose terms are not known.
func (e epoch) mayHavePurses() bool { return e.terms == nil || e.hasKernel() }

// tracedFromStart reports whether calls may move money under some terms, whatever the state. Under the kernel they
// can once an application is deployed. Until then its feeds are as cheap as those of the built-in guest.
func tracedFromStart(t *chain.Terms) bool { return !isPlain(t) && !guest.IsKernel(t.Guest) }

// copyApplications is called whenever the guest has run, or a new epoch has begun.
func (e *executor) copyApplications() {
	if e.open.hasKernel() {
		e.applications = applications{e.live.Freeze(e.applications.memory), apps.Holdings(e.live)}
		e.traced = e.traced || apps.StateOf(e.live).Used > 0
	}
}

// executeKernel is execute for a released kernel. Any other that calls itself one is watched like a raw guest.
func (e *executor) executeKernel(ctx context.Context, messages []chain.Hash) error {
	isCall := func(m chain.Hash) bool { return chain.ParseMessage(m).Type() == abi.Call }
	t := tracer.New(e.live, e.balances.of)
	for {
		call := slices.IndexFunc(messages, isCall)
		if call < 0 {
			e.live.OnBalance = nil // Nothing later needs the tracer.
			return e.executeAll(ctx, messages)
		}
		// The tracer must see the messages before the call too, or it would put their changes down to the call.
		if err := t.Watch(func() error { return e.executeAll(ctx, messages[:call]) }); err != nil {
			return err
		}
		if err := t.Watch(func() error { return e.executeAll(ctx, messages[call:call+1]) }); err != nil {
			return err
		}
		turn, m, outcome := e.live.Messages(), chain.ParseMessage(messages[call]), apps.LastOutcome(e.live)
		if e.open.keepAnswer(turn, outcomeWords(outcome)); outcome.Events > 0 {
			e.open.noteEmission(turn, m)
		}
		e.open.note(turn, m, e.open.verdicts[turn-1], t.Deltas)
		messages = messages[call+1:]
	}
}

// held is all the money in Kestrel.
func (k kestrel) held() audit.Sums { return k.balances.sums().Plus(k.applications.holdings) }

// checkSums follows some of the open epoch's messages, from the first'th on, given what Kestrel held before them and what they withdrew.
// Only accepted deposits and withdrawals may have changed that, each in its own asset.
func (e *executor) checkSums(first uint32, before, withdrawn audit.Sums) {
	var deposited audit.Sums
	for _, d := range slices.Backward(e.open.deposits) {
		if d.message < first {
			break
		}
		if e.open.verdicts[d.message] == abi.Accepted {
			deposited.Add(e.balances.assetOf(d.to), d.amount)
		}
	}
	held := e.held()
	in, out := before.Plus(deposited), held.Plus(withdrawn)
	for asset := range chain.AssetNumber(max(len(in), len(out))) {
		switch d := tracer.Between(in.Of(asset), out.Of(asset)); {
		case d.Gain > 0:
			e.open.mishandle(first, asset, d.Gain, e.unexplained("made", sumOf(asset, held.Of(asset))))
		case d.Loss > 0:
			e.open.mishandle(first, asset, d.Loss, e.unexplained("lost", sumOf(asset, held.Of(asset))))
		}
	}
}

func (e *executor) unexplained(verb, held string) string {
	return fmt.Sprintf("or another up to message %d, %s that much, and Kestrel now holds %s", e.live.Messages()-1, verb, held)
}
