package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// dearer is a ledger whose fee rises once a refill is being planned.
type dearer struct {
	*remembering
	rise atomic.Uint64
}

func (d *dearer) Status(ctx context.Context, r *api.StatusRequest) (*api.StatusResponse, error) {
	status, err := d.remembering.Status(ctx, r)
	status.Constants.MoveFee += d.rise.Load()
	return status, err
}

func (d *dearer) Withdrawals(context.Context, *api.WithdrawalsRequest) (*api.WithdrawalsResponse, error) {
	d.rise.Store(1)
	return &api.WithdrawalsResponse{Height: 9}, nil
}

func TestNoRefillIsMadeAtAFeeThatRoseMeanwhile(t *testing.T) {
	d := &dearer{remembering: &remembering{bazaar: newBazaar(t), reasons: []chain.Reason{chain.Malformed}}}
	_, handler := api.NewLedgerHandler(d)
	c, err := Dial([]string{d.serve(handler)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.CoverFees(t.Context(), seller, chain.Stake{Amount: 1}); !errors.Is(err, chain.FeeRaised) || len(d.taken) > 0 {
		t.Errorf("it sent %v, and its error is: %v", d.taken, err)
	}
}
