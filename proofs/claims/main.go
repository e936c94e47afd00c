// Command claims searches every state of a small tree of chained claims, with its bonds and signed endorsements.
//
// It has no timers. It assumes what proofs/settle shows: the truth wins each game whose ancestors are all true.
// The adversary picks the winner of every other game, and the order of all events.
package main

import (
	"flag"
	"fmt"
	"os"
)

const (
	nodes  = 1 + 3 + 9 + 27 // of three epochs
	honest = 0              // The first seat has the first bond, and no other.
)

// A claim is a node of a full tree, whose root is the state before the first epoch. Each node has three children.
type claim int8

const (
	right = iota // the true history from the parent's end
	twin         // a false history with the same end as that
	wrong        // a false history with another end
)

func (c claim) parent() claim        { return (c - 1) / 3 }
func (c claim) kind() claim          { return (c - 1) % 3 }
func (c claim) child(k claim) claim  { return 3*c + 1 + k }
func (c claim) isTrue() bool         { return c == 0 || c.kind() == right && c.parent().isTrue() }
func (c claim) endsTruly() bool      { return c == 0 || c.kind() != wrong && c.parent().endsTruly() }
func (c claim) under(top claim) bool { return c == top || c > top && c.parent().under(top) }

func (c claim) epoch() int {
	if c == 0 {
		return 0
	}
	return 1 + c.parent().epoch()
}

// A bond lies on a claim, or is one of these.
const free, burnt claim = -1, -2

// seatOf gives the owner of each bond.
var seatOf = [...]int{honest, 1, 1, 2}

type state struct {
	exists, frozen uint64 // A game is frozen by the bit of its parent.
	confirmed      claim
	bonds          [len(seatOf)]claim
	moved          [3]uint8 // For each seat, the epochs into which it has moved a bond.
	branchings     int8     // rivals that have entered any game
	lies           int8     // false claims with a true parent that have lost
}

// How a signature names what it endorses.
const (
	oldestOnly = iota // the inputs and span of the oldest pending epoch, which alone is confirmed
	byInputs          // the inputs and span of any epoch, whose ancestors are confirmed with it
	byLineage         // a hash of the claim and all its ancestors, which are confirmed with it
)

type rules struct {
	bonds     int
	statement int
	// misled says that the validator once went on from a false claim that it was told had been
	// confirmed, by a ledger that has since been restored or by the thief of a replica's key.
	misled  bool
	without string
}

type search struct {
	rules
	seen    map[state]struct{}
	queue   []state
	failure string
}

func (s *state) has(c claim) bool { return s.exists>>c&1 == 1 }

func (x *search) visit(s state) {
	var lost int8
	for _, at := range s.bonds[1:x.bonds] {
		if at == burnt {
			lost++
		}
	}
	switch {
	case !s.confirmed.isTrue():
		x.failure = "a false claim was confirmed"
	case s.bonds[honest] == burnt:
		x.failure = "the honest bond was burnt"
	case s.lies > lost:
		x.failure = "a lie cost nothing"
	case int(s.branchings) >= x.bonds:
		x.failure = "the tree branched as often as there are bonds"
	}
	if _, ok := x.seen[s]; !ok {
		x.seen[s], x.queue = struct{}{}, append(x.queue, s)
	}
}

// post has a seat make a claim, and reports whether it could.
func (x *search) post(s state, seat int, c claim) bool {
	mark := uint8(1) << c.epoch()
	if x.without == "counting moves by the claim's epoch" {
		mark = 1 // All happens while one epoch is open.
	}
	var movable, unused []int
	for i, at := range s.bonds[:x.bonds] {
		switch {
		case seatOf[i] != seat, at == burnt:
		case at == free:
			unused = append(unused, i)
		case s.moved[seat]&mark != 0:
		case c.under(at), x.without == "moving only to a descendant" && at.epoch() < c.epoch():
			if x.without != "skipping others' claims" || at == c.parent() {
				movable = append(movable, i)
			}
		}
	}
	if len(movable) > 0 {
		s.moved[seat] |= mark
		unused = movable
	}
	if p := c.parent(); s.has(p.child(right)) || s.has(p.child(twin)) || s.has(p.child(wrong)) {
		s.branchings++
	}
	s.exists |= 1 << c
	for _, i := range unused {
		t := s
		t.bonds[i] = c
		x.visit(t)
	}
	return len(unused) > 0
}

