// Package batchhash hashes many nodes of a Merkle tree at once, with the processor's
// vector instructions. Its results are those of package merkle, only sooner.
//
// It is for the machine, the history, and whatever else hashes megabytes. It
// holds assembly, reaches into another library, and times the processor when
// the program starts, so the rules and the client must not import it.
package batchhash

import (
	"math"
	"time"
	"unsafe"

	"github.com/prysmaticlabs/gohashtree"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// lanes is how many nodes the widest routine hashes at once.
const lanes = 16

// Pairs sets parents[i] to the parent of children[2i] and children[2i+1].
// The two slices may start at the same element.
func Pairs(parents, children []merkle.Hash) {
	parents = parents[:len(children)/2]
	batched := len(parents)
	if wide {
		batched -= batched % lanes
	}
	if batched > 0 {
		hashRow(parents[:batched], children[:2*batched])
	}
	for i := batched; i < len(parents); i++ {
		parents[i] = merkle.Pair(children[2*i], children[2*i+1])
	}
}

// Root is merkle.Root, hashed a level at a time.
func Root(chunks []merkle.Hash, height int) merkle.Hash {
	return merkle.RootBy(Pairs, chunks, height)
}

// hashRow is the only caller of gohashtree. The library's AVX routines leave the
// upper halves of the vector registers in use. Until they are cleared, an Intel
// processor runs the older SSE and SHA instructions up to a hundred times more
// slowly on that thread, and Go's compiler uses those everywhere.
func hashRow(parents, children []merkle.Hash) {
	gohashtree.HashChunks(arrays(parents), arrays(children))
	clearUpperHalves()
}

func arrays(hashes []merkle.Hash) [][32]byte {
	return unsafe.Slice((*[32]byte)(&hashes[0]), len(hashes))
}

// On a processor that has both, gohashtree always takes the SHA extensions, two
// nodes at a time, over AVX-512, sixteen at a time. On some that is the slower
// by far, and the library has no option for it, so we time both at start and
// set its own switch. Either way it is SHA-256: only the speed depends on this.
var (
	//go:linkname hasSHA github.com/prysmaticlabs/gohashtree.hasShani
	hasSHA bool
	//go:linkname hasAVX512 github.com/prysmaticlabs/gohashtree.hasAVX512
	hasAVX512 bool

	wide bool // AVX-512 was chosen over the SHA extensions
)

func init() {
	if hasSHA && hasAVX512 {
		narrowTime, wideTime := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
		row := make([]merkle.Hash, 16*lanes)
		for range 16 {
			narrowTime, wideTime = min(narrowTime, timeRoutine(true, row)), min(wideTime, timeRoutine(false, row))
		}
		wide = wideTime < narrowTime*4/5
		hasSHA = !wide
	}
}

// timeRoutine is how long a row takes to hash with gohashtree's switch set as given.
func timeRoutine(sha bool, row []merkle.Hash) time.Duration {
	defer func(was bool) { hasSHA = was }(hasSHA)
	hasSHA = sha
	began := time.Now()
	hashRow(row[:len(row)/2], row)
	return time.Since(began)
}

// Time hashes a row twice and returns how long it took: with the routine
// that gohashtree would pick, and with the one that Pairs uses, which may be
// the same. It overwrites the row, and must not run twice at once.
func Time(row []merkle.Hash) (stock, used time.Duration) {
	return timeRoutine(hasSHA || wide, row), timeRoutine(hasSHA, row)
}
