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
	// whatIfSteps is far more than the rules allow for a transfer.
	whatIfSteps = 1 << 14
)

// spentOnFees reports whether the last run took a transfer's amount from its sender, and paid all of that out as fees.
func (t *tracer) spentOnFees(m chain.Message) bool {
	var sum delta
	for _, d := range t.deltas {
		sum = sum.plus(d)
	}
	returned := less(m.Amount, t.deltas[m.From].loss)
	return sum == delta{} && (returned == 0 || t.collectsFee(m, returned))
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
	after, answered := t.live.WhatIf(other.Chunk(), uint32(other.From), add(amount, amount), whatIfSteps)
	if !answered {
		return 0, 0
	}
	gain := func(a chain.Account) uint64 {
		return less(machine.Balance(after, uint32(a)), machine.Balance(t.live, uint32(a)))
	}
	return gain(m.From), gain(m.To)
}
