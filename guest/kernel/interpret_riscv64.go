package main

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// interpret runs instructions from the context's pc, until the fuel is gone or one needs more than the registers and the
// stack that the call has reached. It leaves that instruction's address in pc. Besides pc and the fuel, the only memory
// that it writes is those registers and that stack. It is in interpret_riscv64.s, since Go has no jump tables on this processor.
func interpret()

// The assembler sees only this package's constants.
const (
	cellSize, text, stackEnd = abi.CellSize, appabi.Text, appabi.StackEnd

	constantFuel, stepFuel, jumpFuel, stackStoreFuel = appabi.ConstantFuel, appabi.StepFuel, appabi.JumpFuel, appabi.StackStoreFuel
)

// textAddress is the address by which an application knows the instruction that lies at pc.
func textAddress(pc, code uint64) uint64 { return appabi.Text + (pc-code)/(appabi.InstructionSize/4) }
