package history

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// tree is the Merkle tree of a memory that is changing.
//
// Each frame that stores needs its own root, and one path at a time would be
// 23 hashes that each wait for the last. So the changes of many frames climb
// the tree together, a height at a time: they are written to that row in order,
// each takes its sibling as it then stands, and all are hashed in one batch.
// A climb uses one row at a time, so several can follow each other up.
type tree struct {
	top   [2 * machine.Tiles]merkle.Hash   // laid out like a TileTree; the tiles' roots are the second half
	tiles [machine.Tiles]*machine.TileTree // nil until opened

	readTile func(machine.TileID, *machine.Tile) // what a tile held before any store
	opened   []machine.TileID
	spare    []*machine.TileTree
	tile     machine.Tile
}

// climb is a list of changed nodes of one height, in order of frame and index.
type climb struct {
	height  int
	changes []change
	hashes  []merkle.Hash // the new value of each
	pairs   []merkle.Hash
	indexes []uint32
}

type change struct{ frame, index uint32 }

// newTree is the tree of a memory of zeros.
func newTree() *tree {
	t := new(tree)
	for h := range machine.TreeHeight + 1 {
		row, zero := t.top[machine.Tiles>>h:2*machine.Tiles>>h], merkle.Zero(machine.TileHeight+h)
		for i := range row {
			row[i] = zero
		}
	}
	return t
}

func (t *tree) root() merkle.Hash { return t.top[1] }

// node is the tree as a merkle.Nodes.
func (t *tree) node(height int, index uint64) merkle.Hash {
	if height == trace.MemoryHeight {
		return t.root()
	}
	return t.pair(height, uint32(index))[index%2]
}

// pair is a node and its sibling, left one first.
func (t *tree) pair(height int, index uint32) *[2]merkle.Hash {
	if height >= machine.TileHeight {
		return (*[2]merkle.Hash)(t.top[(1<<(trace.MemoryHeight-height)+index)&^1:])
	}
	id, width := machine.TileID(index>>(machine.TileHeight-height)), uint32(machine.TileChunks)>>height
	if t.tiles[id] == nil {
		t.open(id)
	}
	return (*[2]merkle.Hash)(t.tiles[id][width+index&(width-2):])
}

func (t *tree) open(id machine.TileID) {
	if n := len(t.spare); n > 0 {
		t.tiles[id], t.spare = t.spare[n-1], t.spare[:n-1]
	} else {
		t.tiles[id] = new(machine.TileTree)
	}
	t.readTile(id, &t.tile)
	t.tiles[id].Build(&t.tile)
	t.opened = append(t.opened, id)
}

// closeTiles forgets everything below the tiles' roots.
func (t *tree) closeTiles() {
	for _, id := range t.opened {
		t.spare, t.tiles[id] = append(t.spare, t.tiles[id]), nil
	}
	t.opened = t.opened[:0]
}

// startAtTiles begins a climb that sets tiles' roots, in order of id, by addTile.
func (c *climb) startAtTiles() {
	c.height, c.changes, c.hashes = machine.TileHeight, c.changes[:0], c.hashes[:0]
}

func (c *climb) addTile(id machine.TileID, root merkle.Hash) {
	c.changes, c.hashes = append(c.changes, change{index: uint32(id)}), append(c.hashes, root)
}

// store begins a climb. It writes the stores to the bottom row, and leaves c at height 1.
func (t *tree) store(c *climb, stores []machine.Store) {
	c.height, c.changes, c.pairs = 0, c.changes[:0], c.pairs[:0]
	for len(stores) > 0 {
		frame := stores[0].Frame
		c.indexes = c.indexes[:0]
		for ; len(stores) > 0 && stores[0].Frame == frame; stores = stores[1:] {
			word := uint32(stores[0].Word)
			binary.LittleEndian.PutUint64(t.pair(0, word/4)[word/4%2][word%4*8:], stores[0].Value)
			c.indexes = append(c.indexes, word/8)
		}
		slices.Sort(c.indexes)
		for _, parent := range slices.Compact(c.indexes) {
			c.changes = append(c.changes, change{frame, parent})
			c.pairs = append(c.pairs, t.pair(0, 2*parent)[:]...)
		}
	}
	c.hashPairs()
}

// lift writes c's changes to their row, and leaves c one height further up.
func (t *tree) lift(c *climb) {
	parents := c.changes[:0]
	c.pairs = c.pairs[:0]
	for i, at := range c.changes {
		pair := t.pair(c.height, at.index)
		pair[at.index%2] = c.hashes[i]
		if i+1 < len(c.changes) && c.changes[i+1] == (change{at.frame, at.index ^ 1}) {
			continue // its sibling changes in the same frame, and will stand for both
		}
		parents = append(parents, change{at.frame, at.index / 2})
		c.pairs = append(c.pairs, pair[0], pair[1])
	}
	c.changes = parents
	c.hashPairs()
}

func (c *climb) hashPairs() {
	c.hashes = slices.Grow(c.hashes[:0], len(c.changes))[:len(c.changes)]
	batchhash.Pairs(c.hashes, c.pairs)
	c.height++
}

// finish takes a climb the rest of the way, and fills in the root at the end
// of each frame, as far as roots goes.
func (t *tree) finish(c *climb, roots []merkle.Hash) {
	for c.height < trace.MemoryHeight {
		t.lift(c)
	}
	next := 0
	for f := range roots {
		if next < len(c.changes) && int(c.changes[next].frame) == f {
			t.top[1] = c.hashes[next]
			next++
		}
		roots[f] = t.root()
	}
	if n := len(c.hashes); n > 0 {
		t.top[1] = c.hashes[n-1]
	}
}
