package game

import (
	"cmp"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Work lists the due nodes of a game, and which claims each lies under, in a size that is linear in both.
//
// A node's base commits to every left sibling on the way down to it. So all the claims that have one due node under
// them have the same due nodes before it, and one pointer back from each node says all that there is to say.
type Work struct {
	Due    []WorkNode  // They are in the order of their starts, so each pointer leads to a lower index.
	Claims []WorkClaim // They are oldest first.
}

// WorkNode is a due node.
type WorkNode struct {
	chain.Node
	Before int32 // This due node precedes it under every claim. It is NoWork if none does.
}

// WorkClaim is a claim.
type WorkClaim struct {
	Span  chain.Span
	Total uint64
	Last  int32 // This is the last due node under it, or NoWork.
}

// NoWork ends a chain of pointers.
const NoWork = -1

// Work lists what is due as of the end of the last block.
func (g *Game) Work() Work {
	due, last := g.lastDue()
	w := Work{Due: due}
	for id, c := range g.Claims() {
		w.Claims = append(w.Claims, WorkClaim{c.Span, c.Total, last[g.TraceBits()][id]})
	}
	g.pointBack(w.Due, last)
	w.sortByStart()
	return w
}

// lastDue goes up the graph. It returns the due nodes, and for each node, by height and id, the last of them at or under it.
func (g *Game) lastDue() (due []WorkNode, last [][]int32) {
	last = make([][]int32, len(g.levels))
	for height := range g.levels {
		last[height] = slices.Repeat([]int32{NoWork}, len(g.levels[height].states))
		for id := range nodeID(len(last[height])) {
			switch s := &g.levels[height].states[id]; {
			case s.stopped == endless || g.winner != none:
			case s.bisected():
				last[height][id] = orElse(last[height-1][s.right], last[height-1][s.left])
			case !s.refuted:
				last[height][id] = int32(len(due))
				due = append(due, WorkNode{g.node(height, id), NoWork})
			}
		}
	}
	return due, last
}

// pointBack goes down the graph, and carries to each node the last due node to its left.
func (g *Game) pointBack(due []WorkNode, last [][]int32) {
	before := slices.Repeat([]int32{NoWork}, len(last[g.TraceBits()]))
	for height := g.TraceBits(); height >= 0; height-- {
		below := slices.Repeat([]int32{NoWork}, len(last[max(height-1, 0)]))
		for id, own := range last[height] {
			switch s := &g.levels[height].states[id]; {
			case own == NoWork:
			case s.bisected():
				below[s.left], below[s.right] = before[id], orElse(last[height-1][s.left], before[id])
			default:
				due[own].Before = before[id]
			}
		}
		before = below
	}
}

func orElse(index, other int32) int32 {
	if index == NoWork {
		return other
	}
	return index
}

func (w *Work) sortByStart() {
	order := make([]int32, len(w.Due))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return cmp.Or(cmp.Compare(w.Due[a].Start, w.Due[b].Start), cmp.Compare(a, b)) })
	ranks := make([]int32, len(order))
	for rank, i := range order {
		ranks[i] = int32(rank)
	}
	moved := func(pointer int32) int32 {
		if pointer == NoWork {
			return NoWork
		}
		return ranks[pointer]
	}
	unsorted := slices.Clone(w.Due)
	for i, n := range unsorted {
		w.Due[ranks[i]] = WorkNode{n.Node, moved(n.Before)}
	}
	for i := range w.Claims {
		w.Claims[i].Last = moved(w.Claims[i].Last)
	}
}
