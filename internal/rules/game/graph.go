package game

import (
	"iter"

	"github.com/kestrel-bridge/kestrel/chain"
)

// nodeID numbers the nodes of one height in the order of their making.
type nodeID int32

const none nodeID = -1

// level holds the nodes of one height. What a node says is kept apart from its
// state, so that summing the timers reads little memory.
type level struct {
	facts  []fact
	states []state
	// published holds, for each node, the spans below it that it was made with.
	// With fewer than two, the game lacks its halves.
	published [][]chain.Span
	eldest    map[stretch]nodeID
	later     map[variant]nodeID // all but the eldest
	old       nodeID             // nodes from this one on were made in the current block
}

// stretch is what rivals have in common.
type stretch struct {
	start uint64
	base  chain.Base
}

// variant tells a node from its rivals, among which eldest came first.
type variant struct {
	eldest nodeID
	span   chain.Span
}

type fact struct {
	stretch
	variant
}

type state struct {
	left, right nodeID // in the level below
	next        nodeID // rivals form a list that starts at the eldest
	born        int32  // the tick after which its timer runs
	local       int32  // where the timer stopped, once it is rivaled
	paths

	rivaled, proved bool
	settled         bool // kept by the eldest of rival leaves: one of them is proved
}

func (s *state) bisected() bool { return s.left != none }

func (g *Game) claims() *level { return &g.levels[len(g.levels)-1] }

// level is the level that n would belong to, or nil.
func (g *Game) level(n chain.Node) *level {
	if n.Epoch != g.epoch || n.Height < 0 || n.Height >= len(g.levels) {
		return nil
	}
	return &g.levels[n.Height]
}

func (g *Game) find(n chain.Node) nodeID {
	if l := g.level(n); l != nil {
		_, id := l.find(stretch{n.Start, n.Base}, n.Span)
		return id
	}
	return none
}

// find returns the first node about a stretch, and the one that gives it span.
func (l *level) find(about stretch, span chain.Span) (eldest, id nodeID) {
	eldest, ok := l.eldest[about]
	if !ok {
		return none, none
	}
	if l.facts[eldest].span == span {
		return eldest, eldest
	}
	if id, ok := l.later[variant{eldest, span}]; ok {
		return eldest, id
	}
	return eldest, none
}

// rivals yields every node about the same stretch as eldest, and eldest.
func (l *level) rivals(eldest nodeID) iter.Seq[nodeID] {
	return func(yield func(nodeID) bool) {
		for id := eldest; id != none && yield(id); id = l.states[id].next {
		}
	}
}

// add makes n unless it exists. If its stretch has a node already, n is
// born rivaled, and the timer of the eldest stops.
func (g *Game) add(n chain.Node, published []chain.Span) nodeID {
	l, about := &g.levels[n.Height], stretch{n.Start, n.Base}
	eldest, id := l.find(about, n.Span)
	if id != none {
		return id
	}
	id, g.stale = nodeID(len(l.facts)), true
	s := state{left: none, right: none, next: none, born: g.ticks, paths: paths{endless, endless, false}}
	if eldest == none {
		eldest = id
	} else {
		e := g.edit(n.Height, eldest)
		e.local, e.rivaled = e.timer(g.ticks), true
		s.next, e.next, s.rivaled = e.next, id, true
	}
	l.push(fact{about, variant{eldest, n.Span}}, s, published)
	return id
}

// addChildren makes the children that a bisection asserts, and gives them to their parent.
func (g *Game) addChildren(parent nodeID, b chain.Bisection, underLeft, underRight []chain.Span) (left, right nodeID) {
	leftNode, rightNode := b.Children()
	left, right = g.add(leftNode, underLeft), g.add(rightNode, underRight)
	s := g.edit(b.Node.Height, parent)
	s.left, s.right = left, right
	return left, right
}

func (g *Game) markProved(leaf nodeID) {
	g.edit(0, leaf).proved = true
	g.edit(0, g.levels[0].facts[leaf].eldest).settled = true
}

func (l *level) push(f fact, s state, published []chain.Span) {
	if l.eldest == nil {
		l.eldest, l.later = map[stretch]nodeID{}, map[variant]nodeID{}
	}
	if id := nodeID(len(l.facts)); f.eldest == id {
		l.eldest[f.stretch] = id
	} else {
		l.later[f.variant] = id
	}
	l.facts, l.states, l.published = append(l.facts, f), append(l.states, s), append(l.published, published)
}

// truncate forgets the nodes from n on.
func (l *level) truncate(n nodeID) {
	for i, f := range l.facts[n:] {
		if f.eldest == n+nodeID(i) {
			delete(l.eldest, f.stretch)
		} else {
			delete(l.later, f.variant)
		}
	}
	clear(l.published[n:])
	l.facts, l.states, l.published, l.old = l.facts[:n], l.states[:n], l.published[:n], n
}

// edit returns a node's state for changing.
func (g *Game) edit(height int, id nodeID) *state {
	s := &g.levels[height].states[id]
	if g.trial != nil {
		g.trial.edits = append(g.trial.edits, edit{height, id, *s})
	}
	g.stale = true
	return s
}

// trial is what Rollback needs to know.
type trial struct {
	clock clock
	sizes []nodeID // of each level
	edits []edit
}

type edit struct {
	height int
	id     nodeID
	was    state
}

// Begin starts a trial, between two blocks. The moves and EndBlocks that follow
// work as usual, until Rollback takes them all back or Commit keeps them.
// Trials do not nest.
func (g *Game) Begin() {
	g.trial = &trial{clock: g.clock, sizes: make([]nodeID, len(g.levels))}
	for h := range g.levels {
		g.trial.sizes[h] = nodeID(len(g.levels[h].facts))
	}
}

// Commit ends a trial and keeps what it did.
func (g *Game) Commit() { g.trial = nil }

// Rollback returns the game to where it stood at Begin.
func (g *Game) Rollback() {
	t := g.trial
	moved := len(t.edits) > 0
	for i := len(t.edits) - 1; i >= 0; i-- {
		e := t.edits[i]
		g.levels[e.height].states[e.id] = e.was
	}
	for h, size := range t.sizes {
		g.levels[h].truncate(size)
	}
	g.clock, g.changes, g.trial = t.clock, chain.GameChanges{}, nil
	if moved {
		g.sum()
	}
}
