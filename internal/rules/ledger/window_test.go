package ledger

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The blocks swell and dwindle, so the shards grow and shrink. Some are undone, and the keys' numbers wrap around.
func TestAWindowAgreesWithAMap(t *testing.T) {
	const lifetime, keys = 20, 1 << 20
	random, w, plain := rand.New(rand.NewPCG(1, 2)), newWindow[uint64](), map[uint64]uint64{}
	w.next = math.MaxUint32 - 100_000
	forget := func(height uint64) {
		w.forget(height)
		maps.DeleteFunc(plain, func(_, at uint64) bool { return at == height })
	}
	for height := uint64(1); height <= 120; height++ {
		for range random.IntN([]int{40_000, 3, 300}[height/41]) {
			key := random.Uint64N(keys)
			if got := w.heightOf(key); got != plain[key] {
				t.Fatalf("in block %d a key of block %d is said to be of block %d", height, plain[key], got)
			}
			if plain[key] == 0 {
				plain[key] = height
				w.add(key, height)
			}
		}
		if random.IntN(4) == 0 {
			forget(height)
			height--
		} else if height > lifetime {
			forget(height - lifetime)
		}
		if height%10 != 0 {
			continue
		}
		var written wire.Writer
		w.freeze().write(&written, func(key uint64, to *wire.Writer) { to.U64(key) })
		read := newWindow[uint64]()
		read.read(wire.NewReader(written), 8, (*wire.Reader).U64)
		for key, want := range plain {
			if w.heightOf(key) != want || read.heightOf(key) != want || len(written) != w.size(8) {
				t.Fatalf("after block %d a key of block %d is lost", height, want)
			}
		}
	}
	if size := len(w.shards[0].slots); size > 1024 {
		t.Errorf("a shard keeps %d slots for %d keys", size, w.shards[0].used)
	}
}

// BenchmarkReadingAFullWindow is the part of a restart that grows with the load.
func BenchmarkReadingAFullWindow(b *testing.B) {
	var written wire.Writer
	written.Len(170)
	for height := range uint64(170) {
		written.U64(height + 1)
		written.Len(48 << 10)
		for range 48 << 10 * idSize / 8 {
			written.U64(rand.Uint64())
		}
	}
	for b.Loop() {
		newWindow[chain.MoveID]().read(wire.NewReader(written), idSize, readID)
	}
}
