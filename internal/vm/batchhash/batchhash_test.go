package batchhash

import (
	"crypto/sha256"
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

func TestSumsAreSHA256(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for routine := range routines {
		for size, chunks := range map[int]int{0: 2, 55: 2, 56: 4, 64: 4, 65: 4, 288: 10, 1008: 32} {
			for _, n := range []int{0, 1, 2, 31, 32, 64, 67} {
				messages, want, got := make([]merkle.Hash, n*chunks), make([]merkle.Hash, n+1), make([]merkle.Hash, n+1)
				for i := range n {
					message := make([]byte, 32*chunks)
					_, _ = random.Read(message)
					for c := range chunks {
						messages[i*chunks+c] = merkle.Hash(message[32*c:])
					}
					want[i] = sha256.Sum256(message[:size])
				}
				if Sums(got[:n], messages, size); !slices.Equal(got, want) {
					t.Fatalf("routine %d is wrong about %d messages of %d bytes", routine, n, size)
				}
			}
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
