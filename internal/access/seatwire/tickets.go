package seatwire

import (
	"math/rand/v2"
	"slices"
	"time"
)

// twins is how many validators may share a key without getting in each other's way.
const twins = 2

// tickets says which ticket each of a seat's processes must show next, for one purpose. Twins have one each. If they shared
// one, whoever held the paths of the first could spend its initiations so that the ticket changed under every call of the second.
type tickets struct {
	held []heldTicket // These are of the processes that initiated last, newest first. There are at most twins.
	// newcomers is for any other process. It changes whenever one of those initiations, and only then is a process
	// forgotten. So no initiation that was drawn earlier becomes good when its process counts as a newcomer again.
	newcomers uint64
}

type heldTicket struct {
	process uint32
	ticket  uint64
}

func (t *tickets) find(process uint32) int {
	return slices.IndexFunc(t.held, func(h heldTicket) bool { return h.process == process })
}

func (t *tickets) of(process uint32) uint64 {
	i := t.find(process)
	if i < 0 {
		return t.newcomers
	}
	return t.held[i].ticket
}

// renew gives a process its next ticket, once it has proved an initiation.
func (t *tickets) renew(process uint32, next uint64) {
	i := t.find(process)
	if i < 0 {
		t.held, t.newcomers = t.held[:min(len(t.held), twins-1)], rand.Uint64()
	} else {
		t.held = slices.Delete(t.held, i, i+1)
	}
	t.held = slices.Insert(t.held, 0, heldTicket{process, next})
}

// pace limits a seat's calls for one purpose to one in each Timing.Redial.
type pace struct {
	next time.Time // The next call is due then.
	last *uint32   // This process made the last call that was admitted. It is nil if none has with the present playing key.
}

// after judges a proved call. The twin of the last caller may come one redial early, which the call after that makes up for.
// So a validator is admitted whenever two redials have passed since its own last call, whatever is done with its twin's initiations.
func (p pace) after(process uint32, now time.Time, redial time.Duration) (_ pace, admitted bool) {
	earliest := p.next
	if p.last != nil && *p.last != process {
		earliest = earliest.Add(-redial)
	}
	if now.Before(earliest) {
		return p, false
	}
	if now.After(p.next) {
		p.next = now
	}
	return pace{next: p.next.Add(redial), last: &process}, true
}
