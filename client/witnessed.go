package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// ErrNoWitnesses says that the chain has no witnesses, so that none of its blocks is witnessed.
var ErrNoWitnesses = errors.New("this chain has no witnesses")

// AwaitWitnessed returns nil once the newest block of an earlier answer from Status is witnessed, with all before it. Old images
// of the replicas then cannot undo those unnoticed. If a restore undoes that block first, the error is ErrUndone or ErrRestored.
func (c *Client) AwaitWitnessed(ctx context.Context, seen *api.StatusResponse) error {
	const pause = 250 * time.Millisecond
	for now := seen; now.Witnessing.GetWitnessed() < seen.Height; {
		if now.Witnessing.GetList() == 0 {
			return ErrNoWitnesses
		}
		wait.For(ctx, pause)
		next, err := c.Status(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", now.Witnessing.Describe(now.Height), err)
		}
		now = next
	}
	_, err := c.History(ctx, seen.Cursor) // Another history has blocks of the same heights.
	return err
}
