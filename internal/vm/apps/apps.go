// Package apps reads the kernel's applications out of the machine's memory, and tries calls on a copy of it.
package apps

import (
	"encoding/binary"
	"unsafe"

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

// Holdings is the sum of the cents that all applications hold.
func Holdings(m machine.Memory) (sum uint64) {
	var word [8]byte
	// The ledger gives the numbers out in order.
	for number := uint64(1); number <= abi.MaxApplications; number++ {
		m.Read(abi.Applications+4*number, word[:4])
		header := binary.LittleEndian.Uint32(word[:])
		if header == 0 {
			break
		}
		m.Read(uint64(header)+uint64(unsafe.Offsetof(appabi.Application{}.Cents)), word[:])
		sum = audit.Add(sum, binary.LittleEndian.Uint64(word[:]))
	}
	return sum
}
