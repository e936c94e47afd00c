// Package appabi is the contract between the kernel and its applications: what they can address, their
// instructions and system calls, and what each costs. Applications are immutable, so none of it may change meaning.
//
// It holds only constants and plain types, so that the freestanding kernel can import it.
package appabi

import "github.com/kestrel-bridge/kestrel/guest/abi"

// An application's addresses. Any other is a fault.
const (
	// Text is where its code counts as lying, at 4 bytes an instruction. It can only jump there.
	Text = 0x0001_0000
	// Constants are read-only.
	Constants = 0x0010_0000

	// The stack lasts for one call. It starts as zeros, but for the call's Input.
	StackStart = StackEnd - 64<<10
	StackEnd   = 0x0102_0000
	InputStart = StackEnd - 384

	// Storage lasts for ever, and takes cells only where it is changed. It starts as zeros,
	// but for a copy of the constants at Globals, which gives global variables their first values.
	Storage     = 0x0600_0000
	Globals     = 0x0800_0000
	StorageSize = 64 << 20
)

// Input lies at InputStart. A call starts at Text, with that address in sp and a0, and zeros in the other registers.
type Input struct {
	From, Allowance uint32
	Argument, Limit uint64
	Height, Time    uint64
	Payer, Asset    uint32
	Length          uint64
	Data            [abi.MaxData]byte
	// Payee is the account that the call names to be paid, or else From.
	Payee, PayeeAsset uint32
}

// Dollars is the asset of every account but a purse.
const Dollars = 0

// System calls. The number is in a7, the arguments are from a0 up, and the answer replaces a0.
const (
	SysExit    = iota // status, and the address and length of the result, which is in the stack or the constants
	SysTake           // asset, account, amount; answers a status
	SysPay            // asset, account, amount; answers a status
	SysBalance        // asset, account; answers its balance
	SysHolds          // asset; answers what the application holds
	SysEmit           // the four words of an event
	SysAssetOf        // account; answers its asset, or abi.MaxAssets if it is not open
)

// Limits on one call.
const (
	MaxWrites = 1 << 14 // changes of a word that lasts, in storage, a balance or the heap's accounts
	MaxEvents = 4
	EventSize = 32
)

// Report lies at abi.Report after each call.
type Report struct {
	Fuel    uint64 // what the call used, which is over its allowance if it ran out
	PC      uint32 // the instruction at which it ended, or 0 if it never began
	Cause   uint32 // of a fault
	Address uint64 // that the faulting load or store named
	Events  uint64 // how many; a call that is not accepted has none
	Event   [MaxEvents][EventSize / 8]uint64
}

// Causes of a fault.
const (
	BadInstruction = 1 + iota
	BadJump
	BadAddress
	Misaligned
	BadSystemCall
	TooManyWrites
	TooManyEvents
)
