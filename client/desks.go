package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Sparing is Fork(0) for a caller that asks on behalf of strangers. It has at most so many queries under way at
// each replica, and the rest wait their turn. Each replica has a queue of its own, so one that hangs holds up no call to another.
func (c *Client) Sparing(atOnce int) *Client {
	fork := c.Fork(0)
	fork.replicas = slices.Clone(c.replicas)
	for i := range fork.replicas {
		fork.replicas[i].desks = &desks{places: make(chan struct{}, atOnce)}
	}
	return fork
}

// desks limits the queries that are under way at one replica. A nil one sets no limit.
type desks struct {
	places chan struct{}
	served atomic.Uint64 // It counts the calls that ended before their time was up.
}

var errCrowded = errors.New("too many calls are waiting for a replica that may keep it")

func (d *desks) holding(ctx context.Context, call func() error) error {
	if d == nil {
		return call()
	}
	return wait.Holding(ctx, d.places, func() error {
		err := call()
		if !over(ctx) {
			d.served.Add(1)
		}
		return err
	})
}

// servedSoFar rises for as long as the replica answers, however long its queue is.
func (d *desks) servedSoFar() uint64 {
	if d == nil {
		return 0
	}
	return d.served.Load()
}
