package query

import (
	"cmp"
	"context"
	"errors"
	"sort"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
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
	answer.Undone, err = blocks.check(position.Height, stamp)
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
	eras, err := q.keptEras()
	return timeline{
		floor: q.Applied.Archive.Floor(), head: head.Height, eras: eras, blockTime: q.BlockTime,
		timeOf: func(height uint64) (uint64, error) {
			if height == head.Height {
				return uint64(head.Time), nil
			}
			at, err := q.Applied.Archive.Time(height)
			return uint64(at.UnixMilli()), err
		},
	}, err
}

// keptEras searches the archive once for each era that the ledger enters. On a chain that has had no restore it reads nothing.
func (q *Service) keptEras() ([]era, error) {
	var newest uint64
	head := q.Applied.Look(func(*ledger.Ledger) { newest = q.Applied.Era })
	if newest == 0 {
		return []era{{first: 1}}, nil
	}
	if known := q.eras.Load(); known != nil && (*known)[len(*known)-1].number == newest {
		return *known, nil
	}
	var failure error
	eraOf := func(height uint64) uint64 {
		if height >= head || failure != nil {
			return newest
		}
		block, err := q.Applied.Archive.Read(height)
		failure = err
		return block.Era()
	}
	floor := q.Applied.Archive.Floor()
	eras := []era{{floor, eraOf(floor)}}
	for last := eras[0]; last.number < newest; last = eras[len(eras)-1] {
		first := last.first + uint64(sort.Search(int(head-last.first), func(i int) bool { return eraOf(last.first+uint64(i)) > last.number }))
		eras = append(eras, era{first, eraOf(first)})
	}
	if failure == nil {
		q.eras.Store(&eras)
	} else if q.Applied.Archive.Floor() > floor {
		return q.keptEras()
	}
	return eras, failure
}
