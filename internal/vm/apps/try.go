package apps

import (
	"errors"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Trial is what a call did to a copy of the machine.
type Trial struct {
	Status uint8
	Outcome
	Cells    uint64 // of storage that it took
	Balances []Move // in the order of their accounts
}

// Move is a balance that a call has changed.
type Move struct {
	Account       chain.Account
	Before, After uint64
}

// Try runs the real kernel on some messages, of which the last is a call. It changes nothing.
func Try(m *machine.Frozen, messages []chain.Message) (Trial, error) {
	return TryWithin(m, messages, math.MaxUint64)
}

// TryWithin is Try, but gives up after so many steps. The application still sees its whole allowance.
func TryWithin(m *machine.Frozen, messages []chain.Message, mostSteps uint64) (Trial, error) {
	inbox, steps := make([]chain.Hash, len(messages)), uint64(abi.EpochOverhead)
	for i, message := range messages {
		inbox[i], steps = message.Chunk(), steps+uint64(message.Allowance)
	}
	after, stored, answered := m.Try(inbox, min(steps, mostSteps))
	if !answered {
		return Trial{}, errors.New("the kernel did not answer within its steps")
	}
	last := uint32(len(inbox) - 1)
	t := Trial{
		Status: machine.Verdicts(after, last, last+1)[0], Outcome: LastOutcome(after),
		Cells: (StateOf(after).Used - StateOf(m).Used) / abi.CellSize,
	}
	slices.Sort(stored)
	for _, account := range slices.Compact(stored) {
		if move := (Move{chain.Account(account), machine.Balance(m, account), machine.Balance(after, account)}); move.Before != move.After {
			t.Balances = append(t.Balances, move)
		}
	}
	return t, nil
}
