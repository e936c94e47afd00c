package history

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
)

// pyramid is every node of a tree whose bottom row is some hashes and then one
// filler over and over. The filler's part takes no space and no time.
type pyramid []struct {
	nodes  []merkle.Hash
	filler merkle.Hash
}

// newPyramid keeps bottom.
func newPyramid(bottom []merkle.Hash, filler merkle.Hash, height int) pyramid {
	p := make(pyramid, height+1)
	p[0].nodes, p[0].filler = bottom, filler
	for h := range height {
		below := p[h]
		pairs := len(below.nodes) / 2
		nodes := make([]merkle.Hash, pairs, pairs+1)
		batchhash.Pairs(nodes, below.nodes[:2*pairs])
		if len(below.nodes)%2 == 1 {
			nodes = append(nodes, merkle.Pair(below.nodes[2*pairs], below.filler))
		}
		p[h+1].nodes, p[h+1].filler = nodes, merkle.Pair(below.filler, below.filler)
	}
	return p
}

func (p pyramid) node(height int, index uint64) merkle.Hash {
	if index >= uint64(len(p[height].nodes)) {
		return p[height].filler
	}
	return p[height].nodes[index]
}
