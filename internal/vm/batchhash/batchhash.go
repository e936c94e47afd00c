// Package batchhash hashes many nodes of a Merkle tree at once, with the processor's
// vector instructions. Its results are those of package merkle, only sooner.
//
// It is for the machine, the history, and whatever else hashes megabytes. It
// holds assembly, so the rules and the client must not import it.
package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
	"unsafe"

	"github.com/prysmaticlabs/gohashtree"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// These say which of our own routines the processor can run: that for AVX-512, and that for the SHA extensions.
var hasWide, hasNarrow bool

// Pairs sets parents[i] to the parent of children[2i] and children[2i+1].
// The two slices may start at the same element.
func Pairs(parents, children []merkle.Hash) {
	parents = parents[:len(children)/2]
	if done := hashMost(parents, children, 1, true); done < len(parents) {
		hashStock(parents[done:], children[2*done:])
	}
}

// Sums sets each digest to the SHA-256 of a message of size bytes. The messages
// lie one after another, each with just the room for its padding, which Sums writes.
func Sums(digests, messages []merkle.Hash, size int) {
	blocks := (size+8)/sha256.BlockSize + 1
	messages = messages[:2*blocks*len(digests)]
	padded := func(i int) []byte { return unsafe.Slice(&messages[2*blocks*i][0], blocks*sha256.BlockSize) }
	for i := range digests {
		padding := padded(i)[size:]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-8:], uint64(8*size))
	}
	for i := hashMost(digests, messages, blocks, false); i < len(digests); i++ {
		digests[i] = sha256.Sum256(padded(i)[:size])
	}
}

// Root is merkle.Root, hashed a level at a time.
func Root(chunks []merkle.Hash, height int) merkle.Hash {
	return merkle.RootBy(Pairs, chunks, height)
}

// hashStock is the only caller of gohashtree. The library's AVX routines leave the
// upper halves of the vector registers in use. Until they are cleared, an Intel
// processor runs the older SSE and SHA instructions up to a hundred times more
// slowly on that thread, and Go's compiler uses those everywhere.
func hashStock(parents, children []merkle.Hash) {
	gohashtree.HashChunks(arrays(parents), arrays(children))
	clearUpperHalves()
}

func arrays(hashes []merkle.Hash) [][32]byte {
	return unsafe.Slice((*[32]byte)(&hashes[0]), len(hashes))
}

// Time hashes a row twice and returns how long it took: with gohashtree, and with Pairs. It overwrites the row.
func Time(row []merkle.Hash) (stock, used time.Duration) {
	began := time.Now()
	hashStock(row, row)
	stock = time.Since(began)
	Pairs(row, row)
	return stock, time.Since(began) - stock
}
