package query

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
)

// Rates implements api.LedgerHandler.
func (q *Service) Rates(ctx context.Context, _ *api.RatesRequest) (*api.RatesResponse, error) {
	if err := q.Reads.Barrier(ctx); err != nil {
		return nil, err
	}
	head, _ := q.Applied.Head.Get()
	// The rates are in the log alone. A replica whose log lacks its newest block waits for the next.
	for !head.FromLog && head.Height > 0 {
		if err := q.Reads.Reach(ctx, head.Height+1); err != nil {
			return nil, err
		}
		head, _ = q.Applied.Head.Get()
	}
	going := head.Rates
	return &api.RatesResponse{
		Height: head.Height, Slot: going.Slot, CallUnit: going.CallUnit, UrgentSlot: going.UrgentSlot,
		WithdrawalSlot: going.WithdrawalSlot, TransferSlot: going.TransferSlot, Limit: q.Limit(),
	}, nil
}
