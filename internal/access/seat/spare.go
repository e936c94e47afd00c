package seat

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A replica that has started, or has hung up after a burst, counts rounds again once a seat has had the time for one call.
// But a call that has lost a packet hangs for seconds. So while a port has no sound link, spare calls begin beside those that hang.
// The first to be admitted ends the others. A spare call that fails is not reported, since the ordinary calls go on.

// errLinked ends the calls to a port to which another call has been admitted.
var errLinked = errors.New("another call has been admitted")

// startSpares returns the ports that need a spare call now. It follows start, and is told when each port last answered a call.
func (d *dials) startSpares(now time.Time, answered func(port int) time.Time) (ports []int) {
	for port := range d.attempts {
		a := &d.attempts[port]
		if !d.linked(port, now) && min(now.Sub(a.began), now.Sub(answered(port))) >= seatwire.SpareCallGap {
			a.began, ports = now, append(ports, port)
		}
	}
	return ports
}

// race is the calls to one port since the last that was admitted.
type race struct {
	ctx context.Context
	end context.CancelCauseFunc
}

// joinRace returns the context for a call to a port.
func (c *Client) joinRace(ctx context.Context, port int) race {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := &c.races[port]
	if r.ctx == nil || r.ctx.Err() != nil {
		r.ctx, r.end = context.WithCancelCause(ctx)
	}
	return *r
}

// callToPlay makes an ordinary call or a spare one. It fails with errLinked if another is admitted first.
func (c *Client) callToPlay(ctx context.Context, port int, spare bool) (conn *seatwire.Conn, err error) {
	race := c.joinRace(ctx, port)
	ctx, cancel := context.WithTimeout(race.ctx, callPatience)
	defer cancel()
	if spare {
		conn, err = c.caller.CallSpare(ctx, c.config.Ports[port])
	} else {
		conn, err = c.caller.Call(ctx, c.config.Ports[port], seatwire.Play)
	}
	if err == nil {
		race.end(errLinked)
	} else if errors.Is(context.Cause(race.ctx), errLinked) {
		err = errLinked
	}
	return conn, err
}
