package links

import (
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Each end sends a pulse on each connection in every pulseEvery, which says how many it has received there.
// Lateness is counted in pulses and not read from a clock, so a process that was paused does not blame its links.
const (
	pulseEvery = 100 * time.Millisecond
	// A connection gives way to the other once it has so many more pulses on their way.
	laterBy = 4
	// A connection is closed once it has brought nothing for so many pulses. TCP alone would retry ever more slowly.
	mostSilent = 20

	redialPause = 100 * time.Millisecond
)

// direction says which end made a connection.
type direction int

const (
	dialled direction = iota
	accepted
)

// peer is the link to one replica. The mesh's lock guards it.
type peer struct {
	place       uint8
	connections [2]*connection // They are by direction, and either may be nil.
	// active carries all that is sent to the peer, but for the other's pulses and roster. It is nil only if both are.
	active *connection

	toAsk   []parts.ID                   // These have yet to be asked of the peer.
	awaited map[parts.ID][]chan<- []byte // Each channel has room for the answer, and is closed if none will come.
	toServe []parts.ID                   // The peer has asked for these, oldest first.
}

func (p *peer) wake() {
	if p.active != nil {
		wait.Wake(p.active.woken)
	}
}

// choose keeps the active connection unless that has ended, or is clearly the later of the two.
// The other then sends all that it has not carried itself, so it does not matter what was lost.
func (p *peer) choose() {
	if p.active != p.connections[dialled] && p.active != p.connections[accepted] {
		p.active = nil
	}
	for _, c := range p.connections {
		if c != nil && (p.active == nil || c.unanswered()+laterBy < p.active.unanswered()) {
			p.active = c
			p.wake()
		}
	}
}

// add replaces the connection of a direction.
func (p *peer) add(d direction, c *connection) {
	if old := p.connections[d]; old != nil {
		old.end(errReplaced)
	}
	p.connections[d] = c
	p.choose()
}

// remove sends again the last requests and parts that a connection carried, since those may have been lost with it.
// What the other connection carried is left alone. If there is no other, every request fails.
func (p *peer) remove(d direction, c *connection) {
	if p.connections[d] == c {
		p.connections[d] = nil
	}
	p.choose()
	for id := range p.awaited {
		if p.active == nil {
			p.giveUp(id)
		}
	}
	for _, id := range c.asked {
		if p.awaited[id] != nil {
			p.toAsk = enqueue(p.toAsk, id, MaxWants)
		}
	}
	for _, id := range c.served {
		p.toServe = enqueue(p.toServe, id, mostToServe)
	}
	p.wake()
}
