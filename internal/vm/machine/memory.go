package machine

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
)

// Memory is copied, shared and versioned a tile at a time.
const (
	TileHeight = 7 // of a tile's tree of chunks
	TileChunks = 1 << TileHeight
	TileSize   = 32 * TileChunks
	TreeHeight = trace.MemoryHeight - TileHeight // of the tree above the tiles
	Tiles      = abi.MemoryEnd / TileSize
)

// Tile is one aligned piece of memory.
type Tile [TileSize]byte

// TileID counts tiles from address zero.
type TileID uint16

// TileOf is the tile that holds an address below abi.MemoryEnd.
func TileOf(address uint64) TileID { return TileID(address / TileSize) }

// Address is where the tile starts.
func (id TileID) Address() uint64 { return uint64(id) * TileSize }

// TileTree is every node of one tile's tree. The root is at 1, the children of
// i are at 2i and 2i+1, and so the chunks are the second half.
type TileTree [2 * TileChunks]merkle.Hash

// Build makes t the tree of tile.
func (t *TileTree) Build(tile *Tile) {
	for i := range TileChunks {
		t[TileChunks+i] = merkle.Hash(tile[32*i:])
	}
	for width := TileChunks; width > 1; width /= 2 {
		batchhash.Pairs(t[width/2:width], t[width:2*width])
	}
}

// subtree is an immutable subtree of memory: a tile at height 0, and two halves
// above. A subtree that is all zeros is always nil.
type subtree struct {
	hash   merkle.Hash
	halves [2]*subtree
	tile   *Tile
}

var zeroTile Tile

func (n *subtree) root(height int) merkle.Hash {
	if n == nil {
		return merkle.Zero(TileHeight + height)
	}
	return n.hash
}

func (n *subtree) half(side TileID) *subtree {
	if n == nil {
		return nil
	}
	return n.halves[side&1]
}

// find is a tile of the whole tree n. The caller must not change it.
func (n *subtree) find(id TileID) *Tile {
	for h := TreeHeight - 1; h >= 0; h-- {
		n = n.half(id >> h)
	}
	if n == nil {
		return &zeroTile
	}
	return n.tile
}

// siblings fills in the path from a tile to the root of the whole tree n.
func (n *subtree) siblings(id TileID, path []merkle.Hash) {
	for h := TreeHeight - 1; h >= 0; h-- {
		path[h] = n.half(id>>h ^ 1).root(h)
		n = n.half(id >> h)
	}
}

// with is a tree like n, except for one tile, which it keeps.
func (n *subtree) with(height int, id TileID, tile *Tile) *subtree {
	if height == 0 {
		if *tile == zeroTile {
			return nil
		}
		var nodes TileTree
		nodes.Build(tile)
		return &subtree{hash: nodes[1], tile: tile}
	}
	halves, side := [2]*subtree{n.half(0), n.half(1)}, id>>(height-1)&1
	halves[side] = halves[side].with(height-1, id, tile)
	if halves == [2]*subtree{} {
		return nil
	}
	return &subtree{hash: merkle.Pair(halves[0].root(height-1), halves[1].root(height-1)), halves: halves}
}

// walk visits the tiles under the index'th node of its level, in order, until
// visit returns false.
func (n *subtree) walk(index TileID, visit func(TileID, *subtree) bool) bool {
	switch {
	case n == nil:
		return true
	case n.tile != nil:
		return visit(index, n)
	}
	return n.halves[0].walk(2*index, visit) && n.halves[1].walk(2*index+1, visit)
}
