package merkle_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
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

func TestGraftingASubtreeEqualsAppendingItsChunks(t *testing.T) {
	const height = 5
	chunks := randomChunks(1 << height)
	var frontier merkle.Frontier
	for _, h := range []int{3, 1, 0, 0, 2, 4} {
		end := frontier.Len + 1<<h
		frontier.Graft(h, naiveRoot(chunks[frontier.Len:end]))
		if frontier.Len != end || frontier.Root(height) != merkle.Root(chunks[:end], height) {
			t.Fatalf("with %d chunks", end)
		}
	}
}

func TestEveryChunkClimbsToTheRoot(t *testing.T) {
	const height = 4
	chunks := randomChunks(1 << height)
	for index := range uint64(len(chunks)) {
		var path []merkle.Hash
		for h := range height {
			path = append(path, nodesOf(chunks)(h, index>>h^1))
		}
		if merkle.Climb(chunks[index], index, path) != naiveRoot(chunks) {
			t.Fatalf("chunk %d climbs elsewhere", index)
		}
	}
}

func TestAnEmptyTreeIsTwoEmptyHalves(t *testing.T) {
	for height := range merkle.MaxHeight {
		if half := merkle.Zero(height); merkle.Zero(height+1) != merkle.Pair(half, half) {
			t.Fatalf("not at height %d", height+1)
		}
	}
}

func TestAHashIsReadOnlyFrom64HexadecimalDigits(t *testing.T) {
	want, got := randomChunks(1)[0], merkle.Hash{}
	text, _ := want.MarshalText()
	if err := got.UnmarshalText(text); err != nil || got != want || want.String() != string(text) {
		t.Errorf("%s was read as %s: %v", text, got, err)
	}
	for _, bad := range []string{"", string(text[2:]), string(text[1:]) + "g"} {
		if got.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was read", bad)
		}
	}
}
