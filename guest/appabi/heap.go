package appabi

import "github.com/kestrel-bridge/kestrel/guest/abi"

// This file is how the kernel keeps applications. They cannot see it, but watchers read it.

// State lies at abi.KernelState.
type State struct {
	Used                   uint64 // bytes of the heap that are taken, after its first cell
	Accounts, Height, Time uint64 // of the last Block message
}

// Application is an application's first cell. Its instructions follow, and then its constants.
type Application struct {
	Instructions uint32
	Constants    uint32 // in bytes
	Root         Link   // of its storage
	Assets       Link   // of what it holds of other assets than dollars
	Room         uint64 // how many more cells its storage may take
	Cents        uint64 // that it holds
}

// Link is a cell's offset in the heap. The cell at 0 stays zero, and stands for every cell that is missing.
//
// Storage is a tree of Levels cells of 8 links each, above each cell of data. The depth is
// fixed, so nobody's choice of addresses makes another's call dearer. A cell of data holds
// the exclusive or of its bytes and their first values, so a missing one reads as unchanged.
type Link uint32

// Levels is the depth of the tree.
const Levels = 7

// Address is where the cell lies.
func (l Link) Address() uint64 { return abi.Heap + uint64(l) }

// Branch is the address of the link in this cell that leads toward the index'th cell of data. The lowest level is 0.
func (l Link) Branch(level int, index uint64) uint64 {
	return l.Address() + 4*(index>>(3*uint(level)&63)&7)
}

// Holdings are a tree like that of storage, with HoldingLevels above each cell of CellHoldings assets.
const (
	HoldingLevels = 3
	CellHoldings  = abi.CellSize / 8
)

// Holding is the address of an asset's word, if this is its cell.
func (l Link) Holding(asset uint64) uint64 { return l.Address() + 8*(asset%CellHoldings) }
