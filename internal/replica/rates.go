package replica

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
)

// Rates implements api.LedgerHandler.
func (r *Replica) Rates(ctx context.Context, _ *api.RatesRequest) (*api.RatesResponse, error) {
	if err := r.barrier(ctx); err != nil {
		return nil, err
	}
	head, _ := r.applied.Head.Get()
	// The rates are in the log alone. A replica whose log lacks its newest block waits for the next.
	for !head.FromLog && head.Height > 0 {
		if err := r.reach(ctx, head.Height+1); err != nil {
			return nil, err
		}
		head, _ = r.applied.Head.Get()
	}
	going := head.Rates
	return &api.RatesResponse{
		Height: head.Height, Slot: going.Slot, CallUnit: going.CallUnit, UrgentSlot: going.UrgentSlot,
		WithdrawalSlot: going.WithdrawalSlot, TransferSlot: going.TransferSlot,
	}, nil
}
