package validator

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/game"
	"github.com/kestrel-bridge/kestrel/internal/strategy"
)

// An answer that is waiting in the pool when the lie arrives lands in the same
// block, and the true claim's timer never stops. Likewise a page that is waiting
// when its epoch is confirmed is paid in the next block. This file decides how far
// ahead to send such moves. No promise depends on it; journal/advance.md has the
// measurements.

// timing says when a move falls due.
type timing int

const (
	dueNow       timing = iota
	dueAfter            // an earlier errand, which makes a node whose rival exists
	dueIfRivaled        // by a liar's next move; dueIfRivaled + k is k heights below such a node

	dueIfConfirmed = dueIfRivaled + lateReach // a page, after the next block
)

const (
	// A liar who sees that its next node will be born rivaled can bisect that in
	// the same block. Two heights stay ahead of all that it can see.
	usualReach = 2
	// A liar who guesses further stops the timer once for every reach + 1 heights.
	// That matters only once it is too late to refute every lie.
	lateReach = 8

	// Answers in advance, most of which are refused, may come to this many lanes'
	// worth. If more liars than that move at once, they fill the lane, and no
	// clock runs.
	advanceLanes = 2
	proofWeight  = 8 // a proof counts as this many bisections
)

// pressure is how the game stands after a block.
type pressure struct {
	due, threatened []game.Due
	rivaled         bool // the true claim is
	ticks           uint64
	traffic         int // game moves in that block
	reach           int // with which it was played
}

// reach is how many heights ahead to answer. It holds for every path, since
// one that stands still stops the whole claim.
//
// Playing ahead also lets the liars play faster: a path that is in motion makes
// 2 + reach moves a block. A full block is a sure loss, while a timer that stops
// costs nothing if every lie is refuted before entry closes. So as long as there
// is time for that, the lane is kept from filling.
func reach(c chain.Constants, p pressure) int {
	lane := int(c.LaneMoves)
	late := p.ticks+c.Bounds().PathMoves*c.TicksPerMove >= c.Window
	most, cost := usualReach, 0
	if late && p.rivaled {
		most = lateReach
	}
	for r := 1; r <= most; r++ {
		cost += weight(p.threatened, r-1) + weight(p.due, r)
		crowded := p.traffic*(2+r)/(2+p.reach) >= lane-lane/8
		if cost > advanceLanes*lane || crowded && !late {
			return r - 1
		}
	}
	return most
}

// listPayouts lists the first lane's worth of the disputed epoch's pages, if the
// next tick may confirm it. Once entry is closing, any block of a dispute may be
// its last, but the dispute comes first: only a few pages go, beside few moves.
func (a *agenda) listPayouts(old map[errandID]*errand, g *game.Game, t *truth, traffic int) {
	soon := strategy.Imminent(g, t.claim.Span)
	if traffic > 0 {
		soon = g.Ticks()+1 >= g.Window() && len(t.outbox) <= a.lanes(1)/4 && traffic < a.lanes(1)/2
	}
	if !soon {
		return
	}
	for i := range min(len(t.outbox), a.lanes(1)) {
		a.listPage(old, &t.outbox[i], dueIfConfirmed)
	}
}

// weight is the cost, in bisections, of answering all that lies some heights below these nodes.
func weight(nodes []game.Due, below int) (sum int) {
	for _, due := range nodes {
		if height := due.Node.Height - below; height > 0 {
			sum++
		} else if height == 0 {
			sum += proofWeight
		}
	}
	return sum << below
}
