package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/client"
)

// awaitWitnessed returns once old images of the replicas cannot undo an amendment unnoticed. It may have cancelled or replaced another.
func awaitWitnessed(ctx context.Context, ledger *client.Client, serial uint64) error {
	status, err := ledger.Status(ctx)
	switch {
	case err != nil:
	case status.Witnessing == nil:
		return nil
	case status.Amendments.GetSerial() < serial:
		err = client.ErrRestored
	default:
		err = ledger.AwaitWitnessed(ctx, status)
	}
	if errors.Is(err, client.ErrNoWitnesses) {
		return nil
	} else if err != nil {
		return fmt.Errorf("it is not yet witnessed, so old images of the replicas could undo it; announce it again: %w", err)
	}
	fmt.Println("It is witnessed, so old images of the replicas cannot undo it unnoticed.")
	return nil
}
