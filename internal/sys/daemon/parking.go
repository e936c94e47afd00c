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
}

// park reports whether a caller is now parked.
func (s *schedule) park(now time.Duration, c *caller, bytes int) bool {
	if c.places == 0 {
		return c.spaces > 0
	}
	spaces := 1 + bytes/spaceBytes
	if !s.clearSpaces(now, spaces) {
		return false
	}
	s.leave(c)
	c.spaces, s.parking.taken = spaces, s.parking.taken+spaces
	c.join(&s.parking.callers)
	return true
}

// widen gives a parked caller the spaces for more bytes, or puts it out.
func (s *schedule) widen(now time.Duration, c *caller, bytes int) {
	if more := bytes / spaceBytes; !s.clearSpaces(now, more) {
		s.evict(c)
	} else if c.spaces > 0 { // it may have been the one to make room
		c.spaces, s.parking.taken = c.spaces+more, s.parking.taken+more
	}
}

// clearSpaces puts out callers that have been parked for long until so many spaces are free, and reports whether they are.
func (s *schedule) clearSpaces(now time.Duration, spaces int) bool {
	p := &s.parking
	for tries := sampled; tries > 0 && len(p.callers) > 0 && p.taken+spaces > p.spaces; tries-- {
		if c := p.callers[s.random.IntN(len(p.callers))]; now-c.began > longParked {
			s.evict(c)
		}
	}
	return p.taken+spaces <= p.spaces
}

// unpark follows each handler, and reports whether the connection has a place for another call. One of a
// crowd gets none: a block answers them all at once, and their idle connections would keep out the next users.
func (s *schedule) unpark(now time.Duration, c *caller) bool {
	if c.spaces == 0 {
		return true
	}
	if len(s.parking.callers) > s.places/4 || !s.makeRoom(now, 1, c.host) {
		return false
	}
	s.leave(c)
	s.seat(c)
	return true
}
