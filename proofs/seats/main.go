// Command seats searches every state of a small model of who must sign an agreement. It requires that the
// adversary can never make one alone, and that each planted error lets it.
//
// There are two honest seats, which take turns: together they lose at most a budget of ticks in a row, but
// either may be silent for ever. The adversary holds every other seat, and decides what each block is.
package main

import (
	"fmt"
	"os"
)

const window, budget = 4, 2 // in ticks; a seat is dormant after a window of silence

type seat struct {
	resigned, vacated bool
	stolen            bool // The adversary has its playing key, which old disks have brought back.
	silent, leaving   int8
}

type state struct {
	seats [2]seat
	lost  int8 // the ticks in a row in which no honest seat has played
	wary  int8
}

type search struct {
	without string
	seen    map[state]bool
	queue   []state
	failure string
}

func (x *search) visit(s state) {
	if !x.seen[s] {
		x.seen[s], x.queue = true, append(x.queue, s)
	}
}

func (s seat) plays() bool { return !s.resigned && !s.stolen }

// mayAgree reports whether the rules take an agreement that no honest validator has signed.
func (s state) mayAgree() bool {
	for _, h := range s.seats {
		if !h.vacated && !h.stolen && h.silent <= window {
			return false
		}
	}
	return s.wary == 0
}

func (x *search) successors(s state) {
	for heard := range 4 {
		for _, tick := range []bool{false, true} {
			x.block(s, tick, heard, heard)
		}
		// A term's first block is no tick. Its leader may have missed the reports of any seat.
		for reported := range 4 {
			x.block(s, x.without == "withholding a term's first tick", heard, heard&reported)
		}
	}
	for i, h := range s.seats {
		if !h.vacated {
			x.ownerMoves(s, i)
		}
	}
	x.outages(s)
}

// block takes the seats whose validators are heard, and those that the roll leaves out, as bits.
func (x *search) block(s state, tick bool, heard, unlisted int) {
	var step int8
	if tick {
		step = 1
	}
	played := false
	for i := range s.seats {
		h := &s.seats[i]
		played = played || heard>>i&1 == 1 && h.plays()
		if h.silent = min(h.silent+step, window+1); unlisted>>i&1 == 1 {
			h.silent = 0
		}
		if h.resigned {
			h.leaving = min(h.leaving+step, window+1)
			h.vacated = h.vacated || h.leaving > window
		}
		// An owner repeats a lost rekey within the window.
		if h.stolen && !h.vacated && s.wary <= step && x.without != "waiting after an outage" {
			return
		}
	}
	if s.lost += step; tick && played {
		s.lost = 0
	}
	if x.without == "counting the wait in ticks" {
		step = 1
	}
	if s.wary = max(s.wary-step, 0); s.lost <= budget {
		x.visit(s)
	}
}

func (x *search) ownerMoves(s state, i int) {
	try := func(change func(*state, *seat)) {
		t := s
		change(&t, &t.seats[i])
		x.visit(t)
	}
	try(func(_ *state, h *seat) { h.stolen = false })
	if !s.seats[1-i].resigned {
		try(func(_ *state, h *seat) { h.resigned = true })
	}
	// The stake returns after a number of blocks, of which none need be a tick.
	if s.seats[i].resigned {
		try(func(t *state, h *seat) {
			other := &t.seats[1-i]
			h.vacated = true
			if x.without != "waking when a stake returns" && (x.without != "waking seats that are not yet dormant" || other.silent > window) {
				other.silent = 0
			}
		})
	}
}

// outages may bring back old disks, and so any keys that have since been replaced.
func (x *search) outages(s state) {
	for stolen := range 4 {
		t := s
		t.wary = window + 1
		for i := range t.seats {
			h := &t.seats[i]
			h.stolen, h.silent = stolen>>i&1 == 1, 0
		}
		if x.without == "waiting after an outage" {
			t.wary = 0
		}
		x.visit(t)
	}
}

func run(without string) (failure string, states int) {
	x := &search{without: without, seen: map[state]bool{}}
	for x.visit(state{}); len(x.queue) > 0 && x.failure == ""; x.queue = x.queue[1:] {
		if x.queue[0].mayAgree() {
			x.failure = "the adversary can agree alone"
		}
		x.successors(x.queue[0])
	}
	return x.failure, len(x.seen)
}

func main() {
	surprised := false
	for _, without := range []string{
		"", "withholding a term's first tick", "waking when a stake returns", "waking seats that are not yet dormant",
		"waiting after an outage", "counting the wait in ticks",
	} {
		failure, states := run(without)
		verdict, name := "ok   ", "without "+without
		if (without == "") != (failure == "") {
			verdict, surprised = "WRONG", true
		}
		if without == "" {
			name = "the design"
		}
		if failure == "" {
			failure = "holds"
		}
		fmt.Printf("%s %-50s %7d states: %s\n", verdict, name, states, failure)
	}
	if surprised {
		os.Exit(1)
	}
}
