package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// verdict answers each move of an envelope. It is true as of a committed block.
type verdict struct {
	height   uint64
	receipts []chain.Receipt // without their ids
}

// submission is an envelope whose signature is good.
type submission struct {
	encoded []byte
	entries []chain.Entry
}

// route takes submissions to the pool of one leader in one term.
type route interface {
	// submit fails with errRouteClosed if the moves must be sent again.
	submit(ctx context.Context, s submission) (verdict, error)
}

var errRouteClosed = errors.New("the leader has changed")

// Submit implements api.LedgerHandler.
func (r *Replica) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	start := time.Now()
	if view, _ := r.node.View(); !view.Open {
		return nil, r.unavailable()
	}
	envelope, reason := chain.Open(request.Envelope, r.chain)
	if reason != chain.OK {
		r.metrics.refused(reason)
		return &api.SubmitResponse{Refusal: reason.String()}, nil
	}
	s := submission{request.Envelope, envelope.Entries()}
	v, err := r.decide(ctx, s)
	if err != nil {
		return nil, r.unavailable()
	}
	answer := &api.SubmitResponse{Height: v.height, Receipts: make([]*api.Receipt, len(v.receipts))}
	for i, receipt := range v.receipts {
		receipt.ID = s.entries[i].ID(r.chain)
		answer.Receipts[i] = api.NewReceipt(receipt)
		r.metrics.refused(receipt.Reason)
	}
	r.metrics.answerSeconds.Observe(time.Since(start).Seconds())
	return answer, nil
}

// decide takes a submission to the leader, unless this replica can answer it.
func (r *Replica) decide(ctx context.Context, s submission) (verdict, error) {
	if v, ok, err := r.recall(s); ok || err != nil {
		return v, err
	}
	who, v, refused := r.screen(s)
	ctx, leave, ok := r.lobby.enter(ctx, who, len(s.encoded), len(s.entries))
	if !ok {
		return verdict{v.height, slices.Repeat([]chain.Receipt{{Reason: chain.Busy}}, len(s.entries))}, nil
	}
	defer leave()

	// Garbage stops here, and never reaches the leader. But the state that
	// refused it may have been old, so it is screened again behind a barrier.
	var err error
	if refused {
		if err := r.barrier(ctx); err != nil {
			return verdict{}, err
		}
		_, v, refused = r.screen(s)
	}
	if !refused {
		if v, err = r.relay(ctx, s); err != nil {
			return verdict{}, err
		}
	}
	if v.receipts[0].Saved() || s.entries[0].Move.Kind().Game() {
		return v, nil
	}

	// An earlier copy may have been applied meanwhile, and the ledger forgets
	// a move once it has expired.
	if err := r.state.reach(ctx, v.height); err != nil {
		return verdict{}, err
	}
	if recalled, ok, err := r.recall(s); ok || err != nil {
		return recalled, err
	}
	return v, nil
}

// recall answers a user move that a committed block already holds.
func (r *Replica) recall(s submission) (verdict, bool, error) {
	if s.entries[0].Move.Kind().Game() {
		return verdict{}, false, nil
	}
	height, err := r.state.archive.HeightOf(s.entries[0].ID(r.chain))
	return verdict{height, []chain.Receipt{{Reason: chain.Duplicate, Height: height}}}, height > 0, err
}

// screen says who the sender is, and whether the state refuses every move.
func (r *Replica) screen(s submission) (who visitor, v verdict, refused bool) {
	r.state.mu.RLock()
	defer r.state.mu.RUnlock()
	l, first := r.state.ledger, s.entries[0]
	who.sender = first.Sender
	switch _, known := l.Account(first.Sender); {
	case !known:
		who.class = classStranger
	case !first.Move.Kind().Game():
		who.class = classUser
	case l.Seated(first.Sender):
		who.class = classSeat
	default:
		who.class = classPublic
	}
	v.height = l.Height()
	for _, e := range s.entries {
		reason := l.Screen(e)
		if reason == chain.OK {
			return who, v, false
		}
		v.receipts = append(v.receipts, chain.Receipt{Reason: reason})
	}
	return who, v, true
}

// relay sends a submission to each leader in turn until one decides it.
func (r *Replica) relay(ctx context.Context, s submission) (verdict, error) {
	for {
		route, replaced := r.route.get()
		if route != nil {
			if v, err := route.submit(ctx, s); !errors.Is(err, errRouteClosed) {
				return v, err
			}
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return verdict{}, ctx.Err()
		}
	}
}
