package daemon

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A wallet may wait ten minutes for its payout, and tens of thousands may do so at once. Their calls are held in a
// parking of their own, so that they take neither the places nor the spaces of those who send moves. A held call gives up its
// file descriptor to any other caller. It queues for turns with the heavy callers, so that a crowd which wakes delays no light one.
// Among those it goes by its host's cost like any other: if it went last, a busy port would send no heartbeats, and every wallet
// would connect again. See journal/held-calls.md.

const (
	// maxHeld bounds the held calls. They take spaces as parked callers do.
	maxHeld = 16384
	// longHeld outlasts a window. After it, a held call may be put out for another.
	longHeld = 15 * time.Minute
	// leastLinger is longer than it takes to give all the held calls their last message.
	leastLinger = time.Second
)

var errNoneHeld = connect.NewError(connect.CodeResourceExhausted, errors.New("this server holds as many waiting calls as it can; ask another, or poll"))

// Hold is for a stream that will wait for minutes, and send little. It moves the call out of its place,
// or returns the error with which to refuse it. Call it before the first message. The connection ends with the stream.
func Hold(ctx context.Context) error {
	c, ok := ctx.Value(connectionKey{}).(*connection)
	if !ok {
		return nil
	}
	c.port.update(func(s *schedule, now time.Duration) { ok = s.holdCall(now, &c.caller, requestCopies*c.requestBytes) })
	if !ok {
		return errNoneHeld
	}
	c.held = true
	return nil
}

// Last says that a stream's next message is its last. The message and the stream's end then leave in one packet, and not in three.
func Last(ctx context.Context) {
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		c.corked = true
	}
}

// linger puts off the closing of a held call's connection, which costs more than its last message. A block ends
// thousands of calls at once, and the last of them should not wait for its message while the first are closed.
func linger(ctx context.Context) error {
	wait.For(ctx, leastLinger+rand.N(2*leastLinger))
	return ctx.Err()
}

// holdCall reports whether a caller is now held.
func (s *schedule) holdCall(now time.Duration, c *caller, bytes int) bool {
	return c.places > 0 && s.parkIn(now, &s.held, c, bytes)
}

func (s *schedule) isHeld(c *caller) bool { return c.spaces > 0 && c.parking == &s.held }

// spareDescriptor puts out a held call if the callers have more connections than the port may open.
func (s *schedule) spareDescriptor() {
	if held := s.held.callers; len(held) > 0 && len(s.callers)+len(s.parking.callers)+len(held) > s.descriptors {
		s.evict(held[s.random.IntN(len(held))])
	}
}
