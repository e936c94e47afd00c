package seat

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// Once ticks are at stake in a game, a seat keeps a relay through every follower until that game is over. The leader repeats
// a stalled turn's questions on those, so one sound path is enough whichever it is; see round/help.go.
//
// Such a relay is a spare. It never asks for the turn, and the search for a way that is fit to have the turn takes no
// notice of it. When that search comes to its follower, it promotes the spare instead of dialling.

// spares is what dials knows of them.
type spares struct {
	off      bool // See Config.NoSpares.
	stake    stake
	calls    []attempt   // There is one for each port. It covers the search's calls too, since a follower limits them together.
	lost     []time.Time // A relay through each port last ended then.
	calledAt []moment    // A spare was last dialled through each port at this.
}

// moment is how far the chain has come.
type moment struct{ term, height uint64 }

// tendSpares returns the routes on which to dial spares now, and hangs up on those that are no longer wanted.
//
// It dials through each follower at most once for each block or term. So replicas that are
// too busy to build blocks are not kept busy by calls for spares, and no tick is lost by that.
func (d *dials) tendSpares(now time.Time) (routes []route) {
	s, at := &d.spares, moment{d.term, d.height}
	if s.off || !s.stake.shown {
		for _, l := range d.links {
			if l.spare {
				l.hangUp()
			}
		}
		return nil
	}
	for port := range s.calls {
		r := route{port, seatwire.Relay}
		relays := func(l *link) bool { return l.route == r && (l.head.Replica == d.leader || l.head.Replica == 0) }
		// A relay also ends when its leader is deposed. A call at once would name the old one, and use up the turn to call.
		settled := now.Sub(s.lost[port]) >= d.timing.Head/2
		if settled && s.calledAt[port] != at && d.follows(port, now) && !d.anySound(now, relays) && d.begin(&s.calls[port], now) {
			s.calledAt[port] = at
			routes = append(routes, r)
		}
	}
	return routes
}

// search has the search for a way go on through a follower, and reports whether that needs a call.
func (d *dials) search(port int, now time.Time) (call bool) {
	if d.busy(d.relayed, now) {
		return false
	}
	r := route{port, seatwire.Relay}
	i := slices.IndexFunc(d.links, func(l *link) bool {
		return l.spare && l.route == r && l.head.Replica == d.leader && d.sound(l, now)
	})
	switch {
	case i >= 0:
		// It goes last, as a new link would.
		l := d.links[i]
		l.spare = false
		d.links = append(slices.Delete(d.links, i, i+1), l)
		d.via, d.relayed = port, attempt{ended: now}
	case d.spares.calls[port].calling:
		// The call that is under way becomes the search's.
		d.via, d.relayed.calling = port, true
	case d.begin(&d.spares.calls[port], now):
		d.via, d.relayed.calling = port, true
		return true
	}
	return false
}
