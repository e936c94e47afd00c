package main

import (
	"unsafe"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// The kernel's working memory. It lies below abi.Balances, so a new kernel starts with zeros there.
// An application's stack lies at the addresses by which it knows it.
const (
	registersAt = 0x0100_0000 // the application's 32 registers
	contextAt   = registersAt + contextOffset
	stackTop    = 0x0100_0400 // The kernel's own stack grows down toward the context.
	logStart    = appabi.StackEnd
	logEnd      = logStart + appabi.MaxWrites*logEntrySize

	contextOffset = 0x100
)

// context is all that the kernel knows of the call or the deployment in progress.
type context struct {
	returnAddress, stackPointer uint64 // what enter keeps for leave

	header uint64 // the address of the application's first cell
	fuel   int64
	logTop uint64 // the end of the undo log
	pc     uint64 // the address in the heap of the instruction that left the inner loop
	status uint8

	stackLow uint64 // The call has reached the stack from here up.
	payer    uint64
	limit    uint64 // The call may take so much more from the payer.

	// The last cell of storage that was reached, by its index and its link, and the last cell of memory that was changed.
	index   uint64
	link    appabi.Link
	changed uint64

	// The bytes of the next deployment that have arrived.
	stagedCode, stagedConstants uint64

	payee uint64 // one more than the account that the next call asks its application to pay, or 0
}

// message is abi's layout of a message, and record that of a record.
type message struct {
	kind, allowance uint32
	from, to        uint32
	amount, seed    uint64
}

type record struct {
	epochAndStatus, to uint32
	amount             uint64
}

// inputArea is the end of an application's stack, which starts with its appabi.Input.
type inputArea [(appabi.StackEnd - appabi.InputStart) / 8]uint64

type dataArea [abi.MaxData / 8]uint64

type cell [abi.CellSize / 8]uint64

func at[T any](address uint64) *T { return (*T)(unsafe.Pointer(uintptr(address))) }

func addressOf[T any](p *T) uint64 { return uint64(uintptr(unsafe.Pointer(p))) }

func (c *context) app() *appabi.Application { return at[appabi.Application](c.header) }

func state() *appabi.State { return at[appabi.State](abi.KernelState) }

func report() *appabi.Report { return at[appabi.Report](abi.Report) }

func input() *appabi.Input { return at[appabi.Input](appabi.InputStart) }

func balance(account uint64) *uint64 { return at[uint64](abi.Balances + 8*account) }

func assetOf(account uint64) *uint16 { return at[uint16](abi.AssetOf + 2*account) }

// register takes 8 times a register's number, as instructions give it.
func register(offset uint8) *uint64 { return at[uint64](registersAt + uint64(offset)) }

// entryOf is the place in the table of applications of the one that a message names.
func entryOf(m *message) *uint32 {
	return at[uint32](abi.Applications + 4*uint64(uint16(m.kind>>abi.KindBits)))
}

// freeCell is the address of the first cell that is not taken.
func freeCell() uint64 { return abi.Heap + abi.CellSize + state().Used }

func codeOf(app *appabi.Application) uint64 { return addressOf(app) + abi.CellSize }

func constantsOf(app *appabi.Application) uint64 {
	return codeOf(app) + appabi.InstructionSize*uint64(app.Instructions)
}

// copyPiece copies the abi.DataSize bytes that a message carries.
func copyPiece(to uint64, m *message) {
	from := at[cell](addressOf(m))
	*at[uint64](to), *at[uint64](to + 8), *at[uint64](to + 16) = from[1], from[2], from[3]
}
