package intake

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/replica/query"
	"github.com/kestrel-bridge/kestrel/internal/replica/room"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// item is one envelope of a call, and what has become of it so far.
type item struct {
	leader.Submission
	refusal chain.Reason // of the whole envelope, which then has no submission

	leader.Decision // Only its height is of use until it is decided.
	decided         bool
	final           bool // No further step can change its answer.
	answered        bool
	screened        uint64 // The ledger had this height before the first copy went to a leader.
	copies          int    // So many went.
	lack            error  // It is set if this replica has pruned or is missing the blocks that would decide it.
}

// Submit implements api.LedgerHandler.
func (in *Service) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	answers, err := in.submit(ctx, [][]byte{request.Envelope}, false, nil)
	if err != nil {
		return nil, err
	}
	return answers.Answers[0], nil
}

// SubmitBatch implements api.LedgerHandler.
func (in *Service) SubmitBatch(ctx context.Context, request *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	if err := query.CheckBatch("envelopes", len(request.Envelopes)); err != nil {
		return nil, err
	}
	answers, err := in.submit(ctx, request.Envelopes, true, nil) // Pages have a batch of their own, which is the envelope.
	return &api.SubmitBatchResponse{Answers: answers.GetAnswers()}, err
}

// SubmitEach implements api.LedgerHandler.
func (in *Service) SubmitEach(ctx context.Context, request *api.SubmitBatchRequest, stream *connect.ServerStream[api.SubmitEachResponse]) error {
	if err := query.CheckBatch("envelopes", len(request.Envelopes)); err != nil {
		return err
	}
	stream.ResponseHeader().Set("X-Accel-Buffering", "no") // nginx would otherwise hold answers back.
	last, err := in.submit(ctx, request.Envelopes, true, stream.Send)
	if err != nil {
		return err
	}
	return stream.Send(last)
}

// submit answers each envelope. If early is set, it is given the answers that are ready while other envelopes
// still wait, and the result has only the rest. It fails if another replica might do better for all of them.
func (in *Service) submit(ctx context.Context, envelopes [][]byte, usersOnly bool, early func(*api.SubmitEachResponse) error) (*api.SubmitEachResponse, error) {
	start := time.Now()
	if !in.Reads.GateOpen.Load() {
		return nil, in.Reads.Unavailable()
	}
	var all []*item
	err := daemon.Compute(ctx, func() (err error) {
		all, err = in.open(ctx, envelopes, usersOnly)
		return err
	})
	if err != nil {
		return nil, err
	}
	var someAreFinal func() error
	if early != nil {
		someAreFinal = func() error {
			if ready := in.takeAnswers(all, start); len(ready.Answers) > 0 {
				return early(ready)
			}
			return nil
		}
	}
	if err := in.decide(ctx, all, someAreFinal); err != nil {
		return nil, undecided(err, in.Ready())
	}
	if len(all) > 0 && !slices.ContainsFunc(all, func(f *item) bool { return f.lack == nil }) {
		return nil, undecided(all[max(0, slices.IndexFunc(all, (*item).unavailable))].lack, nil)
	}
	return in.takeAnswers(all, start), nil
}

// takeAnswers answers the items that are final, unless it has before.
func (in *Service) takeAnswers(all []*item, start time.Time) *api.SubmitEachResponse {
	ready, took := new(api.SubmitEachResponse), time.Since(start)
	for i, f := range all {
		if f.final && !f.answered {
			ready.Places, ready.Answers, f.answered = append(ready.Places, uint32(i)), append(ready.Answers, in.answer(f, took)), true
		}
	}
	return ready
}

