package replica

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// Rates implements api.LedgerHandler.
func (r *Replica) Rates(ctx context.Context, _ *api.RatesRequest) (*api.RatesResponse, error) {
	if err := r.barrier(ctx); err != nil {
		return nil, err
	}
	head, _ := r.applied.head.Get()
	// The rates are in the log alone. A replica whose log lacks its newest block waits for the next.
	for !head.fromLog && head.height > 0 {
		if err := r.reach(ctx, head.height+1); err != nil {
			return nil, err
		}
		head, _ = r.applied.head.Get()
	}
	going := head.rates
	return &api.RatesResponse{
		Height: head.height, Slot: going.Slot, CallUnit: going.CallUnit, UrgentSlot: going.UrgentSlot,
		WithdrawalSlot: going.WithdrawalSlot, TransferSlot: going.TransferSlot,
	}, nil
}

// recallRates gives a replica that has just started the rates of its newest block, from that block's entry in the log, if it has one.
func (a *appliedChain) recallRates(entry []byte) {
	head, _ := a.head.Get()
	head.rates, _ = rates.Cut(entry)
	head.fromLog = entry != nil
	a.head.Set(head)
}
