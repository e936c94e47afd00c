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
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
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

// filing is one envelope of a call, and what has become of it so far.
type filing struct {
	submission
	refusal chain.Reason // of the whole envelope, which then has no submission

	decision // Only its height is of use until it is decided.
	decided  bool
	final    bool   // No further step can change its answer.
	screened uint64 // The ledger had this height before the first copy went to a leader.
	copies   int    // So many went.
	pruned   error  // It is set if this replica has pruned the blocks that would decide it.
}

// Submit implements api.LedgerHandler.
func (r *Replica) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	answers, err := r.submit(ctx, [][]byte{request.Envelope}, false)
	if err != nil {
		return nil, err
	}
	return answers[0], nil
}

// SubmitBatch implements api.LedgerHandler.
func (r *Replica) SubmitBatch(ctx context.Context, request *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	if err := checkBatch("envelopes", len(request.Envelopes)); err != nil {
		return nil, err
	}
	answers, err := r.submit(ctx, request.Envelopes, true) // Pages have a batch of their own, which is the envelope.
	return &api.SubmitBatchResponse{Answers: answers}, err
}

// submit answers each envelope. It fails if another replica might do better for all of them.
func (r *Replica) submit(ctx context.Context, envelopes [][]byte, usersOnly bool) ([]*api.SubmitResponse, error) {
	start := time.Now()
	if !r.reads.GateOpen.Load() {
		return nil, r.unavailable()
	}
	var all []*filing
	err := daemon.Compute(ctx, func() (err error) {
		all, err = r.open(ctx, envelopes, usersOnly)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := r.decide(ctx, those(all, func(f *filing) bool { return f.refusal == chain.OK })); err != nil {
		return nil, undecided(err, r.ready())
	}
	if len(all) > 0 && !slices.ContainsFunc(all, func(f *filing) bool { return f.pruned == nil }) {
		return nil, undecided(all[0].pruned, nil)
	}
	answers, took := make([]*api.SubmitResponse, len(all)), time.Since(start)
	for i, f := range all {
		answers[i] = r.answer(f, took)
	}
	return answers, nil
}

func (r *Replica) open(ctx context.Context, envelopes [][]byte, usersOnly bool) (all []*filing, _ error) {
	for envelope, reason := range chain.OpenEach(envelopes, r.chain) {
		f := &filing{refusal: reason}
		if reason == chain.OK && usersOnly && envelope.Moves[0].Kind().Game() {
			f.refusal = chain.Malformed
		} else if reason == chain.OK {
			f.submission = newSubmission(envelope, envelopes[len(all)])
		}
		all = append(all, f)
		if err := daemon.Yield(ctx); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (r *Replica) answer(f *filing, took time.Duration) *api.SubmitResponse {
	switch {
	case f.refusal != chain.OK:
		r.metrics.refused(f.refusal)
		return &api.SubmitResponse{Refusal: f.refusal.String()}
	case f.pruned != nil:
		return &api.SubmitResponse{Pruned: true}
	}
	answer := &api.SubmitResponse{Height: f.height, Receipts: make([]*api.Receipt, len(f.receipts))}
	for i, receipt := range f.receipts {
		if receipt.ID == (chain.MoveID{}) {
			receipt.ID = f.ids[i]
			if receipt.Saved() && f.named() {
				receipt.Salt = f.entries[i].Salt
			}
		}
		answer.Receipts[i] = api.NewReceipt(receipt)
		r.metrics.refused(receipt.Reason)
	}
	r.metrics.answerSeconds.Observe(took.Seconds())
	return answer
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

func newSubmission(envelope chain.Envelope, encoded []byte) submission {
	s := submission{encoded: encoded, entries: envelope.Entries()}
	for _, e := range s.entries {
		s.ids = append(s.ids, e.ID(envelope.Chain))
	}
	return s
}

// decide takes to the leader those filings that this replica cannot answer. They go through each step
// together on the call's goroutine, so a batch waits once for the ledger, and once for its block.
func (r *Replica) decide(ctx context.Context, all []*filing) error {
	// Nothing limits these calls here. The public port bounds them, and the pool their moves.
	var moves int64
	for _, f := range all {
		moves += int64(len(f.entries))
	}
	r.waiting.Add(moves)
	defer r.waiting.Add(-moves)

	// Moves that are sure to be refused stop here, and never reach the leader. But the
	// ledger that refused them may have been old, so they are screened again after a barrier.
	if err := r.screenEach(ctx, all); err != nil {
		return err
	}
	if refused := those(all, func(f *filing) bool { return f.decided && !f.allSaved() }); len(refused) > 0 {
		if err := r.barrier(ctx); err != nil {
			return err
		}
		if err := r.screenEach(ctx, refused); err != nil {
			return err
		}
	}
	// The ledger remembers a reference only for a move's lifetime. The move has passed the screen at this
	// height, so it expires before the ledger forgets a later block. The index answers for the earlier ones.
	err := sideBySide(ctx, those(all, func(f *filing) bool { return !f.decided && f.named() }), func(ctx context.Context, f *filing) (err error) {
		f.decision, f.decided, err = r.admitNamed(ctx, f.entries[0], f.screened)
		f.final = f.decided
		return err
	})
	if err != nil {
		return err
	}
	if err := r.sendToLeader(ctx, those(all, func(f *filing) bool { return !f.decided })); err != nil {
		return err
	}
	return sideBySide(ctx, those(all, (*filing).doubtful), r.review)
}

// those lists the filings that need a step.
func those(all []*filing, needs func(*filing) bool) (some []*filing) {
	for _, f := range all {
		if !f.final && needs(f) {
			some = append(some, f)
		}
	}
	return some
}

// sideBySide takes filings through a step that reads the archive, and may wait for a block.
func sideBySide(ctx context.Context, some []*filing, step func(context.Context, *filing) error) error {
	work := func(ctx context.Context, i int) error {
		err := step(ctx, some[i])
		if _, ok := errors.AsType[archive.Pruned](err); ok {
			some[i].pruned, some[i].final = err, true
			return nil
		}
		return err
	}
	switch len(some) {
	case 0:
		return nil
	case 1:
		return work(ctx, 0)
	}
	return daemon.Together(ctx, len(some), work)
}

// doubtful reports whether the archive may correct a decision.
func (f *filing) doubtful() bool {
	return !f.allSaved() || f.copies > 1 && slices.ContainsFunc(f.receipts, func(r chain.Receipt) bool { return r.Reason != chain.OK })
}

// review holds a doubtful decision against the archive.
func (r *Replica) review(ctx context.Context, f *filing) error {
	if err := r.reach(ctx, f.height); err != nil {
		return err
	}
	if f.copies > 1 {
		if err := r.reconcile(f); err != nil || f.allSaved() {
			return err
		}
	}

	// Whatever the refusal, the payment may have been made by another move with its reference.
	if f.named() {
		if earlier, found, err := r.recallReference(ctx, f.entries[0], f.height); found || err != nil {
			f.decision = earlier
			return err
		}
		if f.receipts[0].Reason == chain.ReferenceTaken {
			return archive.ErrIncomplete
		}
	}

	// An earlier copy may have been applied meanwhile, and the ledger forgets
	// a move once it has expired.
	for i, receipt := range f.receipts {
		if receipt.Saved() {
			continue
		}
		height, err := r.recall(f.submission, i)
		if err != nil {
			return err
		}
		if height > 0 {
			f.receipts[i] = chain.Receipt{Reason: chain.Duplicate, Height: height}
		}
	}
	return nil
}

// recall is the height of the committed block that holds one of a submission's moves, or 0 if none does.
func (r *Replica) recall(s submission, move int) (uint64, error) {
	return r.applied.Archive.HeightOf(s.ids[move], r.earliest(s.entries[move].Expiry))
}

// screenEach gives up its turn while a block is built or executed. A large one would otherwise stop the whole port.
func (r *Replica) screenEach(ctx context.Context, some []*filing) error {
	for _, f := range some {
		if r.applied.TryRLock() {
			r.applied.RUnlock()
		} else if err := daemon.Aside(ctx, func() error { r.applied.Look(func(*ledger.Ledger) {}); return nil }); err != nil {
			return err
		}
		f.decision, f.decided = r.screen(f.submission)
		f.screened = f.height
	}
	return nil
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
