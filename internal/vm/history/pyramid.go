package history

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// pyramid is every node of a tree whose bottom row is some hashes and then one
// filler over and over. The filler's part takes no space and no time.
type pyramid [machine.MaxBits + 1]struct {
	nodes  []merkle.Hash
	filler merkle.Hash
}

// grow is given the bottom row so far, which it keeps. It hashes every node whose leaves are all there.
func (p *pyramid) grow(bottom []merkle.Hash) {
	p[0].nodes = bottom
	for h := 0; len(p[h].nodes)/2 > len(p[h+1].nodes); h++ {
		had, has := len(p[h+1].nodes), len(p[h].nodes)/2
		p[h+1].nodes = resize(p[h+1].nodes, has)
		batchhash.Pairs(p[h+1].nodes[had:], p[h].nodes[2*had:2*has])
	}
}

// finish is given the whole bottom row, and hashes the nodes that lie over the filler too.
func (p *pyramid) finish(bottom []merkle.Hash, filler merkle.Hash) {
	p.grow(bottom)
	p[0].filler = filler
	for h := range len(p) - 1 {
		if last := uint64(len(p[h+1].nodes)); uint64(len(p[h].nodes)) > 2*last {
			p[h+1].nodes = append(p[h+1].nodes, merkle.Pair(p.node(h, 2*last), p.node(h, 2*last+1)))
		}
		p[h+1].filler = merkle.Pair(p[h].filler, p[h].filler)
	}
}

func (p *pyramid) node(height int, index uint64) merkle.Hash {
	if index >= uint64(len(p[height].nodes)) {
		return p[height].filler
	}
	return p[height].nodes[index]
}
