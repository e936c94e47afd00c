package daemon

import (
	"context"
	"time"
)

// A user whose move waits for a block costs only memory and a descriptor, and there are thousands of them. So
// such a caller gives up its place, and is parked until it is answered. If the parking is full, it keeps its place.

const (
	// maxSpaces bounds the parked callers. Each takes a space, and one more for each spaceBytes that its call holds.
	maxSpaces  = 8192
	spaceBytes = 16 << 10
	// requestCopies is how many times over a call holds its request: as it was read, and twice in the library.
	requestCopies = 3
	// longParked outlasts a block and an election. After it, a caller may be put out for another.
	longParked = 10 * time.Second
)

// Park is Aside for a call that has done its work and waits for a block, and that holds so many bytes besides its request.
func Park(ctx context.Context, bytes int, wait func() error) error {
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		c.port.update(func(s *schedule, now time.Duration) {
			if !s.park(now, &c.caller, bytes+requestCopies*c.requestBytes) {
				s.hold(now, &c.caller, bytes)
			}
		})
	}
	return Aside(ctx, wait)
}

// parking holds the parked callers. They take turns like any other.
type parking struct {
	spaces, taken int
	callers       []*caller
	longest       time.Duration // After so long, a caller may be put out for another.
}

// park reports whether a caller is now parked.
func (s *schedule) park(now time.Duration, c *caller, bytes int) bool {
	if c.places == 0 {
		return c.spaces > 0
	}
	return s.parkIn(now, &s.parking, c, bytes)
}

// parkIn moves a caller from its place to a parking, and reports whether there was room.
func (s *schedule) parkIn(now time.Duration, p *parking, c *caller, bytes int) bool {
	spaces := 1 + bytes/spaceBytes
	if !s.clearSpaces(now, p, spaces, c.host) {
		return false
	}
	s.leave(c)
	c.parking, c.spaces, p.taken = p, spaces, p.taken+spaces
	c.join(&p.callers)
	return true
}

// widen gives a parked caller the spaces for more bytes, or puts it out.
func (s *schedule) widen(now time.Duration, c *caller, bytes int) {
	if more := bytes / spaceBytes; !s.clearSpaces(now, c.parking, more, c.host) {
		s.evict(c)
	} else if c.spaces > 0 { // it may have been the one to make room
		c.spaces, c.parking.taken = c.spaces+more, c.parking.taken+more
	}
}

// clearSpaces puts callers out until a host can have so many more spaces, and reports whether it can.
func (s *schedule) clearSpaces(now time.Duration, p *parking, spaces int, h *host) bool {
	for p.taken+spaces > p.spaces {
		victim := s.parkedVictim(now, p, max(bearable, h.cost(now)))
		if victim == nil {
			return false
		}
		s.evict(victim)
	}
	return true
}

// parkedVictim is one of a sample that has been parked for long. Or else it is the one whose host has cost
// most, if hosts that have cost more than least hold a quarter of the sample's spaces. So a crowd spares a gateway among it.
func (s *schedule) parkedVictim(now time.Duration, p *parking, least time.Duration) (worst *caller) {
	parked, spaces, dear, most := p.callers, 0, 0, least
	for range min(sampled, len(parked)) {
		c := parked[s.random.IntN(len(parked))]
		if now-c.began > p.longest {
			return c
		}
		cost := c.host.cost(now)
		if spaces += c.spaces; cost > least {
			dear += c.spaces
		}
		if cost > most {
			worst, most = c, cost
		}
	}
	if 4*dear < spaces {
		return nil
	}
	return worst
}

// unpark follows each handler, and reports whether the connection has a place for another call. One of a
// crowd gets none: a block answers them all at once, and their idle connections would keep out the next users.
func (s *schedule) unpark(now time.Duration, c *caller) bool {
	if c.spaces == 0 {
		return true
	}
	if s.isHeld(c) || len(s.parking.callers) > s.places/4 || !s.makeRoom(now, 1, c.host) {
		return false
	}
	s.leave(c)
	s.seat(c)
	return true
}
