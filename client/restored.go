package client

import (
	"context"
	"errors"

	"github.com/kestrel-bridge/kestrel/api"
)

// ErrRestored ends the calls that find the ledger lower than it was, because it has been restored. What the client answered
// earlier may no longer be true, so check what you have kept with History. Later calls take the restored ledger's answers.
var ErrRestored = errors.New("the ledger has been restored, and has lost blocks that earlier answers rested on")

// landmarks say which history a client's answers have been of. Client.mu guards them.
type landmarks struct {
	era      uint64 // the latest in any status
	cursor   string // that of the last status
	restores int    // how often the client has forgotten its height
}

func (c *Client) landmarksNow() landmarks {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.landmarks
}

func (c *Client) sawStatus(status *api.StatusResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.landmarks.era, c.landmarks.cursor = max(c.landmarks.era, status.Era), status.Cursor
}

// whyBehind is for a replica whose answer is lower than one that the client had when a call began.
func (c *Client) whyBehind(ctx context.Context, r replica, began landmarks) error {
	if c.landmarksNow().restores != began.restores {
		return ErrRestored
	}
	answer, _ := r.History(ctx, &api.HistoryRequest{Cursor: began.cursor}) // With no answer, it is only behind.
	_, stamp, _ := api.ParseCursor(answer.GetCursor())
	if answer.GetUndone() == nil && stamp.Era <= began.era {
		return errBehind
	}
	c.sawStatus(&api.StatusResponse{Era: stamp.Era, Cursor: answer.Cursor})
	c.Forget()
	return ErrRestored
}
