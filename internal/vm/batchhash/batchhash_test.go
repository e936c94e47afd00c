package batchhash

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

// routines hides the processor's features in every way.
func routines(yield func(int) bool) {
	wide, narrow := hasWide, hasNarrow
	defer func() { hasWide, hasNarrow = wide, narrow }()
	for i := range 4 {
		if hasWide, hasNarrow = wide && i&1 != 0, narrow && i&2 != 0; !yield(i) {
			return
		}
	}
}

func TestEveryRoutineHashesAlike(t *testing.T) {
	children, random := make([]merkle.Hash, 2*100), rand.NewChaCha8([32]byte{})
	for i := range children {
		_, _ = random.Read(children[i][:])
	}
	for routine := range routines {
		for n := range len(children) / 2 {
			apart, inPlace := make([]merkle.Hash, n+1), slices.Clone(children)
			Pairs(apart, children[:2*n])
			Pairs(inPlace, inPlace[:2*n])
			for i := range n {
				if want := merkle.Pair(children[2*i], children[2*i+1]); apart[i] != want || inPlace[i] != want {
					t.Fatalf("routine %v is wrong about node %d of %d", routine, i, n)
				}
			}
			if Root(children[:n], 8) != merkle.Root(children[:n], 8) {
				t.Fatalf("routine %v is wrong about the root of %d chunks", routine, n)
			}
			if apart[n] != (merkle.Hash{}) || inPlace[n] != children[n] {
				t.Fatalf("routine %v wrote past %d nodes", routine, n)
			}
		}
	}
}
