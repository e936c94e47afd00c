package merkle

import (
	"slices"
)

// Multiproof shows some chunks of a tree, and hides the rest behind the roots
// of the largest subtrees that hold none of them. Changing a shown chunk makes
// it a proof for the tree so changed. With no chunks it is the root alone.
type Multiproof struct {
	Indexes  []uint32 // of the chunks shown, strictly ascending
	Chunks   []Hash   // one for each index
	Siblings []Hash   // the hidden subtrees, from left to right
}

// Nodes reads a tree: the index'th node of the given height, which at height 0
// is a chunk.
type Nodes func(height int, index uint64) Hash

// Prove shows the chunks at indexes, which must be strictly ascending and
// inside a tree of the given height.
func Prove(tree Nodes, height int, indexes []uint32) Multiproof {
	p := Multiproof{Indexes: indexes}
	var visit func(height int, index uint64)
	visit = func(height int, index uint64) {
		switch {
		case !p.nextIsUnder(len(p.Chunks), height, index):
			p.Siblings = append(p.Siblings, tree(height, index))
		case height == 0:
			p.Chunks = append(p.Chunks, tree(0, index))
		default:
			visit(height-1, 2*index)
			visit(height-1, 2*index+1)
		}
	}
	visit(height, 0)
	return p
}

// Root is the root that p implies for a tree of the given height. It reports
// false unless the indexes are ascending and inside the tree, and p holds
// exactly the chunks and siblings that they call for.
func (p *Multiproof) Root(height int) (Hash, bool) {
	if len(p.Chunks) != len(p.Indexes) {
		return Hash{}, false
	}
	chunks, siblings := 0, 0
	var visit func(height int, index uint64) Hash
	visit = func(height int, index uint64) Hash {
		switch {
		case !p.nextIsUnder(chunks, height, index):
			siblings++
			if siblings > len(p.Siblings) {
				return Hash{}
			}
			return p.Siblings[siblings-1]
		case height == 0:
			chunks++
			return p.Chunks[chunks-1]
		default:
			left := visit(height-1, 2*index)
			return Pair(left, visit(height-1, 2*index+1))
		}
	}
	// The walk goes from left to right, so it never reaches an index that is
	// repeated, out of order or outside the tree.
	root := visit(height, 0)
	return root, chunks == len(p.Chunks) && siblings == len(p.Siblings)
}

// Chunk is the chunk shown at index, or nil if it is hidden.
func (p *Multiproof) Chunk(index uint32) *Hash {
	if i := slices.Index(p.Indexes, index); i >= 0 && i < len(p.Chunks) {
		return &p.Chunks[i]
	}
	return nil
}

// nextIsUnder reports whether the next'th chunk shown lies under a node.
func (p *Multiproof) nextIsUnder(next, height int, index uint64) bool {
	return next < len(p.Indexes) && uint64(p.Indexes[next])>>height == index
}
