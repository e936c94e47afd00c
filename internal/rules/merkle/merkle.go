// Package merkle is binary SHA-256 trees over 32-byte chunks.
//
// Every tree in the bridge is perfect and has a height that the verifier
// knows in advance. A chunk therefore needs no hashing and a node no prefix,
// which leaves one operation, 64 bytes in and 32 out, that can be batched.
package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is a node of a tree: a digest, or at height 0 the data itself.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes h in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads exactly 64 hexadecimal digits.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", 2*len(h), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Pair is the parent of two nodes.
func Pair(left, right Hash) Hash {
	var both [64]byte
	copy(both[:32], left[:])
	copy(both[32:], right[:])
	return sha256.Sum256(both[:])
}

// MaxHeight bounds every tree.
const MaxHeight = 40

var zeros = func() (z [MaxHeight + 1]Hash) {
	for h := range MaxHeight {
		z[h+1] = Pair(z[h], z[h])
	}
	return z
}()

// Zero is the root of a tree of the given height whose chunks are all zero.
func Zero(height int) Hash { return zeros[height] }

// Root is the root of the tree of the given height that starts with chunks
// and is zero after them.
func Root(chunks []Hash, height int) Hash { return RootBy(eachPair, chunks, height) }

func eachPair(parents, children []Hash) {
	for i := range len(children) / 2 {
		parents[i] = Pair(children[2*i], children[2*i+1])
	}
}

// RootBy is Root for a caller that has a quicker way to hash a level. That
// function must allow the parents to start at the same element as the children.
func RootBy(pairs func(parents, children []Hash), chunks []Hash, height int) Hash {
	if len(chunks) == 0 {
		return Zero(height)
	}
	level := append(make([]Hash, 0, len(chunks)+1), chunks...)
	for h := range height {
		if len(level)%2 == 1 {
			level = append(level, Zero(h))
		}
		pairs(level, level)
		level = level[:len(level)/2]
	}
	return level[0]
}

// Climb is the root reached from the index'th node of its level, given its
// siblings from the bottom up. The caller checks the path's length.
func Climb(node Hash, index uint64, path []Hash) Hash {
	for _, sibling := range path {
		if index&1 == 0 {
			node = Pair(node, sibling)
		} else {
			node = Pair(sibling, node)
		}
		index >>= 1
	}
	return node
}

// Frontier follows the root of a tree that is filled from the left, without
// keeping its chunks. The zero value is an empty tree, and a copy is independent.
type Frontier struct {
	Len   uint64
	Peaks [MaxHeight + 1]Hash // Peaks[h] is a finished subtree if bit h of Len is set
}

// Append adds the next chunk.
func (f *Frontier) Append(chunk Hash) { f.Graft(0, chunk) }

// Graft adds the next 2^height chunks by their root. Len must be a multiple of that number.
func (f *Frontier) Graft(height int, root Hash) {
	h := height
	for ; f.Len>>h&1 == 1; h++ {
		root = Pair(f.Peaks[h], root)
	}
	f.Peaks[h] = root
	f.Len += 1 << height
}

// Root is the root at the given height, with zeros after the chunks so far.
func (f *Frontier) Root(height int) Hash {
	if f.Len == 1<<height {
		return f.Peaks[height]
	}
	node := Zero(0)
	for h := range height {
		if f.Len>>h&1 == 1 {
			node = Pair(f.Peaks[h], node)
		} else {
			node = Pair(node, Zero(h))
		}
	}
	return node
}
