package merkle_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

func randomChunks(n int) []merkle.Hash {
	source, chunks := rand.NewChaCha8([32]byte{}), make([]merkle.Hash, n)
	for i := range chunks {
		_, _ = source.Read(chunks[i][:])
	}
	return chunks
}

func nodesOf(chunks []merkle.Hash) merkle.Nodes {
	return func(height int, index uint64) merkle.Hash {
		return merkle.Root(chunks[index<<height:][:1<<height], height)
	}
}

func TestMultiproofOfEverySubsetGivesTheRootBeforeAndAfterAChange(t *testing.T) {
	const height = 3
	for subset := range 1 << (1 << height) {
		chunks := randomChunks(1 << height)
		var indexes []uint32
		for i := range uint32(len(chunks)) {
			if subset>>i&1 == 1 {
				indexes = append(indexes, i)
			}
		}
		p := merkle.Prove(nodesOf(chunks), height, indexes)
		if root, ok := p.Root(height); !ok || root != merkle.Root(chunks, height) {
			t.Fatalf("chunks %v: wrong root", indexes)
		}
		for _, i := range indexes {
			chunks[i][0]++
			p.Chunk(i)[0]++
		}
		if root, ok := p.Root(height); !ok || root != merkle.Root(chunks, height) {
			t.Fatalf("chunks %v: wrong root after changing them", indexes)
		}
	}
}

func TestMisshapenMultiproofsHaveNoRoot(t *testing.T) {
	const height = 4
	for name, spoil := range map[string]func(p *merkle.Multiproof){
		"missing sibling":        func(p *merkle.Multiproof) { p.Siblings = p.Siblings[1:] },
		"extra sibling":          func(p *merkle.Multiproof) { p.Siblings = append(p.Siblings, merkle.Hash{}) },
		"missing chunk":          func(p *merkle.Multiproof) { p.Chunks = p.Chunks[1:] },
		"extra chunk":            func(p *merkle.Multiproof) { p.Chunks = append(p.Chunks, merkle.Hash{}) },
		"descending indexes":     func(p *merkle.Multiproof) { slices.Reverse(p.Indexes) },
		"repeated index":         func(p *merkle.Multiproof) { p.Indexes, p.Chunks = append(p.Indexes, 9), append(p.Chunks, p.Chunks[1]) },
		"index outside the tree": func(p *merkle.Multiproof) { p.Indexes, p.Chunks = append(p.Indexes, 16), append(p.Chunks, p.Chunks[1]) },
	} {
		p := merkle.Prove(nodesOf(randomChunks(1<<height)), height, []uint32{2, 9})
		spoil(&p)
		if _, ok := p.Root(height); ok {
			t.Errorf("%s: has a root", name)
		}
	}
}

func TestAnIndexWithoutItsChunkIsHidden(t *testing.T) {
	if p := (merkle.Multiproof{Indexes: []uint32{3}}); p.Chunk(3) != nil || p.Chunk(4) != nil {
		t.Fatal("it is shown")
	}
}
