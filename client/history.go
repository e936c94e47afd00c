package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
)

// ErrUndone says that the ledger has been restored, and has lost the block of a cursor. The error is an *UndoneError.
var ErrUndone = errors.New("a restore has undone that block")

// UndoneError says where to go back to. Take back what you had from later blocks, and go on from BackTo.
type UndoneError struct {
	BackTo string
	Height uint64 // That of BackTo. Later blocks may stand too, and a feed then lists their events again.
	Shared uint64 // The two histories are the same up to this block. It is above Height only if that block is pruned.
}

func (e *UndoneError) schema() *api.Undone {
	return &api.Undone{BackTo: e.BackTo, Height: e.Height, Shared: e.Shared}
}

func (e *UndoneError) Error() string { return e.schema().Sentence() }

// Unwrap makes it ErrUndone, with the code "invalid_argument".
func (e *UndoneError) Unwrap() []error { return []error{ErrUndone, e.schema().Refusal()} }

// explainUndone makes an *UndoneError of an answer that says so, and returns any other error as it is.
func explainUndone(err error) error {
	undone := api.UndoneIn(err)
	back, _, malformed := api.ParseCursor(undone.GetBackTo())
	if malformed != nil {
		return err
	}
	return &UndoneError{BackTo: undone.BackTo, Height: back.Height, Shared: max(undone.Shared, back.Height)}
}

// noteUndone is explainUndone for the ledger's own answer. The client then takes the restored ledger's answers, though they are lower.
func (c *Client) noteUndone(err error) error {
	if err = explainUndone(err); errors.Is(err, ErrUndone) {
		c.Forget()
	}
	return err
}

// History returns the cursor of the newest block. Keep one with whatever you store of the ledger, and pass it when you rely on that.
// If a restore has undone its block, the error is an *UndoneError, and the newest cursor is returned even so. An empty cursor checks nothing.
// For a bare height that may be of another history, api.UnplacedIn finds in the error how to convert it.
func (c *Client) History(ctx context.Context, cursor string) (now string, _ error) {
	return c.history(ctx, &api.HistoryRequest{Cursor: cursor})
}

// CursorAt returns the cursor of the end of a block. It fails as History does if since is undone. So take
// since after the answer that gave you the height, or leave it empty for whichever block has that height now.
func (c *Client) CursorAt(ctx context.Context, since string, height uint64) (string, error) {
	cursor, err := c.history(ctx, &api.HistoryRequest{Cursor: since, At: height})
	switch {
	case err != nil:
		return "", err
	case height == 0:
		return "0", nil
	}
	return cursor, nil
}

// history is no query, since an answer that is lower than an earlier one is just what it looks for.
func (c *Client) history(ctx context.Context, request *api.HistoryRequest) (string, error) {
	if _, _, err := api.ParseCursor(request.Cursor); err != nil && request.Cursor != "" {
		return "", connect.NewError(connect.CodeInvalidArgument, err)
	}
	var answer *api.HistoryResponse
	err := c.retry(ctx, c.pace()/4, func(ctx context.Context, r replica) error {
		return r.desks.holding(ctx, func() (err error) {
			answer, err = r.History(ctx, request)
			return err
		})
	})
	if err == nil && answer.Undone != nil {
		err = c.noteUndone(answer.Undone.Refusal())
	}
	return answer.GetCursor(), err
}
