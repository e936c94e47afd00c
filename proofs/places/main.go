// Command places searches every use that thieves can make of one seat's quota. It requires that the next key, with one
// bond, can always make its claims, and that the seat never passes its quota. Each planted error must break one of those.
//
// The honest key holds at most one bond. It may have to repeat a thief's moves of a bond, into the epochs
// that closed while the thief played. Any place may be returned at any time, or never.
package main

import (
	"cmp"
	"fmt"
	"os"
)

const quota = 16

type setting struct {
	missed   int // Within the budgets, so many epochs can close with no true claim.
	thefts   int // So many keys are replaced before the seat has all its places back.
	perPlace int // So many repeated moves take one place.
	without  string
}

type state struct {
	hostile   bool // Its owner is a liar too, so no rekey ends the attack.
	others    int  // the places of bonds other than the honest one
	locked    int  // the honest bond's place, if it has one
	repeated  int
	inherited int
	due       int // The honest key has yet to repeat so many moves.
	thefts    int
}

type search struct {
	setting
	seen    map[state]bool
	queue   []state
	failure string
}

func (x setting) placesOf(repeats int) int { return (repeats + x.perPlace - 1) / x.perPlace }

func (x setting) taken(s state) int { return s.others + s.locked + x.placesOf(s.repeated) }

func (x setting) limit(s state) int {
	need := min(1+x.placesOf(x.missed), quota/2)
	switch x.without {
	case "a key's share":
		return quota
	case "halving the rest":
		return min(s.inherited+quota/2, quota)
	case "a least share":
		need = 1
	case "the seat's own limit":
		return s.inherited + need
	}
	return min(s.inherited+max((quota-s.inherited)/2, need), quota)
}

func (x *search) visit(s state) {
	s.inherited = min(s.inherited, x.taken(s))
	if x.taken(s) > quota {
		x.failure = "the seat passed its quota"
	}
	if s.others+s.repeated+s.due == 0 {
		s.thefts = 0
	}
	if !x.seen[s] {
		x.seen[s], x.queue = true, append(x.queue, s)
	}
}

func (x *search) successors(s state) {
	if t := s; s.others > 0 {
		t.others--
		x.visit(t)
	}
	if t := s; s.repeated > 0 {
		t.repeated--
		x.visit(t)
	}
	if t := s; s.thefts == 0 {
		t.inherited = x.taken(s)
		x.visit(t) // A liar may rekey as often as he likes, and an owner as a routine.
	}
	if !s.hostile {
		x.honest(s)
	} else if t := s; x.taken(s) < x.limit(s) {
		t.others++
		x.visit(t)
	}
}

func (x *search) honest(s state) {
	t := s
	switch {
	case s.locked == 0:
		t.locked = 1
	case s.due > 0:
		t.due, t.repeated = s.due-1, s.repeated+1
	}
	if x.taken(t) > max(x.taken(s), x.limit(s)) {
		x.failure = "the honest key cannot claim"
		return
	}
	t.inherited = min(t.inherited, x.taken(t)-1)
	x.visit(t)
	t = s
	t.locked = 0
	x.visit(t)
	if s.thefts < x.thefts {
		x.steal(s)
	}
}

// steal has a thief lock as many bonds and repeat as many moves as he likes, until the owner names a new key.
func (x *search) steal(s state) {
	most := max(x.taken(s), x.limit(s))
	for s.others, s.locked = s.others+s.locked, 0; x.taken(s) <= most; s.others++ {
		x.visit(state{others: s.others, inherited: s.inherited, hostile: true})
		for t := s; x.taken(t) <= most; t.repeated++ {
			x.visit(state{others: t.others, repeated: t.repeated, inherited: x.taken(t), due: x.missed - 1, thefts: s.thefts + 1})
		}
	}
}

func main() {
	surprised := false
	expect := func(holds bool, name string, s setting) {
		x := &search{setting: s, seen: map[state]bool{}}
		for x.visit(state{}); len(x.queue) > 0 && x.failure == ""; x.queue = x.queue[1:] {
			x.successors(x.queue[0])
		}
		verdict := "ok   "
		if holds != (x.failure == "") {
			verdict, surprised = "WRONG", true
		}
		fmt.Printf("%s %-48s %7d states: %s\n", verdict, name, len(x.seen), cmp.Or(x.failure, "holds"))
	}
	expect(true, "the reference, after three thefts", setting{missed: 8, thefts: 3, perPlace: 9})
	expect(true, "16 missed epochs, after two thefts", setting{missed: 16, thefts: 2, perPlace: 9})
	expect(false, "the reference, after four thefts", setting{missed: 8, thefts: 4, perPlace: 9})
	expect(false, "9 missed epochs, and a place for each repeat", setting{missed: 9, thefts: 1, perPlace: 1})
	for _, without := range []string{"a key's share", "halving the rest", "a least share", "the seat's own limit"} {
		expect(false, "without "+without, setting{missed: 8, thefts: 3, perPlace: 9, without: without})
	}
	if surprised {
		os.Exit(1)
	}
}
