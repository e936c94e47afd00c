// Package machine is the RV64IM machine that validators run: its state, the
// loader that makes a first state from an ELF file, and a fast interpreter.
//
// A State is the machine at rest, between epochs. Its memory is an immutable
// Merkle tree of tiles in which zeros take no space, so a copy is free and a
// write makes one new path. A CPU is the machine in motion. It hashes nothing:
// it copies tiles as it first touches them, and writes what each step did onto
// a Tape, from which package history makes leaves and seals.
//
// Package trace states the rules of a step. The judge implements them a second
// time and shares no code with this package, so that each checks the other.
package machine

import (
	"fmt"
	"iter"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// State is the whole machine between epochs. The zero value is all zeros.
// Any number of goroutines may read a State that none is changing.
type State struct {
	registers trace.Registers
	memory    *subtree
}

// Root is the state's seal.
func (s *State) Root() trace.StateRoot {
	return trace.NewStateRoot(s.registers.Root(), s.memory.root(TreeHeight))
}

// Clone is an independent copy, made in constant time.
func (s *State) Clone() *State {
	clone := *s
	return &clone
}

// Registers is the pc at which the machine stopped, and then x1 to x31.
func (s *State) Registers() trace.Registers { return s.registers }

// SetRegisters replaces the pc and the registers.
func (s *State) SetRegisters(r trace.Registers) { s.registers = r }

// Read fills buf from address. Whatever lies past the end of memory is zero.
func (s *State) Read(address uint64, buf []byte) {
	for len(buf) > 0 && address < abi.MemoryEnd {
		n := copy(buf, s.memory.find(TileOf(address))[address%TileSize:])
		buf, address = buf[n:], address+uint64(n)
	}
	clear(buf)
}

// Write copies buf to address, code or data alike. It rehashes each tile that
// it touches, so one long write is much cheaper than many short ones. It
// panics if buf does not lie within memory.
func (s *State) Write(address uint64, buf []byte) {
	if address < abi.MemoryStart || address > abi.MemoryEnd || uint64(len(buf)) > abi.MemoryEnd-address {
		panic(fmt.Sprintf("machine: write of %d bytes at %#x is outside memory", len(buf), address))
	}
	var ids []TileID
	for at := address; at < address+uint64(len(buf)); at = TileOf(at).Address() + TileSize {
		ids = append(ids, TileOf(at))
	}
	s.SetTiles(ids, func(id TileID) *Tile {
		tile, from := *s.memory.find(id), max(id.Address(), address)
		copy(tile[from%TileSize:], buf[from-address:])
		return &tile
	})
}

// SetTiles replaces some tiles, whose ids are in order, and hashes them on every core.
// It keeps what tileOf returns, and calls it for several tiles at once.
func (s *State) SetTiles(ids []TileID, tileOf func(TileID) *Tile) {
	s.memory = s.memory.with(TreeHeight, ids, tileOf)
}

// Node is the hash of a node that is a tile's root, or lies above those.
func (s *State) Node(node Node) merkle.Hash {
	n, height := s.memory.at(node)
	return n.root(height)
}

// NodesBelow fills a row, whose length is a power of two, with the nodes under another. They must be such as Node gives.
func (s *State) NodesBelow(node Node, row []merkle.Hash) {
	n, height := s.memory.at(node)
	n.fill(height, row)
}

// ReadTile copies out one tile.
func (s *State) ReadTile(id TileID, into *Tile) {
	leaf, _ := s.memory.at(Tiles + Node(id))
	leaf.read(into)
}

// TileRoots yields the root of each tile that is not all zeros, in order.
func (s *State) TileRoots() iter.Seq2[TileID, merkle.Hash] {
	return func(yield func(TileID, merkle.Hash) bool) {
		s.memory.walk(0, func(id TileID, n *subtree) bool { return yield(id, n.hash) })
	}
}

// Page is the number'th page of the outbox, with the path that
// trace.SealWithPage takes. It panics if the page lies outside memory.
func (s *State) Page(number uint32) (page trace.Page, path [trace.PagePathLen]merkle.Hash) {
	address := abi.Outbox + uint64(number)*uint64(len(page))
	if address >= abi.MemoryEnd {
		panic(fmt.Sprintf("machine: page %d is outside memory", number))
	}
	s.Read(address, page[:])

	const inTile = TileHeight - trace.PageHeight
	var nodes TileTree
	nodes.Build(s.memory.find(TileOf(address)))
	at := (TileSize + address%TileSize) / uint64(len(page))
	for h := range inTile {
		path[h] = nodes[at>>h^1]
	}
	for h := range TreeHeight {
		path[inTile+h] = s.Node((Tiles+Node(TileOf(address)))>>h ^ 1)
	}
	path[len(path)-1] = s.registers.Root()
	return page, path
}
