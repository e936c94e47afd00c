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
	now := seen
	for now.Witnessing.GetList() > 0 && now.Witnessing.Witnessed < seen.Height {
		wait.For(ctx, pause)
		next, err := c.Status(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", now.Witnessing.Describe(now.Height), err)
		}
		now = next
	}
	// Another history has blocks of the same heights, and may be from before the first list.
	if _, err := c.History(ctx, seen.Cursor); err != nil || now.Witnessing.GetList() > 0 {
		return err
	}
	return ErrNoWitnesses
}
