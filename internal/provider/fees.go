package provider

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A guest may take a fee from a transfer, so the recipient of a small one can get nothing though no money is mishandled.

const (
	// mostFee is what a transfer must exceed to show that a guest passes anything on. It is $100.
	mostFee = 10_000
	// beyondAnyFee is $1,000,000.
	beyondAnyFee = 100_000_000
	// whatIfSteps is far more than the rules allow for a transfer.
	whatIfSteps = 1 << 14
)

// spentOnFees reports whether the last run took a transfer's amount from its sender, and all of that was fees.
// The guest may pay those to other accounts, or keep them outside the balances.
func (t *tracer) spentOnFees(m chain.Message) bool {
	var sum delta
	for _, d := range t.deltas {
		sum = sum.plus(d)
	}
	returned := less(m.Amount, t.deltas[m.From].loss)
	switch {
	case sum.gain > 0, sum.loss > 0 && !t.chargesFee(m):
		return false
	case returned > 0:
		return t.collectsFee(m, returned)
	}
	return sum.loss > 0 || !t.ignoresRecipients(m)
}

// chargesFee reports whether a larger transfer would reach its recipient, less at least as much as this one's amount.
func (t *tracer) chargesFee(m chain.Message) bool {
	m.Amount = add(m.Amount, mostFee)
	after, answered := t.whatIf(m)
	if !answered {
		return false
	}
	passed := t.gain(after, m.To)
	return passed > 0 && passed <= mostFee
}

// ignoresRecipients reports whether the guest takes even large transfers, and neither pays their recipients nor notes who those are.
// A guest that refuses them, or holds them until they are claimed, shows nothing wrong.
func (t *tracer) ignoresRecipients(m chain.Message) bool {
	swallows := func(to chain.Account, more uint64) bool {
		other := m
		other.To, other.Amount = to, add(m.Amount, more)
		after, answered := t.whatIf(other)
		return answered && machine.Balance(after, uint32(m.From)) <= other.Amount && t.gain(after, to) == 0
	}
	// The two strangers' balances share a tile, so it does not matter if the guest only reads them.
	if !swallows(m.To, mostFee) || !swallows(m.To, beyondAnyFee) || !swallows(abi.MaxAccounts-1, beyondAnyFee) {
		return false
	}
	first := t.live.WhatIfDigest()
	return swallows(abi.MaxAccounts-2, beyondAnyFee) && t.live.WhatIfDigest() == first
}

// whatIf runs a transfer on a copy of the guest, in which its sender has twice the amount.
func (t *tracer) whatIf(m chain.Message) (_ machine.Memory, answered bool) {
	return t.live.WhatIf(m.Chunk(), uint32(m.From), add(m.Amount, m.Amount), whatIfSteps)
}

func (t *tracer) gain(after machine.Memory, a chain.Account) uint64 {
	return less(machine.Balance(after, uint32(a)), machine.Balance(t.live, uint32(a)))
}

// collectsFee reports whether a fee uses up a transfer, of which its sender collects so much. Her own transfer
// cannot show that, since a guest that hands the money back makes the same stores. So the guest is asked about a stranger's.
func (t *tracer) collectsFee(m chain.Message, fee uint64) bool {
	if collected, passed := t.fromStranger(m, m.Amount); collected < fee || passed > 0 {
		return false
	}
	_, passed := t.fromStranger(m, add(m.Amount, mostFee))
	return passed > 0
}

// fromStranger returns what a transfer's two accounts would gain if a third sent some amount to its recipient.
func (t *tracer) fromStranger(m chain.Message, amount uint64) (sender, recipient uint64) {
	other := m
	for other.From, other.Amount = abi.MaxAccounts-1, amount; other.From == m.From || other.From == m.To; {
		other.From--
	}
	after, answered := t.whatIf(other)
	if !answered {
		return 0, 0
	}
	return t.gain(after, m.From), t.gain(after, m.To)
}
