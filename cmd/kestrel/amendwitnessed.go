package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// hasAmendment goes by the serial alone, since the amendment may have cancelled or replaced another.
func hasAmendment(serial uint64) func(*api.StatusResponse) error {
	return func(status *api.StatusResponse) error {
		if status.Amendments.GetSerial() < serial {
			return client.ErrRestored
		}
		return nil
	}
}

// awaitWitnessed returns once old images of the replicas cannot undo a proposal unnoticed. It first asks whether that stands as of the newest status.
func awaitWitnessed(ctx context.Context, ledger *client.Client, stands func(*api.StatusResponse) error) error {
	status, err := ledger.Status(ctx)
	switch {
	case err != nil:
	case status.Witnessing == nil:
		return nil
	default:
		if err = stands(status); err == nil {
			err = ledger.AwaitWitnessed(ctx, status)
		}
	}
	if errors.Is(err, client.ErrNoWitnesses) {
		return nil
	} else if err != nil {
		return fmt.Errorf("it is not yet witnessed, so old images of the replicas could undo it; announce it again: %w", err)
	}
	fmt.Println("It is witnessed, so old images of the replicas cannot undo it unnoticed.")
	return nil
}
