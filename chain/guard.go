package chain

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file has the constants of edition 5's guard, which bounds what a validator without a disk must fetch and execute.
// docs/guard.md has the rules, and journal/sustained-rate.md the reasons for these numbers.

// Rolling reports whether states are recorded in quick succession, and messages are admitted by their weight.
func (c Constants) Rolling() bool { return c.Has(RollingRecords) && c.Continuous() }

// Weights are in bits.
const (
	mebibyte = 8 << 20

	// GuardWeight bounds the messages that follow the recorded state.
	GuardWeight = 96 * mebibyte
	// CommonWeight is as much of that as any message may use. The rest is for each block's reserved withdrawals.
	CommonWeight = 88 * mebibyte
	// BurstWeight is the capacity of the token bucket that spreads CommonWeight over a window.
	BurstWeight = 12 * mebibyte
	// TargetWeight is so much that the paid epochs which hold it call for a record.
	TargetWeight = 4 * mebibyte

	// LeastWeight bounds the number of messages under the guard, and so the memory that a validator's histories of them take.
	LeastWeight = 48
	// leastTransferWeight is higher, since most of that memory goes on the balances that change, and a transfer changes two.
	leastTransferWeight = 80
	// PlaceWeight is more than any deposit, transfer or withdrawal weighs.
	PlaceWeight = 128
	// StepsPerBit is how many of the costliest steps a validator executes while it could download a bit.
	StepsPerBit = 8
	// proofWeight is a message's share of what a full part of an inbox holds beside its messages.
	proofWeight = 4
)

const (
	// MaxGuardedMessages is the most messages that can follow the recorded state.
	MaxGuardedMessages = GuardWeight / LeastWeight
	// MaxEpochDeposits bounds the deposits of one epoch, and so the records that they leave in the state.
	MaxEpochDeposits = 1 << 19
	// MaxKeptStates bounds the states that replicas keep beside the recorded one and the target.
	MaxKeptStates = 12
)

// WeightRate is how much each block gives back to the guard's bucket, while the guard has so much room left.
// It falls as the room runs out, so that traffic slows down before it would have to stop.
func (c Constants) WeightRate(room uint64) uint64 {
	const perWindow, lastBlocks = 64 * mebibyte, 64
	return min(perWindow/c.Window, ceilDiv(room, lastBlocks))
}

// TargetSpacing is the fewest blocks between two targets. Each costs an upload, and a state that is kept for a window.
func (c Constants) TargetSpacing() uint64 { return ceilDiv(c.Window, 10) }

// The widths of a packed message's fields, in bits. Package partclient has the format.
const (
	FormBits    = 2
	AccountBits = 23
	LengthBits  = 6
)

// Every account must fit its field, or this does not compile.
const _ = uint(1<<AccountBits - abi.MaxAccounts)

// IsPayment reports whether a message is a deposit, a transfer or a withdrawal, with the allowance and accounts that the ledger gives those.
func (m Message) IsPayment() bool {
	return m.Kind >= abi.Deposit && m.Kind <= abi.Withdraw && m.Allowance == abi.BasicAllowance && (m.From|m.To)>>AccountBits == 0
}

// PackedBits is the length of a message in a packed part of an inbox.
func (m Message) PackedBits() uint64 {
	switch {
	case !m.IsPayment():
		return FormBits + numberBits(uint64(m.Kind)) + numberBits(uint64(m.Allowance)) +
			numberBits(uint64(m.From)) + numberBits(uint64(m.To)) + numberBits(m.Amount) + numberBits(m.Seed)
	case m.From == m.To:
		return FormBits + 1 + AccountBits + numberBits(m.Amount)
	}
	return FormBits + 1 + 2*AccountBits + numberBits(m.Amount)
}

// numberBits is the length of a packed number: the place of its highest bit, and the bits below that. 0 and 1 take one.
func numberBits(n uint64) uint64 { return LengthBits + uint64(max(bits.Len64(n)-1, 1)) }

// Weight is what a message costs a validator without a disk. That downloads later messages while it executes earlier ones, so only the slower counts.
func (m Message) Weight() uint64 {
	least := uint64(LeastWeight)
	if m.Type() == abi.Transfer {
		least = leastTransferWeight
	}
	return max(least, m.PackedBits()+proofWeight, ceilDiv(uint64(m.Allowance), StepsPerBit))
}
