package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrUndecided means that no replica could answer some envelopes of a batch in time, for lack of old blocks.
// They may have been saved, so submit them again, and do not order others in their place.
var ErrUndecided = errors.New("no replica can yet say whether some moves of the batch are saved; send the same ones again")

// undecidedBlocks is how long the answers to a batch wait for those that another replica must give.
const undecidedBlocks = 5

// SubmitBatch is SubmitOne for up to api.MaxBatch envelopes in one call. It returns when all are decided. An envelope
// that is refused, even whole, has that as its receipt's Reason, and does not affect the others. After an error, submit them again.
// With ErrUndecided or ErrPruned, each receipt that has a Height or a Reason holds, and the others have no answer.
func (c *Client) SubmitBatch(ctx context.Context, envelopes []chain.Envelope) ([]chain.Receipt, error) {
	request := new(api.SubmitBatchRequest)
	receipts, open := make([]chain.Receipt, len(envelopes)), make([]int, len(envelopes))
	for i, e := range envelopes {
		if len(e.Moves) != 1 || e.Moves[0].Kind().Game() {
			return nil, errors.New("each envelope of a batch must hold exactly one user's move")
		}
		receipts[i].ID, open[i] = e.Entries()[0].ID(e.Chain), i
	}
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
			return receipts, fmt.Errorf("%w (%v)", ErrUndecided, err) //nolint:errorlint // the caller's own deadline has not passed
		} else if err != nil {
			return receipts, err
		}
		if len(answer.Answers) != len(open) {
			return receipts, fmt.Errorf("%d envelopes have %d answers", len(open), len(answer.Answers))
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
				return receipts, errors.Join(err, errors.New("the answer does not hold the move's receipt"))
			}
		}
		open = pruned
	}
	return receipts, nil
}
