package machine

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// Frozen is the memory of a Live at one moment. It never changes, so any number of goroutines may use it while the Live runs on.
type Frozen struct {
	start *State
	code  Code
	bits  int
	tiles map[TileID]*Tile // These have been touched since the start.
}

// Freeze copies the tiles that l has touched, and hashes nothing. It shares those that an earlier copy, which may be nil, has alike.
func (l *Live) Freeze(earlier *Frozen) *Frozen {
	f := &Frozen{start: l.start, code: l.cpu.code, bits: l.bits, tiles: make(map[TileID]*Tile, len(l.cpu.used))}
	for id, tile := range l.Touched() {
		if earlier != nil && earlier.tiles[id] != nil && *earlier.tiles[id] == *tile {
			f.tiles[id] = earlier.tiles[id]
		} else {
			f.tiles[id] = new(*tile)
		}
	}
	return f
}

func (f *Frozen) tile(id TileID) *Tile {
	if tile := f.tiles[id]; tile != nil {
		return tile
	}
	return f.start.memory.find(id)
}

// Read fills buf from an address, as State.Read does.
func (f *Frozen) Read(address uint64, buf []byte) { readTiles(f.tile, address, buf) }

// Try runs an epoch of some messages on a copy of the memory, for at most so many steps. It returns the memory after
// them, and the accounts whose balances were stored to. It reports false unless the guest then asks for the next message.
func (f *Frozen) Try(inbox []merkle.Hash, steps uint64) (after Memory, stored []uint32, answered bool) {
	l := &Live{bits: f.bits, cpu: NewCPU(&f.code), inbox: inbox, OnBalance: func(account uint32) { stored = append(stored, account) }}
	registers := f.start.registers
	registers[0] = f.code.program.Entry
	l.cpu.Reset(Start{
		Registers: registers,
		Tile:      func(id TileID, into *Tile) { *into = *f.tile(id) },
		Message:   func(index uint32) merkle.Hash { return Message(inbox, index) },
	})
	answered = l.Run(steps) && !l.Ended()
	return tried{f, l.cpu}, stored, answered
}

// tried is a frozen memory under what a CPU has made of it.
type tried struct {
	before *Frozen
	cpu    *CPU
}

func (t tried) Read(address uint64, buf []byte) {
	readTiles(func(id TileID) *Tile {
		if tile := t.cpu.tiles[id]; tile != nil {
			return tile
		}
		return t.before.tile(id)
	}, address, buf)
}

// readTiles fills buf from an address. Whatever lies past the end of memory is zero.
func readTiles(tileOf func(TileID) *Tile, address uint64, buf []byte) {
	for len(buf) > 0 && address < abi.MemoryEnd {
		n := copy(buf, tileOf(TileOf(address))[address%TileSize:])
		buf, address = buf[n:], address+uint64(n)
	}
	clear(buf)
}