// win ends a game. The losers go with all that builds on them.
func (x *search) win(s *state, winner claim) {
	p := winner.parent()
	s.frozen |= 1 << p
	for k := range claim(3) {
		loser := p.child(k)
		if loser == winner || !s.has(loser) {
			continue
		}
		if p.isTrue() {
			s.lies++
		}
		for c := range claim(nodes) {
			if c.under(loser) {
				s.exists, s.frozen = s.exists&^(1<<c), s.frozen&^(1<<c)
			}
		}
		for i, at := range s.bonds {
			if at >= 0 && at.under(loser) {
				s.bonds[i] = burnt
			}
		}
	}
}

// confirm confirms a claim and its ancestors.
func (x *search) confirm(s *state, c claim) {
	if c.parent() != s.confirmed {
		x.confirm(s, c.parent())
	}
	x.win(s, c)
	s.confirmed = c
	for i, at := range s.bonds {
		if at == c {
			s.bonds[i] = free
		}
	}
}

// signed reports whether the adversary can hold an honest signature that the rules take for this claim.
func (x *search) signed(s *state, c claim) bool {
	switch {
	case c.kind() != right, x.statement == oldestOnly && c.parent() != s.confirmed:
		return false
	case x.misled:
		return true
	case x.statement == byLineage:
		return c.isTrue()
	}
	return c.endsTruly()
}

func (x *search) successors(s state) {
	for c := claim(1); c < nodes; c++ {
		p := c.parent()
		if !p.under(s.confirmed) || !s.has(p) {
			continue
		}
		open := s.frozen>>p&1 == 0
		if !s.has(c) {
			if !open {
				continue
			}
			x.post(s, 1, c)
			x.post(s, 2, c)
			if c.isTrue() && !x.post(s, honest, c) {
				x.failure = "the honest seat needed a second bond"
			}
			// Claims under twins have the same bytes, and so the same name unless that covers every ancestor.
			if x.without == "naming the whole lineage" && c.kind() == right && p.kind() == right && p.endsTruly() {
				x.post(s, honest, c)
			}
			continue
		}
		if open && (c.isTrue() || !p.isTrue()) {
			t := s
			x.win(&t, c)
			x.visit(t)
		}
		if !open && p == s.confirmed || x.signed(&s, c) {
			t := s
			x.confirm(&t, c)
			x.visit(t)
		}
	}
}

func (r rules) run() (failure string, states int) {
	x := &search{rules: r, seen: map[state]struct{}{}}
	x.visit(state{exists: 1, bonds: [...]claim{free, free, free, free}})
	for len(x.queue) > 0 && x.failure == "" {
		s := x.queue[0]
		x.queue = x.queue[1:]
		x.successors(s)
	}
	return x.failure, len(x.seen)
}

func main() {
	bonds := flag.Int("bonds", len(seatOf), "2 to 4, of which one is honest")
	flag.Parse()
	surprised := false
	expect := func(holds bool, name string, r rules) {
		r.bonds = *bonds
		failure, states := r.run()
		verdict := "ok   "
		if holds != (failure == "") {
			verdict, surprised = "WRONG", true
		}
		if failure == "" {
			failure = "holds"
		}
		fmt.Printf("%s %-52s %8d states: %s\n", verdict, name, states, failure)
	}
	expect(true, "endorsing the oldest epoch only", rules{})
	expect(true, "the same, after the validator was misled", rules{misled: true})
	expect(false, "endorsing a descendant by its inputs", rules{statement: byInputs})
	expect(true, "endorsing a descendant by its lineage", rules{statement: byLineage})
	expect(false, "the same, after the validator was misled", rules{statement: byLineage, misled: true})
	for _, rule := range []string{
		"moving only to a descendant", "skipping others' claims", "counting moves by the claim's epoch", "naming the whole lineage",
	} {
		expect(false, "without "+rule, rules{without: rule})
	}
	if surprised {
		os.Exit(1)
	}
}
