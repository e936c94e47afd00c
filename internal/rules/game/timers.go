package game

import "math"

// Infinite is the timer of a proved node, and the total of a node whose every
// path ends in one.
const Infinite = math.MaxUint32

// endless stands for the timer of a path that does not exist. A sum of real
// timers never passes the clock, which would take decades to come near it.
const endless = math.MaxInt32

type clock struct {
	ticks  int32 // after the block of the first claim
	winner nodeID
	stale  bool // a move has been made since the last sum
}

// paths sums up all the paths from a node down. A node with children has a
// rival, so only the last node of a path can have a timer that runs. A path's
// timer is therefore either a constant or the clock plus a constant, and the
// least of each sort gives the total at every tick until the next move.
type paths struct {
	stopped int32 // the weakest path that ends in a node that is due
	running int32 // the weakest that ends in an unrivaled node, less the clock
	refuted bool  // some path ends in a leaf with a proved rival
}

func (p paths) total(ticks int32) uint64 {
	total := uint64(Infinite)
	if p.stopped != endless {
		total = uint64(p.stopped)
	}
	if p.running != endless {
		total = min(total, uint64(p.running+ticks))
	}
	return total
}

// timer is the ticks that the node has spent without a rival.
func (s *state) timer(ticks int32) int32 {
	if s.rivaled {
		return s.local
	}
	return ticks - s.born
}

// advance ends a block. Its tick goes to the nodes that had no rival when it
// began: not to those made in it, but to those that got their first rival in it.
func (g *Game) advance(tick bool) {
	if tick && g.claims().old > 0 {
		g.ticks++
	}
	if !g.stale {
		return
	}
	for h := range g.levels {
		l := &g.levels[h]
		for id := l.old; int(id) < len(l.states); id++ {
			l.states[id].born = g.ticks
			// The first rival is last in the eldest's list.
			if eldest := l.facts[id].eldest; tick && eldest < l.old && l.states[id].next == none {
				g.edit(h, eldest).local++
			}
		}
		l.old = nodeID(len(l.states))
	}
	g.sum()
}

// sum works out every node's paths, from the leaves up. Going by height, it
// need not care how many parents a node has, or which of them came first.
func (g *Game) sum() {
	var below []state
	for h := range g.levels {
		states := g.levels[h].states
		for i := range states {
			states[i].sum(below)
		}
		if h == 0 {
			g.levels[0].refute()
		}
		below = states
	}
	g.stale = false
}

func (s *state) sum(below []state) {
	switch {
	case s.bisected():
		l, r := &below[s.left], &below[s.right]
		s.paths = paths{
			stopped: plus(s.local, min(l.stopped, r.stopped)),
			running: plus(s.local, min(l.running, r.running)),
			refuted: l.refuted || r.refuted,
		}
	case s.proved:
		s.paths = paths{stopped: endless, running: endless}
	case s.rivaled:
		s.paths = paths{stopped: s.local, running: endless}
	default:
		s.paths = paths{stopped: endless, running: -s.born}
	}
}

func plus(local, path int32) int32 {
	if path == endless {
		return endless
	}
	return local + path
}

// refute marks each leaf that has a proved rival.
func (l *level) refute() {
	for id := range l.states {
		s := &l.states[id]
		s.refuted = !s.proved && l.states[l.facts[id].eldest].settled
	}
}
