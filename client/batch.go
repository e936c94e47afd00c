package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	b := &batch{client: c, envelopes: envelopes, answered: func(int, chain.Receipt) {}}
	err := b.submit(ctx, b.askAtOnce)
	return b.receipts, err
}

// SubmitEach is SubmitBatch, but calls answered with each envelope's place and receipt as soon as it is decided, so that
// none waits for a slower move. Those calls are made one at a time, and must not block. After an error, submit the other envelopes again.
func (c *Client) SubmitEach(ctx context.Context, envelopes []chain.Envelope, answered func(place int, r chain.Receipt)) error {
	b := &batch{client: c, envelopes: envelopes, answered: answered}
	return b.submit(ctx, b.askForEach)
}

// batchRoom is what a request has for envelopes, after up to four bytes for the field and the length of each.
const batchRoom = maxRequest - 4*api.MaxBatch

// batch is one call of SubmitBatch or SubmitEach. Its slices have an item for each envelope.
type batch struct {
	client    *Client
	envelopes []chain.Envelope
	answered  func(place int, r chain.Receipt)

	encoded  [][]byte // An item is nil once the envelope is answered.
	receipts []chain.Receipt
	wrong    error // A replica's answer has made no sense, so no other is asked.
}

// An asker sends the envelopes at some places to one replica, and takes its answers.
type asker func(ctx context.Context, r replica, places []int) error

func (b *batch) submit(ctx context.Context, ask asker) error {
	if len(b.envelopes) > api.MaxBatch {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a batch holds at most %d envelopes, and this has %d", api.MaxBatch, len(b.envelopes)))
	}
	if slices.ContainsFunc(b.envelopes, func(e chain.Envelope) bool { return len(e.Moves) != 1 || e.Moves[0].Kind().Game() }) {
		return errors.New("each envelope of a batch must hold exactly one user's move")
	}
	b.encoded, b.receipts = make([][]byte, len(b.envelopes)), make([]chain.Receipt, len(b.envelopes))
	var requests [][]int
	room := 0
	for i, e := range b.envelopes {
		b.encoded[i], b.receipts[i].ID = e.Encode(), e.Entries()[0].ID(e.Chain)
		size := len(b.encoded[i])
		if size > surelyFits {
			b.give(i, chain.Receipt{ID: b.receipts[i].ID, Reason: chain.Oversized})
			continue
		} else if size > room {
			requests, room = append(requests, nil), batchRoom
		}
		requests[len(requests)-1], room = append(requests[len(requests)-1], i), room-size
	}
	for _, places := range requests {
		if err := b.submitSome(ctx, ask, places); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) give(place int, r chain.Receipt) {
	b.encoded[place], b.receipts[place] = nil, r
	b.answered(place, r)
}

// open lists those of some places that have no answer yet.
func (b *batch) open(places []int) []int {
	return slices.DeleteFunc(slices.Clone(places), func(i int) bool { return b.encoded[i] == nil })
}

// submitSome has the envelopes at some places answered. They fit in one request.
func (b *batch) submitSome(ctx context.Context, ask asker, places []int) error {
	c := b.client
	// A replica fails the call if it lacks what every envelope needs, and the others are then asked.
	for round := 0; len(places) > 0; round++ {
		if round == 1 {
			var stop func()
			ctx, stop = context.WithTimeoutCause(ctx, max(undecidedBlocks*c.pace(), 5*time.Second), ErrUndecided)
			defer stop()
		}
		err := c.retry(ctx, c.pace()*9/4, func(ctx context.Context, r replica) error {
			if open := b.open(places); len(open) > 0 {
				return ask(ctx, r, open)
			}
			return nil
		})
		left := b.open(places)
		switch {
		case err != nil && errors.Is(context.Cause(ctx), ErrUndecided):
			return fmt.Errorf("%w (%v)", ErrUndecided, err) //nolint:errorlint // the caller's own deadline has not passed
		case err != nil || b.wrong != nil:
			return cmp.Or(err, b.wrong)
		case len(left) == len(places):
			return errNoReceipt
		}
		places = left
	}
	return nil
}

var errNoReceipt = errors.New("the answer does not hold the move's receipt")

func (b *batch) request(places []int) *api.SubmitBatchRequest {
	request := new(api.SubmitBatchRequest)
	for _, i := range places {
		request.Envelopes = append(request.Envelopes, b.encoded[i])
	}
	return request
}

func (b *batch) askAtOnce(ctx context.Context, r replica, places []int) error {
	answer, err := r.SubmitBatch(ctx, b.request(places))
	if err != nil {
		return err
	}
	if len(answer.Answers) != len(places) {
		b.wrong = fmt.Errorf("%d envelopes have %d answers", len(places), len(answer.Answers))
		return nil
	}
	for at, a := range answer.Answers {
		b.take(places[at], a)
	}
	return nil
}

func (b *batch) askForEach(ctx context.Context, r replica, places []int) error {
	err := b.stream(ctx, r, places)
	if errors.Is(err, ErrGateway) || connect.CodeOf(err) == connect.CodeUnimplemented { // An earlier release, or a gateway, has no such route.
		return b.askAtOnce(ctx, r, places)
	}
	return err
}

func (b *batch) stream(ctx context.Context, r replica, places []int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := r.SubmitEach(ctx, b.request(places))
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // before Close, which would wait for the stream's end
	for b.wrong == nil && stream.Receive() {
		m := stream.Msg()
		if len(m.Places) != len(m.Answers) || slices.ContainsFunc(m.Places, func(at uint32) bool { return uint64(at) >= uint64(len(places)) }) {
			b.wrong = errors.New("the replica answers an envelope that it was not sent")
			break
		}
		for i, at := range m.Places {
			b.take(places[at], m.Answers[i])
		}
	}
	return stream.Err()
}

// take notes a replica's answer to the envelope at a place.
func (b *batch) take(place int, a *api.SubmitResponse) {
	b.client.saw(a.GetHeight())
	refusal := chain.Receipt{ID: b.receipts[place].ID}
	switch got, err := a.Chain(); {
	case a.GetPruned() || b.encoded[place] == nil:
	case errors.As(err, &refusal.Reason):
		b.give(place, refusal)
	case len(got) == 1 && (got[0].ID == refusal.ID || !b.envelopes[place].Reference.IsZero() && got[0].Saved()):
		b.give(place, got[0])
	default:
		b.wrong = errors.Join(err, errNoReceipt)
	}
}
