package main

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"
)

// line has the fields of every message that is read.
type line struct {
	Time                time.Time
	Msg, Seat           string
	Epoch, Closed, Paid uint64
	Build, Commit, CPU  time.Duration
}

// cut is when the leader began the block of which a line says "committed".
func (l line) cut() time.Time { return l.Time.Add(-l.Build - l.Commit) }

// The steps of a validator's work on an epoch.
const (
	heard = iota
	fetched
	executed
	voted // The leader logs this one.
	steps
)

var stepOf = map[string]int{
	"heard that an epoch is closed": heard, "has an epoch's inbox": fetched, "executed an epoch": executed, "holds a vote": voted,
}

type event struct {
	seat  string // It is empty in a validator's log.
	epoch uint64
	step  int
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
		step, isStep := stepOf[l.Msg]
		switch e := (event{l.Seat, l.Epoch, step}); {
		case l.Msg == "serving":
			p.seat = l.Seat
		case l.Msg == "committed":
			p.blocks = append(p.blocks, l)
		case isStep && p.events[e].Time.IsZero():
			p.events[e] = l
		}
	}
	return p
}

// work is what one validator did for one epoch.
type work struct {
	name string
	at   [steps]line
}

// epoch is one that a single leader closed and paid.
type epoch struct {
	closing, paying line
	blocks          int    // It was paid so many blocks after its close.
	works           []work // These validators' votes reached the leader.
	missing         int    // So many others' did not.
}

func epochsOf(logs []process, from, to uint64) (epochs []epoch) {
	for _, leader := range logs {
		for i := 1; i < len(leader.blocks); i++ {
			number := leader.blocks[i].Closed
			wait := slices.IndexFunc(leader.blocks[i:], func(b line) bool { return b.Paid >= number })
			if number != leader.blocks[i-1].Closed+1 || number < from || number > to || wait < 0 {
				continue
			}
			e := epoch{closing: leader.blocks[i], paying: leader.blocks[i+wait], blocks: wait}
			if e.works, e.missing = worksOn(number, leader, logs); len(e.works) > 0 {
				epochs = append(epochs, e)
			}
		}
	}
	return epochs
}

func worksOn(number uint64, leader process, logs []process) (works []work, missing int) {
	for _, v := range logs {
		if v.seat == "" {
			continue
		}
		w := work{name: v.name}
		for step := range voted {
			w.at[step] = v.events[event{"", number, step}]
		}
		w.at[voted] = leader.events[event{v.seat, number, voted}]
		if slices.ContainsFunc(w.at[:], func(l line) bool { return l.Time.IsZero() }) {
			missing++
			continue
		}
		works = append(works, w)
	}
	return works, missing
}
