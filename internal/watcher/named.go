package watcher

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// checkMove fails unless the move that a question names is the message that it asks about. A watcher keeps verdicts
// by their places, and the ledger knows who has each. So it is asked once the view that gives the answer is chosen.
func (w watcher) checkMove(ctx context.Context, m *api.MessageID) error {
	if m.Move == "" {
		return nil
	}
	_, err := askAside(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, w.feeds.CheckMessage(ctx, m) })
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrDisplaced):
		return connect.NewError(connect.CodeAborted, client.ErrDisplaced)
	case prunedByAll(err):
		return connect.NewError(connect.CodeOutOfRange, errors.New(
			"no block that the replicas keep holds that move, so it is pruned or a restore has lost it; to ask by its place alone, leave out move"))
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		return connect.NewError(connect.CodeInvalidArgument, errors.New("move must be a move's id; pass the message as the ledger's Move gives it"))
	}
	return errBusy()
}