func (in *Service) open(ctx context.Context, envelopes [][]byte, usersOnly bool) (all []*item, _ error) {
	for envelope, reason := range chain.OpenEach(envelopes, in.Chain) {
		f := &item{refusal: reason}
		if reason == chain.OK && usersOnly && envelope.Moves[0].Kind().Game() {
			f.refusal = chain.Malformed
		} else if reason == chain.OK {
			f.Submission = newSubmission(envelope, envelopes[len(all)])
		}
		f.final = f.refusal != chain.OK
		all = append(all, f)
		if err := daemon.Yield(ctx); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (in *Service) answer(f *item, took time.Duration) *api.SubmitResponse {
	switch {
	case f.refusal != chain.OK:
		in.Refused(f.refusal)
		return &api.SubmitResponse{Refusal: f.refusal.String()}
	case f.lack != nil:
		return &api.SubmitResponse{Pruned: true}
	}
	answer := &api.SubmitResponse{Height: f.Height, Receipts: make([]*api.Receipt, len(f.Receipts))}
	for i, receipt := range f.Receipts {
		if receipt.ID == (chain.MoveID{}) {
			receipt.ID = f.Entries[i].ID()
			if receipt.Saved() && f.Named() {
				receipt.Salt = f.Entries[i].Salt
			}
		}
		answer.Receipts[i] = api.NewReceipt(receipt)
		in.Refused(receipt.Reason)
		if receipt.Reason == chain.Busy || receipt.Reason == chain.Expired {
			answer.Limit = in.Limit()
		}
	}
	in.AnswerSeconds.Observe(took.Seconds())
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

func newSubmission(envelope chain.Envelope, encoded []byte) leader.Submission {
	s := leader.NewSubmission(envelope.Chain, envelope.Entries()...)
	s.Encoded = encoded
	return s
}

// decide makes every item final, and takes to the leader those that this replica cannot answer. They go through each step
// together on the call's goroutine, so a batch waits once for the ledger, and once for its block.
// If someAreFinal is set, it is called whenever some items may have become final while others wait.
func (in *Service) decide(ctx context.Context, call []*item, someAreFinal func() error) error {
	all := those(call, (*item).open)
	// Nothing limits these calls here. The public port bounds them, and the pool their moves.
	var moves int64
	for _, f := range all {
		moves += int64(len(f.Entries))
	}
	in.waiting.Add(moves)
	defer in.waiting.Add(-moves)

	// Moves that are sure to be refused stop here, and never reach the leader. But the
	// ledger that refused them may have been old, so they are screened again after a barrier.
	if err := in.screenEach(ctx, all); err != nil {
		return err
	}
	if refused := those(all, func(f *item) bool { return f.decided && !f.AllSaved() }); len(refused) > 0 {
		if err := in.Reads.Barrier(ctx); err != nil {
			return err
		}
		if err := in.screenEach(ctx, refused); err != nil {
			return err
		}
	}
	// The ledger remembers a reference only for a move's lifetime. The move has passed the screen at this
	// height, so it expires before the ledger forgets a later block. The index answers for the earlier ones.
	err := sideBySide(ctx, those(all, func(f *item) bool { return !f.decided && f.Named() }), func(ctx context.Context, f *item) (err error) {
		f.Decision, f.decided, err = in.admitNamed(ctx, f.Entries[0].Entry, f.screened)
		f.final = f.decided
		return err
	})
	if err != nil {
		return err
	}
	if err := in.checkRoom(all); err != nil {
		return err
	}
	flight := in.newFlight(those(all, (*item).open))
	if len(flight.items) < len(call) {
		wait.Wake(flight.news) // The others need not wait for a block.
	}
	for {
		if err := flight.await(ctx, someAreFinal != nil); err != nil {
			return err
		}
		if err := in.finish(ctx, all); err != nil || len(those(all, (*item).open)) == 0 {
			return err
		}
		if err := someAreFinal(); err != nil {
			return err
		}
	}
}

// finish makes final the items that are decided.
func (in *Service) finish(ctx context.Context, all []*item) error {
	decided := those(all, func(f *item) bool { return f.decided })
	if err := sideBySide(ctx, those(decided, (*item).doubtful), in.review); err != nil {
		return err
	}
	for _, f := range decided {
		f.final = true
	}
	return nil
}

// checkRoom decides as busy each item that the disks are too full for. If that is all of them it fails, so that the caller hears why.
func (in *Service) checkRoom(all []*item) error {
	if !in.Room.Refusing() {
		return nil
	}
	in.Applied.RLock()
	defer in.Applied.RUnlock()
	refused := those(all, func(f *item) bool {
		return f.open() && slices.ContainsFunc(f.Entries, func(e ledger.Prepared) bool { return in.Room.Check(in.Applied.Ledger, e.Entry) != nil })
	})
	if len(refused) > 0 && len(refused) == len(all) {
		return room.ErrShort
	}
	for _, f := range refused {
		f.Receipts, f.decided = slices.Repeat([]chain.Receipt{{Reason: chain.Busy}}, len(f.Entries)), true
	}
	return nil
}

func (f *item) open() bool { return !f.decided }

func (f *item) unavailable() bool { return errors.Is(f.lack, archive.ErrIncomplete) }

// those lists the items that need a step.
func those(all []*item, needs func(*item) bool) (some []*item) {
	for _, f := range all {
		if !f.final && needs(f) {
			some = append(some, f)
		}
	}
	return some
}

// sideBySide takes items through a step that reads the archive, and may wait for a block.
func sideBySide(ctx context.Context, some []*item, step func(context.Context, *item) error) error {
	work := func(ctx context.Context, i int) error {
		err := step(ctx, some[i])
		if _, ok := errors.AsType[archive.Pruned](err); ok || errors.Is(err, archive.ErrIncomplete) {
			some[i].lack, some[i].final = err, true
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
func (f *item) doubtful() bool {
	return !f.AllSaved() || f.copies > 1 && slices.ContainsFunc(f.Receipts, func(r chain.Receipt) bool { return r.Reason != chain.OK })
}

// review holds a doubtful decision against the archive.
func (in *Service) review(ctx context.Context, f *item) error {
	if err := in.Reads.Reach(ctx, f.Height); err != nil {
		return err
	}
	if f.copies > 1 {
		if err := in.reconcile(f); err != nil || f.AllSaved() {
			return err
		}
	}

	// Whatever the refusal, the payment may have been made by another move with its reference.
	if f.Named() {
		if earlier, found, err := in.recallReference(ctx, f.Entries[0].Entry, f.Height); found || err != nil {
			f.Decision = earlier
			return err
		}
		if f.Receipts[0].Reason == chain.ReferenceTaken {
			return archive.ErrIncomplete
		}
	}

	// An earlier copy may have been applied meanwhile, and the ledger forgets
	// a move once it has expired.
	for i, receipt := range f.Receipts {
		if receipt.Saved() {
			continue
		}
		height, err := in.recall(ctx, f.Submission, i, f.Height)
		if err != nil {
			return err
		}
		if height > 0 {
			f.Receipts[i] = chain.Receipt{Reason: chain.Duplicate, Height: height}
		}
	}
	return nil
}

// recall is the height of the committed block that holds one of a submission's moves, or 0 if none does.
// Like recallReference, it believes the index only of blocks that the ledger has reached.
func (in *Service) recall(ctx context.Context, s leader.Submission, move int, reached uint64) (uint64, error) {
	height, err := in.Applied.Archive.HeightOf(s.Entries[move].ID(), applied.Earliest(in.Constants, s.Entries[move].Expiry))
	if err != nil || height <= reached {
		return height, err
	}
	if err := in.Reads.Reach(ctx, height); err != nil {
		return 0, err
	}
	return in.recall(ctx, s, move, height)
}

// screenEach gives up its turn while a block is built or executed. A large one would otherwise stop the whole port.
func (in *Service) screenEach(ctx context.Context, some []*item) error {
	for few := range slices.Chunk(some, ledger.PrefetchMoves) {
		if in.Applied.TryRLock() {
			in.Applied.RUnlock()
		} else if err := daemon.Aside(ctx, func() error { in.Applied.Look(func(*ledger.Ledger) {}); return nil }); err != nil {
			return err
		}
		moves := make([]*ledger.Prepared, 0, ledger.PrefetchMoves)
		for _, f := range few {
			moves = f.AppendMoves(moves)
		}
		in.Applied.Look(func(l *ledger.Ledger) {
			l.Locate(moves)
			for _, f := range few {
				f.Decision, f.decided = screen(l, f.Submission)
				f.screened = f.Height
			}
		})
	}
	return nil
}

// screen is what this replica's own ledger makes of a submission. That decides
// it if each move is saved already or would be refused. Otherwise only the height is of use.
func screen(l *ledger.Ledger, s leader.Submission) (d leader.Decision, decided bool) {
	d.Height = l.Height()
	for i := range s.Entries {
		e := &s.Entries[i]
		receipt := chain.Receipt{Reason: chain.Duplicate, Height: l.AppliedAt(e.ID())}
		if receipt.Height == 0 {
			receipt.Reason = pool.Screen(l, e)
		}
		if receipt.Reason == chain.OK && !e.Move.Kind().Game() {
			_, receipt.Reason = l.EstimatePrepared(e) // the pool would refuse it too
		}
		if receipt.Reason == chain.OK {
			return d, false
		}
		d.Receipts = append(d.Receipts, receipt)
	}
	return d, true
}
