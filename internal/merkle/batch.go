package merkle

import (
	"math"
	"time"
	"unsafe"

	"github.com/prysmaticlabs/gohashtree"
)

// lanes is how many nodes the widest routine hashes at once.
const lanes = 16

// Pairs sets parents[i] to the parent of children[2i] and children[2i+1].
// The two slices may start at the same element.
func Pairs(parents, children []Hash) {
	parents = parents[:len(children)/2]
	batched := len(parents)
	if wide {
		batched -= batched % lanes
	}
	if batched > 0 {
		gohashtree.HashChunks(arrays(parents[:batched]), arrays(children[:2*batched]))
	}
	for i := batched; i < len(parents); i++ {
		parents[i] = Pair(children[2*i], children[2*i+1])
	}
}

func arrays(hashes []Hash) [][32]byte {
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
		row := make([]Hash, 16*lanes)
		for range 16 {
			narrowTime, wideTime = min(narrowTime, timeRoutine(true, row)), min(wideTime, timeRoutine(false, row))
		}
		wide = wideTime < narrowTime*4/5
		hasSHA = !wide
	}
}

// timeRoutine is how long a row takes to hash with gohashtree's switch set as given.
func timeRoutine(sha bool, row []Hash) time.Duration {
	defer func(was bool) { hasSHA = was }(hasSHA)
	hasSHA = sha
	began := time.Now()
	gohashtree.HashChunks(arrays(row[:len(row)/2]), arrays(row))
	return time.Since(began)
}

// TimeBatch hashes a row twice and returns how long it took: with the routine
// that gohashtree would pick, and with the one that Pairs uses, which may be
// the same. It overwrites the row, and must not run twice at once.
func TimeBatch(row []Hash) (stock, used time.Duration) {
	return timeRoutine(hasSHA || wide, row), timeRoutine(hasSHA, row)
}
