package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
)

// decision answers each move of an envelope. It is true as of a committed block.
type decision struct {
	height   uint64
	receipts []chain.Receipt // without their ids, unless one is of another move than was sent
}

func (d decision) allSaved() bool {
	return !slices.ContainsFunc(d.receipts, func(r chain.Receipt) bool { return !r.Saved() })
}

// submission is an envelope whose signature is good.
type submission struct {
	encoded []byte
	entries []chain.Entry
	ids     []chain.MoveID
}

// named reports whether the submission is a user move with a reference.
func (s submission) named() bool { return !s.entries[0].Reference.IsZero() }

// Submit implements api.LedgerHandler.
func (r *Replica) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	start := time.Now()
	if !r.gateOpen.Load() {
		return nil, r.unavailable()
	}
	s, reason := r.open(request.Envelope)
	if reason != chain.OK {
		r.metrics.refused(reason)
		return &api.SubmitResponse{Refusal: reason.String()}, nil
	}
	d, err := r.decide(ctx, s)
	if err != nil {
		return nil, undecided(err, r.ready())
	}
	answer := &api.SubmitResponse{Height: d.height, Receipts: make([]*api.Receipt, len(d.receipts))}
	for i, receipt := range d.receipts {
		if receipt.ID == (chain.MoveID{}) {
			receipt.ID = s.ids[i]
			if receipt.Saved() && s.named() {
				receipt.Salt = s.entries[i].Salt
			}
		}
		answer.Receipts[i] = api.NewReceipt(receipt)
		r.metrics.refused(receipt.Reason)
	}
	r.metrics.answerSeconds.Observe(time.Since(start).Seconds())
	return answer, nil
}

// undecided tells a caller why its submission has no answer, and that another replica may
// give one. It blames the replica's health only if something is wrong with that.
func undecided(cause, unready error) error {
	if pruned, ok := errors.AsType[archive.Pruned](cause); ok {
		return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("this replica cannot tell whether the move was saved before: %w", pruned))
	}
	if unready != nil && !errors.Is(cause, archive.ErrIncomplete) {
		cause = unready
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the move may or may not be saved, so send the same one again: %w", cause))
}

func (r *Replica) open(encoded []byte) (submission, chain.Reason) {
	envelope, reason := chain.Open(encoded, r.chain)
	s := submission{encoded: encoded, entries: envelope.Entries()}
	for _, e := range s.entries {
		s.ids = append(s.ids, e.ID(r.chain))
	}
	return s, reason
}

// decide takes a submission to the leader, unless this replica can answer it.
func (r *Replica) decide(ctx context.Context, s submission) (decision, error) {
	// Nothing limits these calls here. The public port bounds them, and the pool their moves.
	r.waiting.Add(int64(len(s.entries)))
	defer r.waiting.Add(-int64(len(s.entries)))

	// Moves that are sure to be refused stop here, and never reach the leader. But the
	// ledger that refused them may have been old, so they are screened again after a barrier.
	d, decided := r.screen(s)
	if decided && !d.allSaved() {
		if err := r.barrier(ctx); err != nil {
			return decision{}, err
		}
		d, decided = r.screen(s)
	}
	// The ledger remembers a reference only for a move's lifetime. The move has passed the screen at this
	// height, so it expires before the ledger forgets a later block. The index answers for the earlier ones.
	if !decided && s.named() {
		if answer, answered, err := r.admitNamed(ctx, s.entries[0], d.height); answered || err != nil {
			return answer, err
		}
	}
	var err error
	if !decided {
		d, err = r.sendToLeader(ctx, s, d.height)
	}
	if err != nil || d.allSaved() {
		return d, err
	}

	// Whatever the refusal, the payment may have been made by another move with its reference.
	if s.named() {
		if earlier, found, err := r.recallReference(ctx, s.entries[0], d.height); found || err != nil {
			return earlier, err
		}
		if d.receipts[0].Reason == chain.ReferenceTaken {
			return decision{}, archive.ErrIncomplete
		}
	}

	// An earlier copy may have been applied meanwhile, and the ledger forgets
	// a move once it has expired.
	if err := r.reach(ctx, d.height); err != nil {
		return decision{}, err
	}
	for i, receipt := range d.receipts {
		if receipt.Saved() {
			continue
		}
		height, err := r.recall(s, i)
		if err != nil {
			return decision{}, err
		}
		if height > 0 {
			d.receipts[i] = chain.Receipt{Reason: chain.Duplicate, Height: height}
		}
	}
	return d, nil
}

// recall is the height of the committed block that holds one of a submission's moves, or 0 if none does.
func (r *Replica) recall(s submission, move int) (uint64, error) {
	return r.applied.Archive.HeightOf(s.ids[move], r.earliest(s.entries[move].Expiry))
}

// screen is what this replica's own ledger makes of a submission. That decides
// it if each move is saved already or would be refused. Otherwise only the height is of use.
func (r *Replica) screen(s submission) (d decision, decided bool) {
	r.applied.RLock()
	defer r.applied.RUnlock()
	l := r.applied.Ledger
	d.height = l.Height()
	for i, e := range s.entries {
		receipt := chain.Receipt{Reason: chain.Duplicate, Height: l.AppliedAt(s.ids[i])}
		if receipt.Height == 0 {
			receipt.Reason = pool.Screen(l, e)
		}
		if receipt.Reason == chain.OK && !e.Move.Kind().Game() {
			_, receipt.Reason = l.Estimate(e) // the pool would refuse it too
		}
		if receipt.Reason == chain.OK {
			return d, false
		}
		d.receipts = append(d.receipts, receipt)
	}
	return d, true
}
