package main

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// stage puts a piece of an image where it will stay: in the free cells, after one for the application's header.
// It masks each instruction, which is all the checking that code ever gets.
//
//go:nosplit
func (c *context) stage(m *message) uint8 {
	to, isCode := freeCell()+abi.CellSize+c.stagedCode+c.stagedConstants, uint8(m.kind) == abi.Code
	if to+abi.DataSize > abi.HeapEnd || isCode && c.stagedConstants > 0 {
		return abi.Invalid
	}
	copyPiece(to, m)
	if !isCode {
		c.stagedConstants += abi.DataSize
		return abi.Accepted
	}
	*at[uint32](to) &= appabi.InstructionMask
	*at[uint32](to + appabi.InstructionSize) &= appabi.InstructionMask
	*at[uint32](to + 2*appabi.InstructionSize) &= appabi.InstructionMask
	c.stagedCode += abi.DataSize
	return abi.Accepted
}

// deploy makes an application of the staged pieces. Its last instruction becomes a trap, so nothing runs off the end.
//
//go:nosplit
func (c *context) deploy(m *message) uint8 {
	code, constants := c.stagedCode, c.stagedConstants
	c.stagedCode, c.stagedConstants = 0, 0
	if code == 0 || *entryOf(m) != 0 {
		return abi.Invalid
	}
	app := at[appabi.Application](freeCell())
	*app = appabi.Application{
		Instructions: uint32(code / appabi.InstructionSize), Constants: uint32(constants), Room: m.amount,
	}
	*at[uint64](constantsOf(app) - appabi.InstructionSize) = appabi.Trap
	*entryOf(m) = uint32(addressOf(app))
	state().Used += abi.CellSize + (code+constants+abi.CellSize-1)&^(abi.CellSize-1)
	return abi.Accepted
}

//go:nosplit
func addRoom(m *message) uint8 {
	if *entryOf(m) == 0 {
		return abi.Invalid
	}
	at[appabi.Application](uint64(*entryOf(m))).Room += m.amount
	return abi.Accepted
}
