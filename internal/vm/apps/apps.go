// Package apps reads the kernel's applications out of the machine's memory, and tries calls on a copy of it.
package apps

import (
	"encoding/binary"
	"unsafe"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// load reads a value of one of package appabi's types.
func load[T any](m machine.Memory, address uint64) (v T) {
	b := make([]byte, binary.Size(v))
	m.Read(address, b)
	if _, err := binary.Decode(b, binary.LittleEndian, &v); err != nil {
		panic(err) // The type has no fixed size.
	}
	return v
}

// StateOf reads the heap's end, and what calls see of the last block.
func StateOf(m machine.Memory) appabi.State { return load[appabi.State](m, abi.KernelState) }

// App is a deployed application.
type App struct {
	appabi.Application
	memory machine.Memory
	header uint64
}

// Find reports false if no application has the number.
func Find(m machine.Memory, number uint32) (App, bool) {
	if number > abi.MaxApplications {
		return App{}, false
	}
	header := uint64(load[uint32](m, abi.Applications+4*uint64(number)))
	if header == 0 {
		return App{}, false
	}
	return App{load[appabi.Application](m, header), m, header}, true
}

// ReadStorage fills buf with what the application would load from an offset in its storage, which must not pass the end.
func (a App) ReadStorage(offset uint64, buf []byte) {
	constants := a.header + abi.CellSize + appabi.InstructionSize*uint64(a.Instructions)
	for len(buf) > 0 {
		index, link := offset/abi.CellSize, a.Root
		for level := appabi.Levels - 1; level >= 0; level-- {
			link = load[appabi.Link](a.memory, link.Branch(level, index))
		}
		var cell, first [abi.CellSize]byte
		a.memory.Read(link.Address(), cell[:])
		if at := appabi.Storage + index*abi.CellSize - appabi.Globals; at < uint64(a.Constants) {
			a.memory.Read(constants+at, first[:min(abi.CellSize, uint64(a.Constants)-at)])
		}
		for i := range cell {
			cell[i] ^= first[i]
		}
		n := copy(buf, cell[offset%abi.CellSize:])
		buf, offset = buf[n:], offset+uint64(n)
	}
}

// Outcome is all that the kernel says of a call besides its status.
type Outcome struct {
	appabi.Report
	Result []byte
}

// LastOutcome reads that of the last call.
func LastOutcome(m machine.Memory) Outcome {
	o := Outcome{Report: load[appabi.Report](m, abi.Report), Result: make([]byte, min(load[uint64](m, abi.Result), abi.MaxResult))}
	m.Read(abi.Result+8, o.Result)
	return o
}

// Holdings yields what the application holds of each asset, by their numbers. It leaves out those of which it holds nothing.
func (a App) Holdings(yield func(chain.AssetNumber, uint64) bool) {
	if a.Cents == 0 || yield(appabi.Dollars, a.Cents) {
		a.walkHoldings(a.Assets, appabi.HoldingLevels, 0, yield)
	}
}

// walkHoldings takes the index'th cell of a level, and reports whether yield wants more.
func (a App) walkHoldings(link appabi.Link, level int, index uint64, yield func(chain.AssetNumber, uint64) bool) bool {
	if link == 0 || index<<(3*level)*appabi.CellHoldings >= abi.MaxAssets {
		return true
	}
	var cell [abi.CellSize]byte
	a.memory.Read(link.Address(), cell[:])
	if level == 0 {
		for i := range uint64(appabi.CellHoldings) {
			if units := binary.LittleEndian.Uint64(cell[8*i:]); units > 0 && !yield(chain.AssetNumber(index*appabi.CellHoldings+i), units) {
				return false
			}
		}
		return true
	}
	for i := range uint64(8) {
		if !a.walkHoldings(appabi.Link(binary.LittleEndian.Uint32(cell[4*i:])), level-1, 8*index+i, yield) {
			return false
		}
	}
	return true
}

// Holdings is what all applications hold together.
func Holdings(m machine.Memory) (sums audit.Sums) {
	var cell [abi.CellSize]byte
	// The ledger gives the numbers out in order.
	for number := uint64(1); number <= abi.MaxApplications; number++ {
		m.Read(abi.Applications+4*number, cell[:4])
		app := App{memory: m, header: uint64(binary.LittleEndian.Uint32(cell[:]))}
		if app.header == 0 {
			break
		}
		m.Read(app.header, cell[:])
		app.Cents = binary.LittleEndian.Uint64(cell[unsafe.Offsetof(app.Cents):])
		app.Assets = appabi.Link(binary.LittleEndian.Uint32(cell[unsafe.Offsetof(app.Assets):]))
		for asset, units := range app.Holdings {
			sums.Add(asset, units)
		}
	}
	return sums
}
