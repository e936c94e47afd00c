// Command places searches every use that a thief can make of one seat's quota. It requires that the next key, with one
// bond, can always make its claims, and that the seat never passes its quota. Each planted error must break one of those.
//
// The honest key holds at most one bond. It may have to repeat the thief's moves of a bond, into the epochs
// that closed while the thief played. Any place may be returned at any time, or never.
package main

import (
	"fmt"
	"os"
)

// These are the reference's. Within the budgets, so many epochs can close with no true claim.
const quota, missed = 16, 8

type state struct {
	hostile   bool // Its owner is a liar too, so no rekey ends the attack.
	others    int8 // the places that are taken, apart from the honest bond's
	locked    int8 // the honest bond's place, if it has one
	inherited int8
	repeats   int8 // The honest key has yet to repeat so many moves.
	played    bool // The key has made a claim since it was named, and since a place was last returned.
}

func (s state) taken() int8 { return s.others + s.locked }

type search struct {
	without string
	seen    map[state]bool
	queue   []state
	failure string
}

func (x *search) visit(s state) {
	s.inherited = min(s.inherited, s.taken())
	if s.taken() > quota {
		x.failure = "the seat passed its quota"
	}
	if !x.seen[s] {
		x.seen[s], x.queue = true, append(x.queue, s)
	}
}

func (x *search) hasPlace(s state) bool {
	switch x.without {
	case "a key's share":
		return s.taken() < quota
	case "keeping more than one place":
		return s.taken() < min(s.inherited+quota-1, quota)
	case "the seat's own limit":
		return s.taken() < s.inherited+quota/2
	}
	return s.taken() < min(s.inherited+quota/2, quota)
}

// claimed follows each claim, which holds a place of the key's own.
func (x *search) claimed(s state) {
	if s.played = true; x.without != "counting a moved bond as the key's own" {
		s.inherited = min(s.inherited, s.taken()-1)
	}
	x.visit(s)
}

func (x *search) successors(s state) {
	if t := s; s.others > 0 {
		t.others, t.played = s.others-1, false
		x.visit(t)
	}
	rekeyed := s
	rekeyed.inherited, rekeyed.played = s.taken(), false
	x.visit(rekeyed) // A liar may rekey as often as he likes, and an owner as a routine.
	if s.hostile {
		x.liar(s)
	} else {
		x.honest(s)
	}
}

func (x *search) liar(s state) {
	if t := s; x.hasPlace(s) {
		t.others++
		x.claimed(t)
	}
}

func (x *search) honest(s state) {
	t := s
	switch {
	case s.locked == 0:
		t.locked = 1
	case s.repeats > 0:
		t.repeats, t.others = s.repeats-1, s.others+1
	}
	if t.taken() > s.taken() && !x.hasPlace(s) {
		x.failure = "the honest key cannot claim"
		return
	}
	x.claimed(t)
	t = s
	t.locked = 0
	x.visit(t)
	if s.others == 0 && s.repeats == 0 && (s.played || s.locked == 0) {
		x.steal(s)
	}
}

// steal has a thief take as many places as he likes, until the owner names a new key.
func (x *search) steal(s state) {
	s.others, s.locked = s.taken(), 0
	for ; ; s.others++ {
		x.visit(state{others: s.others, inherited: s.others, repeats: missed - 1})
		x.visit(state{others: s.others, inherited: s.inherited, hostile: true})
		if !x.hasPlace(s) {
			return
		}
	}
}

func main() {
	surprised := false
	for _, without := range []string{"", "a key's share", "keeping more than one place", "the seat's own limit", "counting a moved bond as the key's own"} {
		x := &search{without: without, seen: map[state]bool{}}
		for x.visit(state{}); len(x.queue) > 0 && x.failure == ""; x.queue = x.queue[1:] {
			x.successors(x.queue[0])
		}
		verdict, name := "ok   ", "without "+without
		if (without == "") != (x.failure == "") {
			verdict, surprised = "WRONG", true
		}
		if without == "" {
			name = "the design"
		}
		if x.failure == "" {
			x.failure = "holds"
		}
		fmt.Printf("%s %-48s %6d states: %s\n", verdict, name, len(x.seen), x.failure)
	}
	if surprised {
		os.Exit(1)
	}
}
