package main

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"
)

// line has the fields of every message that is read.
type line struct {
	Time                      time.Time
	Msg, Seat                 string
	Epoch, Closed, Paid       uint64
	Build, Offer, Commit, CPU time.Duration
}

// cut is when the leader began the block of which a line says "committed".
func (l line) cut() time.Time { return l.Time.Add(-l.Build - l.Offer - l.Commit) }

// The steps of a validator's work on an epoch.
const (
	heard = iota
	fetched
	executed
	voted // The leader logs this one.
	steps
)

// path is one way in which a vote comes about. It has the message that is logged for each step.
type path [steps]string

var (
	byOffer = path{"heard an offer", "has an offer's messages", hasEnd, "holds a vote on an offer"}
	byHead  = path{"heard that an epoch is closed", "has an epoch's inbox", hasEnd, "holds a vote"}
)

// A validator that has no preview of an epoch has its end only with its history.
const hasEnd, hasHistory = "has an epoch's end", "executed an epoch"

type event struct {
	seat  string // It is empty in a validator's log.
	epoch uint64
	msg   string
}

// process is one log. Of each event it has the first line.
type process struct {
	name, seat string
	events     map[event]line
	blocks     []line
}

// readLog passes over lines that are not the log's JSON, such as a last one that was cut short.
func readLog(name string, text []byte) process {
	p := process{name: name, events: map[event]line{}}
	for raw := range bytes.Lines(text) {
		var l line
		if json.Unmarshal(raw, &l) != nil {
			continue
		}
		switch e := (event{l.Seat, l.Epoch, l.Msg}); {
		case l.Msg == "serving":
			p.seat = l.Seat
		case l.Msg == "committed":
			p.blocks = append(p.blocks, l)
		case l.Epoch > 0 && p.events[e].Time.IsZero():
			p.events[e] = l
		}
	}
	return p
}

// work is what one validator did for one epoch.
type work struct {
	name    string
	at      [steps]line
	history line // It is zero if the validator made none.
}

// epoch is one that a single leader closed and paid.
type epoch struct {
	closing, paying line
	blocks          int    // It was paid so many blocks after its close.
	works           []work // These seats' votes reached the leader.
	missing         int    // So many others' did not.
}

// epochsOf lists those in which some vote came by a path. Once an appendix has paid an epoch, no vote that comes by a head matters.
func epochsOf(logs []process, by path, from, to uint64) (epochs []epoch) {
	for _, leader := range logs {
		for i := 1; i < len(leader.blocks); i++ {
			number := leader.blocks[i].Closed
			wait := slices.IndexFunc(leader.blocks[i:], func(b line) bool { return b.Paid >= number })
			if number != leader.blocks[i-1].Closed+1 || number < from || number > to || wait < 0 || wait == 0 && by == byHead {
				continue
			}
			e := epoch{closing: leader.blocks[i], paying: leader.blocks[i+wait], blocks: wait}
			if e.works, e.missing = worksOn(number, by, leader, logs); len(e.works) > 0 {
				epochs = append(epochs, e)
			}
		}
	}
	return epochs
}

// worksOn has one work for each seat. The leader logs only the first vote of a seat's validators, so that is the work of the first to have the end.
func worksOn(number uint64, by path, leader process, logs []process) (works []work, missing int) {
	seats, places := map[string]bool{}, map[string]int{}
	for _, v := range logs {
		if v.seat == "" {
			continue
		}
		seats[v.seat] = true
		w := workOn(number, by, leader, v)
		switch place, known := places[v.seat]; {
		case slices.ContainsFunc(w.at[:], func(l line) bool { return l.Time.IsZero() }):
		case !known:
			places[v.seat], works = len(works), append(works, w)
		case w.at[executed].Time.Before(works[place].at[executed].Time):
			works[place] = w
		}
	}
	return works, len(seats) - len(works)
}

// workOn leaves a step zero if it was not logged.
func workOn(number uint64, by path, leader, v process) work {
	w := work{name: v.name, history: v.events[event{"", number, hasHistory}]}
	for step := range voted {
		w.at[step] = v.events[event{"", number, by[step]}]
	}
	w.at[voted] = leader.events[event{v.seat, number, by[voted]}]
	end := &w.at[executed]
	if end.Time.IsZero() && by == byHead {
		*end = w.history
	}
	if !end.Time.IsZero() && end.Time.Before(w.at[fetched].Time) { // It has the end by the other path, so its vote waits for no inbox.
		if end.Time.Before(w.at[heard].Time) {
			*end = w.at[heard]
		}
		w.at[fetched] = *end
	}
	return w
}
