package query

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// History implements api.LedgerHandler.
func (q *Service) History(ctx context.Context, request *api.HistoryRequest) (*api.HistoryResponse, error) {
	position, blockTag, err := api.ParseCursor(cmp.Or(request.Cursor, "0"))
	if err != nil {
		return nil, badCursor()
	}
	var head chain.Header
	if err := q.Reads.Read(ctx, func(l *ledger.Ledger) { head = l.Head() }); err != nil {
		return nil, err
	}
	blocks, err := q.timeline(head)
	if err != nil {
		return nil, err
	}
	answer, at := &api.HistoryResponse{Height: head.Height}, cmp.Or(request.At, head.Height)
	answer.Undone, err = blocks.check(position, blockTag)
	switch {
	case err != nil:
		return nil, err
	case answer.Undone != nil:
		at = head.Height
	case at > head.Height:
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("at must be the height of one of the chain's blocks"))
	}
	answer.Cursor, err = blocks.endOf(at)
	return answer, err
}

// NameBlock returns what a receipt says of a block, and the history that it is of.
func (q *Service) NameBlock(height uint64) (api.BlockTag, api.Lineage, error) {
	blocks, err := q.timeline(q.head())
	if err != nil {
		return api.BlockTag{}, nil, err
	}
	blockTag, err := blocks.blockTag(height)
	return blockTag, blocks.runs, err
}

func (q *Service) head() (head chain.Header) {
	q.Applied.Look(func(l *ledger.Ledger) { head = l.Head() })
	return head
}

// timeline is the ledger's history up to a block that it has applied.
func (q *Service) timeline(head chain.Header) (timeline, error) {
	runs, err := q.Lineage.Through(head.Height)
	return timeline{
		floor: q.Applied.Archive.Floor(), head: head.Height, runs: runs, blockTime: q.BlockTime,
		pruned: func() error { return q.Applied.Archive.Below(q.Applied.Archive.Floor()) },
		timeOf: func(height uint64) (uint64, error) {
			if height == head.Height {
				return uint64(head.Time), nil
			}
			at, err := q.Applied.Archive.Time(height)
			return uint64(at.UnixMilli()), err
		},
	}, err
}
