package game

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
)

// DueUnder finds the due nodes at or under the nodes that each of many players backs, as of the
// end of the last block. It returns them once each, and for each player the indexes of its own.
//
// It passes over the graph once, with a bit for each player. A call of Due for each of 200
// seats would take most of a second, since nearly all that is due lies under nearly every claim.
func (g *Game) DueUnder(backed [][]chain.Node) (due []chain.Node, byPlayer [][]int32) {
	byPlayer = make([][]int32, len(backed))
	if g.winner != none {
		return nil, byPlayer
	}
	tops := g.findTops(backed)
	words := (len(backed) + 63) / 64
	here, below := players{words: words}, players{words: words}
	here.reset(len(g.claims().states))
	for height := len(g.levels) - 1; height >= 0; height-- {
		for _, t := range tops[height] {
			here.of(t.id)[t.player/64] |= 1 << (t.player % 64)
		}
		if height > 0 {
			below.reset(len(g.levels[height-1].states))
		}
		for id := range nodeID(len(g.levels[height].states)) {
			switch s := &g.levels[height].states[id]; {
			case s.stopped == endless: // No path from here ends in a due node.
			case s.bisected():
				below.add(s.left, here.of(id))
				below.add(s.right, here.of(id))
			case !s.refuted && list(byPlayer, here.of(id), int32(len(due))):
				due = append(due, g.node(height, id))
			}
		}
		here, below = below, here
	}
	return due, byPlayer
}

// top is a node that a player backs.
type top struct {
	id     nodeID
	player int
}

// findTops sorts by height those of the backed nodes that exist.
func (g *Game) findTops(backed [][]chain.Node) [][]top {
	tops := make([][]top, len(g.levels))
	for player, nodes := range backed {
		for _, n := range nodes {
			if id := g.find(n); id != none {
				tops[n.Height] = append(tops[n.Height], top{id, player})
			}
		}
	}
	return tops
}

// players holds a set of players for each node of one height.
type players struct {
	words int
	bits  []uint64
}

func (p *players) reset(nodes int) { p.bits = append(p.bits[:0], make([]uint64, nodes*p.words)...) }

func (p *players) of(id nodeID) []uint64 { return p.bits[int(id)*p.words:][:p.words] }

func (p *players) add(id nodeID, set []uint64) {
	for i, word := range set {
		p.of(id)[i] |= word
	}
}

// list adds an index to the list of each player in a set, and reports whether there was any.
func list(byPlayer [][]int32, set []uint64, index int32) (listed bool) {
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			player := 64*i + bits.TrailingZeros64(word)
			byPlayer[player], listed = append(byPlayer[player], index), true
		}
	}
	return listed
}
