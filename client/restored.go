package client

import (
	"context"
	"errors"

	"github.com/kestrel-bridge/kestrel/api"
)

// ErrRestored ends the calls that find the ledger lower than it was, because it has been restored. What the client answered
// earlier may no longer be true, so check what you have kept with History. Later calls take the restored ledger's answers.
var ErrRestored = errors.New("the ledger has been restored, and has lost blocks that earlier answers rested on")

// restoresSoFar counts the times that the client has forgotten its height.
func (c *Client) restoresSoFar() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.restores
}

// whyBehind is for a replica whose answer is lower than a height that the client had seen when a call began. A replica answers History only
// once it has every block that was committed before it was asked. So if that answer is lower too, the ledger has lost blocks.
func (c *Client) whyBehind(ctx context.Context, r replica, restores int, seen uint64) error {
	if c.restoresSoFar() != restores {
		return ErrRestored
	}
	answer, err := r.History(ctx, &api.HistoryRequest{})
	if err != nil || answer.Height >= seen {
		return errBehind
	}
	c.Forget()
	return ErrRestored
}
