package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// reportWitnessed reports a saved change of a seat, and then waits until old images of the replicas cannot undo it unnoticed.
func (w *Wallet) reportWitnessed(ctx context.Context, receipt chain.Receipt) error {
	if err := w.report(receipt, savedIn(receipt)); err != nil {
		return err
	}
	status, err := ask(ctx, w, w.Ledger.Status)
	if err == nil && status.Witnessing == nil {
		return nil // Every outage of such a chain costs a whole wait, in which the owner can repeat the move.
	}
	if err == nil {
		err = w.awaitWitnessed(ctx, status, receipt.ID)
	}
	switch {
	case errors.Is(err, client.ErrNoWitnesses):
		w.note("This chain has no witnesses. After any outage of the replicas, check with kestrel status that the change still stands.")
	case errors.Is(err, client.ErrUndone):
		return client.ErrRestored
	case err != nil:
		return fmt.Errorf("it is not yet witnessed, so old images of the replicas could undo it: %w", err)
	default:
		w.note("It is witnessed, so old images of the replicas cannot undo it unnoticed.")
	}
	return nil
}

// awaitWitnessed first makes sure that the status is of a history that has the move.
func (w *Wallet) awaitWitnessed(ctx context.Context, status *api.StatusResponse, id chain.MoveID) error {
	ctx, cancel := context.WithTimeout(ctx, w.Timeout) // It is seldom the replicas' fault if this runs out, so ask would mislead.
	defer cancel()
	switch found, err := w.Ledger.Move(ctx, id); {
	case errors.Is(err, client.ErrPruned): // A rerun has just found it by its reference.
	case err != nil:
		return err
	case found.Move == nil || found.Move.Saved.GetHeight() > status.Height:
		return client.ErrRestored
	}
	return w.Ledger.AwaitWitnessed(ctx, status)
}

// describeWitnessing has lines for the chain's status, if it can have witnesses.
func describeWitnessing(s *api.StatusResponse) string {
	w := s.Witnessing
	if w == nil {
		return ""
	}
	text := "Witness  " + w.Describe(s.Height) + "\n"
	switch {
	case w.Firm:
		text += fmt.Sprintf("Waiting  the ledger has been restored, and settles nothing for %d more ticks; repeat any lost change of a seat\n", w.WaitTicks)
	case w.WaitTicks > 0:
		text += fmt.Sprintf("Waiting  after an outage nothing is settled for %d more ticks, or until enough witnesses answer\n", w.WaitTicks)
	}
	return text
}
