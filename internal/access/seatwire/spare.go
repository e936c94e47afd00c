package seatwire

import (
	"context"
	"errors"
	"time"
)

// A spare call is for a path that has lost a packet. Where the seat or the replica is only slow, it must cost next to nothing, or
// every seat's spare calls would keep both slow. So a seat makes none while the replica is answering, and one whose token requests get
// no answer opens no connection. It does only on a path that drops token requests, as the last call that was admitted has shown.

// SpareCallGap is how long a seat that lacks a playing connection waits for an answer before it begins a spare call.
const SpareCallGap = 250 * time.Millisecond

var errUnanswered = errors.New("no token request was answered")

// path is what the calls to play have shown of the way to one address.
type path struct {
	answered           time.Time // The last notice came then.
	dropsTokenRequests bool
	found              []string // Its name last stood for these. A spare call goes by them, since a name server may be slow.
}

// CallSpare is a call to play that begins beside others.
func (c *Caller) CallSpare(ctx context.Context, address string) (*Conn, error) {
	if c.pathTo(address).dropsTokenRequests {
		return c.call(ctx, address, Play, hastyTokenRequests)
	}
	return c.call(ctx, address, Play, briefTokenRequests)
}

// Answered is when a notice last came from an address for a call to play.
func (c *Caller) Answered(address string) time.Time { return c.pathTo(address).answered }

func (c *Caller) pathTo(address string) path {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.paths[address]
}

func (c *Caller) notePath(address string, change func(*path)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.paths[address]
	change(&p)
	c.paths[address] = p
}

func (c *Caller) noteAdmitted(address string, tokenRequested bool) {
	c.notePath(address, func(p *path) { p.dropsTokenRequests = !tokenRequested })
}
