package upkeep

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// ValidatorStop is an operator's wish to stop a validator.
type ValidatorStop struct {
	Validator *client.Watcher
	Twin      *client.Watcher // It is nil if none was named.
	// Successor owns the seat that takes over from this one. It is empty unless this is a hand-over.
	Successor string
}

// ValidatorAdvice says whether a validator can be stopped with no cost to users or to safety.
type ValidatorAdvice struct {
	Safe bool   `json:"safe"`
	Why  string `json:"why"`
}

// answer is what a validator said of itself, or why it said nothing.
type answer struct {
	*api.WatcherStatus
	err error
}

// AdviseValidator asks the ledger first, so that a twin which is current cannot seem behind it.
func AdviseValidator(ctx context.Context, ledger *client.Client, stop ValidatorStop) (ValidatorAdvice, error) {
	const patience = 5 * time.Second
	asking, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var seats *api.SeatsResponse
	_, err := ledger.Status(asking) // The client then names the chain in each call, so a validator of another does not answer.
	if err == nil {
		seats, err = ledger.Seats(asking)
	}
	if err != nil {
		return ValidatorAdvice{Why: fmt.Sprintf("the ledger does not answer: %v", err)}, ctx.Err()
	}
	ask := func(validator *client.Watcher) answer {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		status, err := validator.Status(ctx)
		return answer{status, err}
	}
	var twin *answer
	var both sync.WaitGroup
	if stop.Twin != nil {
		both.Go(func() { twin = new(ask(stop.Twin)) })
	}
	own := ask(stop.Validator)
	both.Wait()
	return judgeValidator(seats, own, twin, stop.Successor), ctx.Err()
}

func judgeValidator(seats *api.SeatsResponse, own answer, twin *answer, successor string) ValidatorAdvice {
	if own.err != nil {
		return ValidatorAdvice{Why: fmt.Sprintf("it does not answer, so its seat is not known: %v", own.err)}
	}
	if own.Validator == nil { // A provider has a key too.
		return ValidatorAdvice{Why: "it is not a validator"}
	}
	seat := seatOf(seats, own.Key)
	if seat == nil {
		return afterLeaving(seats, successor)
	}
	why := "no twin is named; give the address of the seat's other validator with --twin"
	if successor != "" {
		why = "its owner has not given up the seat; run kestrel unbond once the successor has voted for the newest confirmed epoch"
	}
	if twin != nil {
		if why = twin.unfit(own, seat, seats.Height); why == "" {
			return ValidatorAdvice{true, fmt.Sprintf("its twin is up to date, and reaches %d of %d replicas", twin.Validator.Paths, twin.Validator.Replicas)}
		}
	}
	if seat.Resigned || seat.Stake == 0 {
		why = "its seat is leaving, and withdrawals wait for it until it is vacated"
	}
	return ValidatorAdvice{Why: why}
}

func seatOf(seats *api.SeatsResponse, owner string) *api.Seat {
	if i := slices.IndexFunc(seats.Seats, func(s *api.Seat) bool { return s.Key == owner }); i >= 0 {
		return seats.Seats[i]
	}
	return nil
}

// afterLeaving judges a validator whose owner has no seat.
func afterLeaving(seats *api.SeatsResponse, successor string) ValidatorAdvice {
	switch next := seatOf(seats, successor); {
	case successor == "":
		return ValidatorAdvice{true, "its owner has no seat"}
	case next == nil:
		return ValidatorAdvice{Why: "its successor has no seat"}
	case next.Resigned || next.Stake == 0:
		return ValidatorAdvice{Why: "its successor is leaving too"}
	case next.Validators == nil:
		return ValidatorAdvice{Why: "the replica that answers does not say whether its successor runs; upgrade the replicas first"}
	case next.GetValidators() == 0:
		return ValidatorAdvice{Why: "no validator of its successor is connected to the replica that answers"}
	case next.Awaited && next.VotedEpoch < seats.ConfirmedEpoch:
		return ValidatorAdvice{Why: fmt.Sprintf("its successor has yet to vote for epoch %d, the newest confirmed one", seats.ConfirmedEpoch)}
	case next.Awaited && next.OwedBlocks > next.SafeOwedBlocks:
		return ValidatorAdvice{Why: fmt.Sprintf("its successor has owed a vote for %d blocks, which leaves it less than its budgets", next.OwedBlocks)}
	case next.Awaited:
		return ValidatorAdvice{true, "its seat is vacated, and its successor has voted for the newest confirmed epoch"}
	// The successor has been passed over, or else the chain has no votes.
	case next.Joining || next.SilentTicks > 0: // A dispute refills the bucket of a seat that is down.
		return ValidatorAdvice{Why: "its successor does not vote on time"}
	case next.SpentTokens > 0:
		return ValidatorAdvice{Why: fmt.Sprintf("its successor's bucket is not full, and holds %d of %d tokens", next.Tokens, next.FullTokens)}
	}
	return ValidatorAdvice{true, "its seat is vacated, and its successor's bucket is full"}
}

// unfit says why a twin could not play the seat alone, or is empty.
func (twin answer) unfit(own answer, seat *api.Seat, height uint64) string {
	const lag = 2 // blocks
	switch v := twin.GetValidator(); {
	case twin.err != nil:
		return fmt.Sprintf("its twin does not answer: %v", twin.err)
	case v == nil:
		return "its twin is not a validator"
	case v.Process == own.GetValidator().GetProcess():
		return "--twin leads to the same validator"
	case twin.Key != own.Key:
		return "its twin plays another seat, which cannot vote for this one"
	case !twin.Ready:
		return "its twin is not ready: " + twin.Why
	case v.PlayingKey != seat.PlayingKey:
		return "its twin does not play with the seat's present key"
	case twin.Height+lag < height:
		return "its twin is behind the ledger"
	case 2*v.Paths <= v.Replicas:
		return fmt.Sprintf("its twin reaches only %d of %d replicas", v.Paths, v.Replicas)
	}
	return ""
}
