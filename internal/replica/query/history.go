package query

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// History implements api.LedgerHandler.
func (q *Service) History(ctx context.Context, request *api.HistoryRequest) (*api.HistoryResponse, error) {
	position, stamp, err := api.ParseCursor(cmp.Or(request.Cursor, "0"))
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
	answer.Undone, err = blocks.checkForHistory(position.Height, stamp, api.MarkOf(request.Cursor))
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

// timeline is the kept blocks up to one that has been archived.
func (q *Service) timeline(head chain.Header) (timeline, error) {
	known, err := q.keptRuns()
	if err != nil {
		return timeline{}, err
	}
	t := q.blocksUpTo(head, known.runs)
	t.resuming = consensus.Position{Term: q.Reads.Term()}.Outages() != t.runOf(t.head).Outages()
	t.asking = t.runs[0].Guessed && !known.peersAsked
	return t, nil
}

func (q *Service) blocksUpTo(head chain.Header, runs []run) timeline {
	return timeline{
		floor: q.Applied.Archive.Floor(), head: head.Height, runs: runs, blockTime: q.BlockTime,
		timeOf: func(height uint64) (uint64, error) {
			if height == head.Height {
				return uint64(head.Time), nil
			}
			at, err := q.Applied.Archive.Time(height)
			return uint64(at.UnixMilli()), err
		},
	}
}

// newestStamp is called with the ledger's lock held, so it reads no block.
func (q *Service) newestStamp(head chain.Header) api.Stamp {
	return stretchFrom(head.Height, consensus.StartOfRun(q.Applied.Outages)).Stamp(uint64(head.Time))
}
