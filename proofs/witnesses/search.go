package main

import (
	"fmt"
	"slices"
)

type step struct {
	name  string
	apply func(*state)
}

// steps are all that can happen. Unless old is set, no image is put back and no witness is reseeded.
func (m *model) steps(old bool) []step {
	steps := []step{
		{"the power is cut", m.outage},
		{"the witnesses' answers end the wait", m.excuse},
		{"the authority signs", func(s *state) { m.sign(s, true) }},
		{"an earlier signature is used", func(s *state) { m.sign(s, false) }},
		{"a tick passes", m.tick},
		{"the change of the witnesses goes a stage further", m.advance},
	}
	each := func(n int, name string, apply func(*state, int)) {
		for i := range n {
			steps = append(steps, step{fmt.Sprintf(name, i), func(s *state) { apply(s, i) }})
		}
	}
	each(m.all(), "witness %d is offered the head", m.offer)
	each(m.all(), "witness %d is emptied", m.wipe)
	if m.late {
		steps = append(steps, step{"a head is sent, and delayed", m.delay})
		each(m.all(), "the delayed head reaches witness %d", m.deliver)
	}
	if m.without == leadership {
		each(m.all(), "the deposed sender of that head asks witness %d again", func(s *state, w int) {
			s.late.replaces.put(w, s.late.firm || s.late.replaces.has(w))
		})
	}
	if m.without == writtenAnswers {
		each(m.all(), "witness %d answers, and stores nothing", func(s *state, w int) { s.answered |= s.log.heads & (1 << w) })
	}
	if old {
		steps = append(steps, step{"an operator says that the disks are old", m.restart})
		each(m.all(), "the leader cannot look up the head of witness %d", m.refresh)
		each(m.all(), "the authority reseeds witness %d", m.reseed)
		each(m.images, "image %d is taken", func(s *state, i int) { s.images[i] = m.image(s.log) })
		each(m.images, "image %d is put back", func(s *state, i int) { m.restore(s, i, false) })
		each(m.images, "image %d is swapped with the disks", func(s *state, i int) { m.restore(s, i, true) })
	}
	return steps
}

// watchedSteps are all the steps, and the making of the block whose loss is looked for.
func (m *model) watchedSteps() []step {
	return append(m.steps(true), step{"the watched block is committed", m.makeBlock})
}

type result struct {
	failure string
	trace   []string // a shortest way to the failure
	states  int
}

// search goes breadth first through every state that the steps can reach, until check finds fault with one.
func (m *model) search(steps []step, check func(*state) string) result {
	type node struct {
		state
		step   uint8
		parent int32
	}
	next := m.start()
	nodes, seen := []node{{state: next}}, map[key]bool{m.key(&next): true}
	for at := 0; at < len(nodes); at++ {
		from := nodes[at].state
		if failure := check(&nodes[at].state); failure != "" {
			var trace []string
			for ; at > 0; at = int(nodes[at].parent) {
				trace = append(trace, steps[nodes[at].step].name)
			}
			slices.Reverse(trace)
			return result{failure, trace, len(nodes)}
		}
		for i, step := range steps {
			next = from
			step.apply(&next)
			if m.tidy(&next); next == from {
				continue
			}
			if k := m.key(&next); !seen[k] {
				seen[k], nodes = true, append(nodes, node{next, uint8(i), int32(at)})
			}
		}
	}
	return result{states: len(nodes)}
}

// tidy forgets what can no longer matter, which makes the search smaller.
func (m *model) tidy(s *state) {
	s.filled, s.renewed = false, false
	if s.late.extends|s.late.replaces == 0 && !s.late.firm {
		s.late, s.log.hasLate = message{}, false
		for i := range m.images {
			s.images[i].hasLate = false
		}
	}
	if s.witnessed {
		s.took, s.madeAt, s.recent, s.late.hasBlock = 0, 0, false, false
	}
	if m.without == oneBoot {
		return
	}
	// A block that can never be witnessed is promised nothing, so the search may as well watch another.
	hopeless := s.made && !s.witnessed && !s.recent && !s.late.hasBlock
	if hopeless {
		s.made, s.took, s.madeAt, s.fooled, s.log.effects = false, 0, 0, false, 0
		for i := range m.images {
			s.images[i].effects = 0
		}
	}
}

// run makes the searches that could find the wanted failure, which is all three if none is wanted.
// No rule depends on the watched block, so only the search for harm has one.
func (m *model) run(want string) (all result) {
	for _, c := range []struct {
		finds []string
		steps []step
		check func(*state) string
	}{
		{[]string{waits, deadSeat, delayed}, m.steps(false), m.powerCut},
		{[]string{stuck}, m.steps(true), m.heal},
		{[]string{theft, outvoted, enacted, unnoticed}, m.watchedSteps(), func(s *state) string { return m.harm(s, want) }},
	} {
		if all.failure == "" && (want == "" || slices.Contains(c.finds, want)) {
			r := m.search(c.steps, c.check)
			all = result{r.failure, r.trace, all.states + r.states}
		}
	}
	return all
}
