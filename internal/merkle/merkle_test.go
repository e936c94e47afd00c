package merkle_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/merkle"
)

// naiveRoot hashes every node, one at a time.
func naiveRoot(chunks []merkle.Hash) merkle.Hash {
	if len(chunks) == 1 {
		return chunks[0]
	}
	return merkle.Pair(naiveRoot(chunks[:len(chunks)/2]), naiveRoot(chunks[len(chunks)/2:]))
}

func TestRootsAgreeWithANaiveTreeAtEveryLength(t *testing.T) {
	const height = 6
	var chunks [1 << height]merkle.Hash
	var frontier merkle.Frontier
	for n := 0; n <= len(chunks); n++ {
		if n > 0 {
			chunks[n-1] = merkle.Hash{byte(n)}
			frontier.Append(chunks[n-1])
		}
		want := naiveRoot(chunks[:])
		if merkle.Root(chunks[:n], height) != want || frontier.Root(height) != want {
			t.Fatalf("with %d chunks", n)
		}
	}
}
