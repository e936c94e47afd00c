package client

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrDisplaced is the ErrRestored of a move that is no longer the message that it was. It is lost, or has been saved again elsewhere.
var ErrDisplaced error = displaced{}

type displaced struct{}

func (displaced) Error() string {
	return "the ledger has been restored, and has lost the block that held the move"
}

func (displaced) Unwrap() error { return ErrRestored }

// CheckMessage fails with ErrDisplaced unless a message's move still has its epoch and number. Once blocks have been
// pruned, a move that is lost gives ErrPruned. Call it after a watcher's answer, which is then about that move and no other.
// A message that names no move passes, since it stands for whichever has its place.
func (c *Client) CheckMessage(ctx context.Context, message *api.MessageID) error {
	if message.GetMove() == "" {
		return nil
	}
	var id chain.MoveID
	if err := id.UnmarshalText([]byte(message.Move)); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the message's move: %w", err))
	}
	answer, err := c.Move(ctx, id)
	if err != nil {
		return err
	}
	if now := answer.Move.GetMessage(); now == nil || now.Epoch != message.Epoch || now.Number != message.Number {
		return ErrDisplaced
	}
	return nil
}

// explainDisplaced makes ErrDisplaced of a watcher's answer that says so, and returns any other error as it is.
func explainDisplaced(err error) error {
	if connect.CodeOf(err) == connect.CodeAborted {
		return connect.NewError(connect.CodeAborted, ErrDisplaced)
	}
	return err
}
