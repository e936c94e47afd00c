// Package app is an application's interface to Kestrel's kernel, as kestrel.h is for C. docs/applications.md is the guide.
//
// Each call runs the function main, and is accepted if that returns. `kestrel app build` leaves Go's runtime out, so a
// program cannot allocate, and has no maps, interfaces, goroutines, floats or init functions.
// A panic is a fault, which undoes the call. This package works only in such a build.
package app

import "unsafe"

// Limits that the kernel sets.
const (
	MaxAccounts = 1 << 23
	MaxData     = 240
	MaxResult   = 56
)

// Status says why money did not move. It is 0 if it did.
type Status uint64

// The statuses of Debit and Credit.
const (
	Overdraft Status = 2
	Overflow  Status = 3
	Invalid   Status = 4
	OverLimit Status = 8

	accepted = 1
)

// Call is what the kernel tells an application.
type Call struct {
	From, Allowance uint32 // the caller's account, and the call's fuel
	Argument        uint64
	Limit           uint64 // the most cents that the caller lets this call take
	Height, Time    uint64 // of the call's block; the time is in Unix milliseconds
	Payer, Asset    uint32
	length          uint64
	data            [MaxData / 8]uint64
}

type result struct {
	length uint64
	words  [MaxResult / 8]uint64
}

// These are as in package appabi, which an application's build does not have.
const (
	inputAt, resultAt, scratchAt, scratchSize = 0x0102_0000 - 384, 0x0102_0000 - 64, 0x0600_0000, 32 << 20

	sysExit, sysTake, sysPay, sysBalance, sysHolds, sysEmit = 0, 1, 2, 3, 4, 5
)

func at[T any](address uintptr) *T { return (*T)(unsafe.Add(nil, address)) }

// Current is the call that is running.
func Current() *Call { return at[Call](inputAt) }

// Words is the call's data as numbers. A last one that is short is padded with zeros.
func (c *Call) Words() []uint64 { return c.data[:(c.length+7)/8] }

// Bytes is the call's data.
func (c *Call) Bytes() []byte { return (*[MaxData]byte)(unsafe.Pointer(&c.data))[:c.length] }

// State lasts for ever, and lies where `kestrel read` finds it. It starts as zeros, may take 32 MiB, and must hold no pointer.
func State[T any]() *T {
	state := at[T](scratchAt)
	if unsafe.Sizeof(*state) > scratchSize {
		Reject("the state takes more than 32 MiB")
	}
	return state
}

// system is replaced in the build by the instruction that calls the kernel.
//
//go:noinline
func system(_, _, _, _, _ uint64) uint64 { return 0 }

func statusOf(answer uint64) Status {
	if answer == accepted {
		return 0
	}
	return Status(answer)
}

// Debit moves money from the caller to the application, within the call's limit.
func Debit(account uint32, cents uint64) Status {
	return statusOf(system(0, uint64(account), cents, 0, sysTake))
}

// Credit moves money that the application holds to any account that is open.
func Credit(account uint32, cents uint64) Status {
	return statusOf(system(0, uint64(account), cents, 0, sysPay))
}

// Must ends the call and undoes it, unless the money has moved.
func Must(s Status) {
	if s != 0 {
		system(uint64(s), 0, 0, 0, sysExit)
	}
}

// Balance is the cents that an account has.
func Balance(account uint32) uint64 { return system(0, uint64(account), 0, 0, sysBalance) }

// Holds is the cents that the application has.
func Holds() uint64 { return system(0, 0, 0, 0, sysHolds) }

// Emit records an event. A call that emits more than four faults.
func Emit(a, b, c, d uint64) { system(a, b, c, d, sysEmit) }

// Answer adds a word to the call's result, which holds seven.
func Answer(word uint64) {
	if r := at[result](resultAt); r.length < MaxResult {
		r.words[r.length/8], r.length = word, r.length+8
	}
}

// Reject ends the call at once, undoes it, and tells the caller why, in up to MaxResult bytes. It does not return.
func Reject(why string) {
	system(uint64(Invalid), uint64(uintptr(unsafe.Pointer(unsafe.StringData(why)))), uint64(min(len(why), MaxResult)), 0, sysExit)
}
