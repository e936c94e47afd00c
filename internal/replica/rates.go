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
	head, _ := r.applied.head.Get()
	// The rates are in the log alone. A replica that has its newest block from a disk or a snapshot waits for the next.
	for !head.fromLog && head.height > 0 {
		if err := r.reach(ctx, head.height+1); err != nil {
			return nil, err
		}
		head, _ = r.applied.head.Get()
	}
	return &api.RatesResponse{Height: head.height, Slot: head.rates.Slot, CallUnit: head.rates.CallUnit, UrgentSlot: head.rates.UrgentSlot}, nil
}
