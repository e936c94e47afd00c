package ledger

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// Limit names something that has run out, so that moves must wait. The names are part of the API; see docs/guard.md.
type Limit string

// The limits that the rules set.
const (
	NoLimit       Limit = ""
	GuardFull     Limit = "guard_full"
	EpochFull     Limit = "epoch"
	GuardRate     Limit = "guard"
	GuardCalls    Limit = "guard_calls"
	EpochDeposits Limit = "epoch_deposits"
)

// Limit is the gravest that binds the next block. Ask it between blocks. No rule reads it.
func (l *Ledger) Limit() Limit {
	c := l.constants
	narrow := guard
	if c.Rolling() {
		narrow = guardByWeight
	}
	switch {
	case c.RecordEpochs > 0 && narrow(l, usage{}, abi.Transfer, room{places: math.MaxUint64}).places == 0:
		return GuardFull
	case l.RoomForTransfers() == 0:
		return EpochFull
	case c.Rolling() && l.weightDrawn > 0 && l.guardTokens() <= c.WeightRate(chain.CommonWeight):
		return GuardRate // The bucket holds no more than one block gives it.
	case c.Kernel() && l.unrecorded().steps+c.BlockSteps > c.FuelSteps():
		return GuardCalls
	case l.DepositsFull():
		return EpochDeposits
	}
	return NoLimit
}

// Unrecorded is the load that the guard counts, in bytes and in steps. No rule reads it.
func (l *Ledger) Unrecorded() (bytes, steps uint64) {
	used := l.unrecorded()
	if l.constants.Rolling() {
		return used.weight / 8, used.steps
	}
	return used.bytes, used.steps
}
