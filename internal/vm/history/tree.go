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
//
// The tree is held in tiers of seven heights. A tile of the bottom tier is memory, and a tile
// of any other holds the roots of 128 tiles below. A tile is named by the node at its root, and is
// hashed only when a path first enters it. So a replay pays for its own paths, and not for all of memory.
type tree struct {
	tiles    [2 * machine.Tiles]*machine.TileTree // Each is nil until it is opened.
	tiers    [upperTiers + 1]tier                 // A tile is opened from its bottom row, so each has one user at a time.
	readTile func(machine.Node, *machine.Tile)    // It gives what a tile held before any store.
}

const (
	upperTiers = trace.MemoryHeight / machine.TileHeight
	// upperTiles bounds the names of the tiles that hold roots. The top one is tile 0: the tree ends part of the way up it.
	upperTiles = 2 * machine.Tiles / machine.TileChunks
)

type tier struct {
	opened  []machine.Node
	spare   []*machine.TileTree
	scratch machine.Tile
}

// readStateTile copies out a tile of any tier.
func readStateTile(s *machine.State, name machine.Node, into *machine.Tile) {
	if name >= machine.Tiles {
		s.ReadTile(machine.TileID(name-machine.Tiles), into)
		return
	}
	roots := valuesOf[merkle.Hash](into)
	if name > 0 {
		s.NodesBelow(name, roots)
		return
	}
	for i := range roots {
		roots[i] = s.Node(machine.Node(i))
	}
}

// climb is a list of changed nodes of one height, in order of frame and then from left to right.
type climb struct {
	height  int
	changes []change
	hashes  []merkle.Hash // These are the changes' new values.
	pairs   []merkle.Hash
	parents []machine.Node
	places  []*[2]merkle.Hash // Each change and its sibling lie here in the tree.
	fetched byte              // Summing into it keeps the compiler from dropping a load.
}

type change struct {
	frame uint32
	node  machine.Node
}

// node is the tree as a merkle.Nodes.
func (t *tree) node(height int, index uint64) merkle.Hash {
	n := machine.NodeAt(height, index)
	return t.pair(height, n)[n%2]
}

// pair is a node of some height and its sibling, left one first.
func (t *tree) pair(height int, n machine.Node) *[2]merkle.Hash {
	below := tierBelow(height)
	tile := t.tiles[n>>below]
	if tile == nil {
		tile = t.open(height, n>>below)
	}
	return pairIn(tile, below, n)
}

// tierBelow is how far a height lies below the roots of its tier's tiles.
func tierBelow(height int) uint { return uint(machine.TileHeight - height%machine.TileHeight) }

func pairIn(tile *machine.TileTree, below uint, n machine.Node) *[2]merkle.Hash {
	width := machine.Node(1) << below
	return (*[2]merkle.Hash)(tile[width+n&(width-2):])
}

func (t *tree) open(height int, name machine.Node) *machine.TileTree {
	in := &t.tiers[height/machine.TileHeight]
	if n := len(in.spare); n > 0 {
		t.tiles[name], in.spare = in.spare[n-1], in.spare[:n-1]
	} else {
		t.tiles[name] = new(machine.TileTree)
	}
	t.readTile(name, &in.scratch)
	t.tiles[name].Build(&in.scratch)
	in.opened = append(in.opened, name)
	return t.tiles[name]
}

// reset makes t the tree of another memory.
func (t *tree) reset(readTile func(machine.Node, *machine.Tile)) {
	for i := range t.tiers {
		in := &t.tiers[i]
		for _, name := range in.opened {
			in.spare, t.tiles[name] = append(in.spare, t.tiles[name]), nil
		}
		in.opened = in.opened[:0]
	}
	t.readTile = readTile
}

// store begins a climb. It writes the stores to the bottom row, and leaves c at height 1.
func (t *tree) store(c *climb, stores []machine.Store) {
	c.height, c.changes, c.pairs = 0, c.changes[:0], c.pairs[:0]
	for len(stores) > 0 {
		frame := stores[0].Frame
		c.parents = c.parents[:0]
		for ; len(stores) > 0 && stores[0].Frame == frame; stores = stores[1:] {
			chunk := machine.NodeAt(0, uint64(stores[0].Word/4))
			binary.LittleEndian.PutUint64(t.pair(0, chunk)[chunk%2][stores[0].Word%4*8:], stores[0].Value)
			c.parents = append(c.parents, chunk/2)
		}
		slices.Sort(c.parents)
		for _, parent := range slices.Compact(c.parents) {
			c.changes = append(c.changes, change{frame, parent})
			c.pairs = append(c.pairs, t.pair(0, 2*parent)[:]...)
		}
	}
	c.hashPairs()
}

// lift writes c's changes to their row, and leaves c one height further up.
func (t *tree) lift(c *climb) {
	// Most of these miss the cache. In a loop so short, many are fetched at once.
	c.places = resize(c.places, len(c.changes))
	below := tierBelow(c.height)
	for i, at := range c.changes {
		tile := t.tiles[at.node>>below]
		if tile == nil {
			tile = t.open(c.height, at.node>>below)
		}
		c.places[i] = pairIn(tile, below, at.node)
		c.fetched += c.places[i][0][0]
	}
	changes, pairs, n := c.changes, resize(c.pairs[:0], 2*len(c.changes)), 0
	for i, at := range changes {
		pair := c.places[i]
		pair[at.node%2] = c.hashes[i]
		if i+1 < len(changes) && changes[i+1] == (change{at.frame, at.node ^ 1}) {
			continue // its sibling changes in the same frame, and will stand for both
		}
		changes[n], pairs[2*n], pairs[2*n+1] = change{at.frame, at.node / 2}, pair[0], pair[1]
		n++
	}
	c.changes, c.pairs = changes[:n], pairs[:2*n]
	c.hashPairs()
}

func (c *climb) hashPairs() {
	c.hashes = resize(c.hashes, len(c.changes))
	batchhash.Pairs(c.hashes, c.pairs)
	c.height++
}

// finish takes a climb the rest of the way, and fills in the root at the end
// of each frame, as far as roots goes.
func (t *tree) finish(c *climb, roots []merkle.Hash) {
	for c.height < trace.MemoryHeight {
		t.lift(c)
	}
	root, next := &t.pair(trace.MemoryHeight, 1)[1], 0
	for f := range roots {
		if next < len(c.changes) && int(c.changes[next].frame) == f {
			*root = c.hashes[next]
			next++
		}
		roots[f] = *root
	}
	if n := len(c.hashes); n > 0 {
		*root = c.hashes[n-1]
	}
}
