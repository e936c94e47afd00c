// Package pace has the clock by which a scenario's load, seats, lies and faults go.
package pace

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// lead is by how many ticks a clock may be ahead of the ledger, so that one late tick does not stop it.
const lead = 3

// Clock starts when it is first used. The zero Clock keeps real time. Its methods are safe for concurrent use.
type Clock struct {
	blockTime time.Duration

	mu             sync.Mutex
	began, readAt  time.Time
	reading, limit time.Duration
	free           bool
}

// ByTicks returns a clock that runs at the real rate, but for only one block's time for each tick.
func ByTicks(blockTime time.Duration) *Clock {
	return &Clock{blockTime: blockTime, limit: lead * blockTime}
}

func (c *Clock) advance() {
	now := time.Now()
	if c.readAt.IsZero() {
		c.began = now
	} else {
		c.reading += now.Sub(c.readAt)
	}
	if c.free || c.blockTime == 0 {
		c.limit = c.reading + lead*c.blockTime
	}
	c.readAt, c.reading = now, min(c.reading, c.limit)
}

// Elapsed reads the clock.
func (c *Clock) Elapsed() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	return c.reading
}

// Began is the real time at which the clock started.
func (c *Clock) Began() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.began
}

// Tick tells the clock that the ledger has made one.
func (c *Clock) Tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	c.limit = min(c.limit+c.blockTime, c.reading+lead*c.blockTime)
}

// RunFree says whether the clock is to go on without ticks, as it must during a fault that may stop them.
func (c *Clock) RunFree(free bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	c.free = free
}

// Await waits for a reading, and reports false if ctx ends first.
func (c *Clock) Await(ctx context.Context, reading time.Duration) bool {
	for left := reading - c.Elapsed(); left > 0 && ctx.Err() == nil; left = reading - c.Elapsed() {
		wait.For(ctx, max(left, c.blockTime/20))
	}
	return ctx.Err() == nil
}
