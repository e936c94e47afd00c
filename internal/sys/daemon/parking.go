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
	p, spaces := &s.parking, 1+bytes/spaceBytes
	for tries := sampled; p.taken+spaces > p.spaces; tries-- {
		if tries == 0 || len(p.callers) == 0 {
			return false
		}
		if other := p.callers[s.random.IntN(len(p.callers))]; now-other.began > longParked {
			s.evict(other)
		}
	}
	s.leave(c)
	c.spaces, p.taken = spaces, p.taken+spaces
	c.join(&p.callers)
	return true
}

// unpark follows each handler, and reports whether the connection may make another call. A block answers
// thousands at once, and those would fill the places with idle connections. So they get only the first half.
func (s *schedule) unpark(c *caller) bool {
	if c.spaces == 0 {
		return true
	}
	if s.taken >= s.places/2 {
		return false
	}
	s.leave(c)
	s.seat(c)
	return true
}
