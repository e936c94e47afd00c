package main

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// takeData adds a piece to the next call's input. Only a call's last piece may be short.
//
//go:nosplit
func takeData(m *message) uint8 {
	in, length := input(), uint64(m.kind>>abi.KindBits)
	if length == 0 || length > abi.DataSize || in.Length%8 != 0 || in.Length > abi.MaxData-abi.DataSize {
		return abi.Invalid
	}
	copyPiece(addressOf(&in.Data)+in.Length, m)
	in.Length += length
	return abi.Accepted
}

// call runs an application. It leaves the input zero, so that no call sees anything of the last.
//
//go:nosplit
func (c *context) call(m *message) (status uint8) {
	r := report()
	*at[uint64](abi.Result) = 0
	r.Fuel, r.PC, r.Cause, r.Address, r.Events = abi.CallFuel, 0, 0, 0, 0
	c.header, c.fuel = uint64(*entryOf(m)), int64(m.allowance)-abi.CallFuel
	switch {
	case c.fuel < 0:
		// The allowance may be as low as abi.BasicAllowance, which pays for clearing no more than the data.
		input().Length, c.payee = 0, 0
		*at[dataArea](addressOf(&input().Data)) = dataArea{}
		return abi.OutOfFuel
	case c.header == 0 || m.from|m.to >= abi.MaxAccounts || c.payee > abi.MaxAccounts:
		status = abi.Invalid
	default:
		c.begin(m)
		enter()
		status = c.finish(m)
	}
	*at[inputArea](appabi.InputStart), c.payee = inputArea{}, 0
	return status
}

//go:nosplit
func (c *context) begin(m *message) {
	// A call may take the cells in which pieces are staged, so those must never become code.
	c.stagedCode, c.stagedConstants = 0, 0

	c.logTop, c.stackLow, c.payer, c.limit = logStart, appabi.InputStart, uint64(m.to), m.amount
	c.index, c.changed = appabi.StorageSize, 0 // No cell has that index.

	in, s := input(), state()
	in.From, in.Allowance, in.Payer, in.Argument, in.Limit = m.from, m.allowance, m.to, m.seed, m.amount
	in.Height, in.Time = s.Height, s.Time
	if in.Payee = m.from; c.payee > 0 {
		in.Payee = uint32(c.payee - 1)
	}
	in.Asset, in.PayeeAsset = uint32(*assetOf(c.payer)), uint32(*assetOf(uint64(in.Payee)))

	*at[[32]uint64](registersAt) = [32]uint64{}
	*register(sp), *register(a0) = appabi.InputStart, appabi.InputStart
}

// finish writes the report, and undoes all of a call that is not accepted. Each write has paid for its undoing.
//
//go:nosplit
func (c *context) finish(m *message) uint8 {
	r := report()
	r.Fuel, r.PC = uint64(int64(m.allowance)-c.fuel), uint32(textAddress(c.pc, codeOf(c.app())))
	if c.status != abi.Accepted {
		r.Events = 0
		for c.logTop > logStart {
			c.logTop -= logEntrySize
			entry := at[logEntry](c.logTop)
			*at[uint64](entry.address) = entry.old
		}
	}
	return c.status
}

// enter runs the function run, and returns when that calls leave, from whatever depth. Both are in start_riscv64.s.
func enter()
func leave()

// run takes turns between the inner loop and the instructions that it leaves. Only end stops it.
//
//go:nosplit
func run() {
	c := at[context](contextAt)
	for c.pc = codeOf(c.app()); ; {
		interpret()
		c.charge(appabi.SlowFuel)
		switch in := at[appabi.Instruction](c.pc); {
		case in.Op-appabi.Load < appabi.Store+4-appabi.Load:
			c.access(in)
		case in.Op == appabi.Sys:
			c.systemCall()
			c.pc += appabi.InstructionSize
		case in.Op-appabi.Beq < appabi.Load-appabi.Beq:
			c.fault(appabi.BadJump)
		default:
			c.fault(appabi.BadInstruction)
		}
	}
}

// end stops the call, and does not return.
func (c *context) end(status uint8) {
	c.status = status
	leave()
}

// fault does not return.
//
//go:nosplit
func (c *context) fault(cause uint32) {
	report().Cause = cause
	c.end(abi.Fault)
}

// charge returns only if the call can pay.
func (c *context) charge(fuel int64) {
	if c.fuel -= fuel; c.fuel < 0 {
		outOfFuel()
	}
}

//go:nosplit
//go:noinline
func outOfFuel() { at[context](contextAt).end(abi.OutOfFuel) }

type logEntry struct {
	address, old uint64
}

const logEntrySize = 16

// write is how a call changes a word that outlasts it: a balance, a holding, a link or its storage.
//
//go:nosplit
func (c *context) write(word *uint64, value uint64) {
	if cell := addressOf(word) / abi.CellSize; cell != c.changed {
		c.changed = cell
		c.charge(appabi.ScatterFuel)
	}
	c.logAndWrite(word, value)
}

// logAndWrite is write for a word that is changed so often that it never counts as scattered.
//
//go:nosplit
func (c *context) logAndWrite(word *uint64, value uint64) {
	c.charge(appabi.WriteFuel)
	if c.logTop == logEnd {
		c.fault(appabi.TooManyWrites)
	}
	*at[logEntry](c.logTop) = logEntry{addressOf(word), *word}
	c.logTop += logEntrySize
	*word = value
}
