package machine

import (
	"math/bits"
	"slices"
	"sync"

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

// Node numbers the nodes of the memory's tree. The root is 1, and the children of n are 2n and 2n+1.
type Node uint32

// NodeAt is the index'th node of a height, which at height 0 is a chunk.
func NodeAt(height int, index uint64) Node { return 1<<(trace.MemoryHeight-height) + Node(index) }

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
	// A tile that differs in few words from an earlier version shares that, and lists those words. A validator
	// holds the end of each pending epoch, and a few writes can touch every tile. See journal/packing.md.
	tile  *Tile
	patch *patch
}

// patch is some words to write over a tile, after those of an earlier patch, which an earlier version shares.
type patch struct {
	earlier *patch
	words   []patchedWord
}

func (p *patch) apply(tile *Tile) {
	if p != nil {
		p.earlier.apply(tile)
		for _, w := range p.words {
			copy(tile[w.offset:], w.value[:])
		}
	}
}

// size counts the patches of a chain, and their words.
func (p *patch) size() (patches, words int) {
	for ; p != nil; p = p.earlier {
		patches, words = patches+1, words+len(p.words)
	}
	return patches, words
}

type patchedWord struct {
	offset uint16
	value  [8]byte
}

// These bound a chain of patches.
const mostPatched, mostPatches = TileSize / 8 / 4, 8

// appendChanges appends the words of tile that differ from old's, but stops once they are too many for a patch.
func appendChanges(words []patchedWord, old, tile *Tile) []patchedWord {
	for at := 0; at < TileSize && len(words) <= mostPatched; at += 8 {
		if value := [8]byte(tile[at:]); value != [8]byte(old[at:]) {
			words = append(words, patchedWord{uint16(at), value})
		}
	}
	return words
}

var zeroTile Tile

func (n *subtree) root(height int) merkle.Hash {
	if n == nil {
		return merkle.Zero(TileHeight + height)
	}
	return n.hash
}

func (n *subtree) half(side Node) *subtree {
	if n == nil {
		return nil
	}
	return n.halves[side&1]
}

// at is a node of the whole tree n, and its height above the tiles. It must not lie within a tile.
func (n *subtree) at(node Node) (_ *subtree, height int) {
	depth := bits.Len32(uint32(node >> 1))
	for d := depth - 1; d >= 0; d-- {
		n = n.half(node >> d)
	}
	return n, TreeHeight - depth
}

func (n *subtree) fill(height int, row []merkle.Hash) {
	if len(row) == 1 {
		row[0] = n.root(height)
		return
	}
	n.half(0).fill(height-1, row[:len(row)/2])
	n.half(1).fill(height-1, row[len(row)/2:])
}

// find is a tile of the whole tree n. The caller must not change it.
func (n *subtree) find(id TileID) *Tile {
	leaf, _ := n.at(Tiles + Node(id))
	if leaf == nil {
		return &zeroTile
	}
	if leaf.patch == nil {
		return leaf.tile
	}
	tile := new(Tile)
	leaf.read(tile)
	return tile
}

// read copies out the tile n.
func (n *subtree) read(into *Tile) {
	if n == nil {
		*into = zeroTile
		return
	}
	*into = *n.tile
	n.patch.apply(into)
}

// tilesPerCore is about a millisecond's hashing, which is worth handing to another core.
const tilesPerCore = 128

// with is a tree like n, except for some tiles, whose ids are in order. It keeps
// the tiles that it is given, and may ask for several at once.
func (n *subtree) with(height int, ids []TileID, tileOf func(TileID) *Tile) *subtree {
	if len(ids) == 0 {
		return n
	}
	if height == 0 {
		return n.withTile(tileOf(ids[0]))
	}
	middle, _ := slices.BinarySearch(ids, (ids[0]>>(height-1)|1)<<(height-1))
	var left, right *subtree
	var other sync.WaitGroup
	makeLeft := func() { left = n.half(0).with(height-1, ids[:middle], tileOf) }
	if middle >= tilesPerCore {
		other.Go(makeLeft)
	} else {
		makeLeft()
	}
	right = n.half(1).with(height-1, ids[middle:], tileOf)
	other.Wait()
	if left == nil && right == nil {
		return nil
	}
	return &subtree{hash: merkle.Pair(left.root(height-1), right.root(height-1)), halves: [2]*subtree{left, right}}
}

func (n *subtree) withTile(tile *Tile) *subtree {
	if *tile == zeroTile {
		return nil
	}
	leaf := subtree{tile: tile}
	if n != nil {
		var old Tile
		n.read(&old)
		if old == *tile {
			return n
		}
		changes := appendChanges(make([]patchedWord, 0, mostPatched+1), &old, tile)
		if patches, words := n.patch.size(); patches < mostPatches && words+len(changes) <= mostPatched {
			leaf.tile, leaf.patch = n.tile, &patch{n.patch, append([]patchedWord(nil), changes...)}
		} else if all := appendChanges(changes[:0], n.tile, tile); len(all) <= min(max(mostPatched/2, 2*len(changes)), mostPatched) {
			// The chain becomes one patch. A long one of mostly old words would leave no room, and be copied at each change.
			leaf.tile, leaf.patch = n.tile, &patch{nil, append([]patchedWord(nil), all...)}
		}
	}
	var nodes TileTree
	nodes.Build(tile)
	leaf.hash = nodes[1]
	return new(leaf)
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
