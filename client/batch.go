package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrUndecided means that no replica could answer some envelopes of a batch in time, for lack of old blocks.
// They may have been saved, so submit them again, and do not order others in their place.
var ErrUndecided = errors.New("no replica can yet say whether some moves of the batch are saved; send the same ones again")

// undecidedBlocks is how long the answers to a batch wait for those that another replica must give.
const undecidedBlocks = 5

// SubmitBatch is SubmitOne for up to api.MaxBatch envelopes. It returns when all are decided. An envelope
// that is refused, even whole, has that as its receipt's Reason, and does not affect the others. After an error, submit them again.
// With ErrUndecided or ErrPruned, each receipt that has a Height or a Reason holds, and the others have no answer.
// Envelopes that are too large for one request go in several, one after another.
func (c *Client) SubmitBatch(ctx context.Context, envelopes []chain.Envelope) ([]chain.Receipt, error) {
	if len(envelopes) > api.MaxBatch {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a batch holds at most %d envelopes, and this has %d", api.MaxBatch, len(envelopes)))
	}
	receipts := make([]chain.Receipt, len(envelopes))
	var requests [][]int
	room := 0
	for i, e := range envelopes {
		if len(e.Moves) != 1 || e.Moves[0].Kind().Game() {
			return nil, errors.New("each envelope of a batch must hold exactly one user's move")
		}
		receipts[i].ID = e.Entries()[0].ID(e.Chain)
		size := len(e.Encode())
		if size > surelyFits {
			receipts[i].Reason = chain.Oversized
			continue
		} else if size > room {
			requests, room = append(requests, nil), batchRoom
		}
		requests[len(requests)-1], room = append(requests[len(requests)-1], i), room-size
	}
	for _, open := range requests {
		if err := c.submitSome(ctx, envelopes, open, receipts); err != nil {
			return receipts, err
		}
	}
	return receipts, nil
}

// batchRoom is what a request has for envelopes, after up to four bytes for the field and the length of each.
const batchRoom = maxRequest - 4*api.MaxBatch

// submitSome fills in the receipts at the open places, whose envelopes fit in one request.
func (c *Client) submitSome(ctx context.Context, envelopes []chain.Envelope, open []int, receipts []chain.Receipt) error {
	request := new(api.SubmitBatchRequest)
	// A replica fails the call if it lacks what every envelope needs, and the others are then asked.
	for round := 0; len(open) > 0; round++ {
		if round == 1 {
			var stop func()
			ctx, stop = context.WithTimeoutCause(ctx, max(undecidedBlocks*c.pace(), 5*time.Second), ErrUndecided)
			defer stop()
		}
		request.Envelopes = nil
		for _, i := range open {
			request.Envelopes = append(request.Envelopes, envelopes[i].Encode())
		}
		var answer *api.SubmitBatchResponse
		err := c.retry(ctx, c.pace()*9/4, func(ctx context.Context, r replica) (err error) {
			answer, err = r.SubmitBatch(ctx, request)
			return err
		})
		if err != nil && errors.Is(context.Cause(ctx), ErrUndecided) {
			return fmt.Errorf("%w (%v)", ErrUndecided, err) //nolint:errorlint // the caller's own deadline has not passed
		} else if err != nil {
			return err
		}
		if len(answer.Answers) != len(open) {
			return fmt.Errorf("%d envelopes have %d answers", len(open), len(answer.Answers))
		}
		var pruned []int
		for at, i := range open {
			a := answer.Answers[at]
			c.saw(a.Height)
			got, err := a.Chain()
			switch {
			case a.Pruned && len(pruned) < len(open)-1:
				pruned = append(pruned, i)
			case errors.As(err, &receipts[i].Reason):
			case len(got) == 1 && (got[0].ID == receipts[i].ID || !envelopes[i].Reference.IsZero() && got[0].Saved()):
				receipts[i] = got[0]
			default:
				return errors.Join(err, errors.New("the answer does not hold the move's receipt"))
			}
		}
		open = pruned
	}
	return nil
}
