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
	MaxAssets   = 512
)

// Dollars is the asset of every account but a purse.
const Dollars = 0

// Status says why money did not move. It is 0 if it did.
type Status uint64

// The statuses of Take, Pay, Debit and Credit.
const (
	Overdraft Status = 2
	Overflow  Status = 3
	Invalid   Status = 4
	OverLimit Status = 8

	accepted = 1
)

// Call is what the kernel tells an application.
type Call struct {
	From, Allowance   uint32 // the caller's account, and the call's fuel
	Argument          uint64
	Limit             uint64 // the most that the caller lets this call take, in units of Asset
	Height, Time      uint64 // of the call's block; the time is in Unix milliseconds
	Payer, Asset      uint32 // the account that the limit is of, and its asset
	length            uint64
	data              [MaxData / 8]uint64
	Payee, PayeeAsset uint32 // the account that the caller asks to have paid, or else From, and its asset
}

type result struct {
	length uint64
	words  [MaxResult / 8]uint64
}

// These are as in package appabi, which an application's build does not have.
const (
	inputAt, resultAt, scratchAt, scratchSize = 0x0102_0000 - 384, 0x0102_0000 - 64, 0x0600_0000, 32 << 20

	sysExit, sysTake, sysPay, sysBalance, sysHolds, sysEmit, sysAssetOf = 0, 1, 2, 3, 4, 5, 6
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

// Take moves some of an asset from the call's payer to the application, within the call's limit.
func Take(asset, account uint32, units uint64) Status {
	return statusOf(system(uint64(asset), uint64(account), units, 0, sysTake))
}

// Pay moves some of what the application holds to any account of that asset that is open.
func Pay(asset, account uint32, units uint64) Status {
	return statusOf(system(uint64(asset), uint64(account), units, 0, sysPay))
}

// Debit is Take for dollars.
func Debit(account uint32, cents uint64) Status { return Take(Dollars, account, cents) }

// Credit is Pay for dollars.
func Credit(account uint32, cents uint64) Status { return Pay(Dollars, account, cents) }

// Must ends the call and undoes it, unless the money has moved.
func Must(s Status) {
	if s != 0 {
		system(uint64(s), 0, 0, 0, sysExit)
	}
}

// BalanceOf is what an account has of an asset, which is 0 unless that is its own.
func BalanceOf(asset, account uint32) uint64 {
	return system(uint64(asset), uint64(account), 0, 0, sysBalance)
}

// Holding is what the application has of an asset.
func Holding(asset uint32) uint64 { return system(uint64(asset), 0, 0, 0, sysHolds) }

// AssetOf is an account's asset, or MaxAssets if it is not open.
func AssetOf(account uint32) uint32 { return uint32(system(uint64(account), 0, 0, 0, sysAssetOf)) }

// Balance is the cents that an account has.
func Balance(account uint32) uint64 { return BalanceOf(Dollars, account) }

// Holds is the cents that the application has.
func Holds() uint64 { return Holding(Dollars) }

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
