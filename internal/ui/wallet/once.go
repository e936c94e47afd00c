package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/client/once"
)

// This file gathers the facts from which package once decides whether a command sends an order, reports a payment, or stops.
// It then acts on the decision. proofs/pay.pml is the model of both.
//
//  1. A command asks the ledger for its reference, and sends an order only if no payment has that.
//  2. With --reference, whoever finds the payment reports it.
//  3. Without, each command signs with a salt of its own, and only the one that has the payment's exits 0. Any other exits 3.
//  4. The order is in a file from before it is signed. A rerun takes over the file of a command that is dead, and so its reference.
//  5. Without --reference, the file is deleted once its payment is reported. With it, the file stays.
//  6. If the ledger has no payment, and a file is older than the ledger's memory (client.Memory), the command exits 3.
//  7. An order signs the newest block, and how far it lies from the tries in the files. The ledger checks both, since answers may be forged or undone.

// RepeatError stops a command whose payment has been made, or may have been. It has made none of its own.
type RepeatError struct {
	Earlier string `json:"earlier"` // The id of that payment. It is empty for a row of a payout that the ledger has forgotten.

	what, advice string
}

func (e *RepeatError) Error() string { return e.what + "\n" + e.advice }

// ExitCode tells a script that running the command again will not help.
func (*RepeatError) ExitCode() int { return 3 }

func errRepeat(earlier *api.Move) *RepeatError {
	return &RepeatError{
		Earlier: earlier.Id,
		what:    fmt.Sprintf("An equal move is saved already: %s,\nwith id %s, at %s.", describe(earlier), earlier.Id, moment(earlier.Saved)),
		advice:  "If this command is a retry, nothing is left to do. To make another, name it with --reference TEXT, or pass --after " + earlier.Id,
	}
}

func (w *Wallet) errForgotten(o client.Order) *RepeatError {
	if o.Cursor == "" {
		return w.errUnknown(o.ID().String(), "that may be older than the ledger's memory (its file does not say which history it is of)")
	}
	return w.errUnknown(o.ID().String(), "that is older than the ledger's memory")
}

func (w *Wallet) errUnknown(id, why string) *RepeatError {
	advice := "name it with --reference TEXT, or pass --anew"
	if w.named() {
		advice = "give it another reference"
	}
	return &RepeatError{id, fmt.Sprintf("An earlier run ordered this move, as %s. It may have been made, but %s.", id, why), "To make another, " + advice}
}

func (w *Wallet) errReferenceTaken(id string) error {
	return fmt.Errorf("the reference %q is already that of another move, %s; choose a new one", w.Reference, id)
}

// find returns the saved payment that the command is to report. If there is none, it leaves the order to send in the job.
func (w *Wallet) find(ctx context.Context, j *job) (*api.Move, error) {
	switch {
	case w.named():
		return w.findNamed(ctx, j)
	case w.PrintOnly && w.After == (chain.MoveID{}):
		j.start(chain.ReferenceHash{}) // Whoever sends the printed request holds the order, and the ledger applies its id once.
		return nil, nil                //nolint:nilnil // Nothing is saved.
	}
	return w.findUnnamed(ctx, j)
}

// namedPayment is what the wallet's reference means. If the ledger has nothing under that name, the files may
// lead to a move that an earlier release made, or show that one may have been forgotten.
func (w *Wallet) namedPayment(ctx context.Context, j *job) (*client.Payment, error) {
	files, err := w.readOrders(j)
	if err != nil {
		return nil, err
	}
	p, err := ask(ctx, w, func(ctx context.Context) (*client.Payment, error) {
		return w.Ledger.FindPayment(ctx, w.Key(), w.Reference)
	})
	if err != nil {
		return nil, fmt.Errorf("asking whether the move has been made: %w", err)
	}
	for ; p.Move == nil && len(files) > 0; files = files[1:] {
		k := files[0]
		saved, err := w.payments(ctx, j, k.Reference)
		if len(saved) > 0 {
			p.Move, j.order = saved[len(saved)-1], k.Order
		} else if err == nil {
			err = w.date(ctx, j, k)
		}
		if k.forgotten {
			return nil, w.errForgotten(k.Order)
		} else if err != nil {
			return nil, err
		}
		if p.Move == nil {
			j.triedSince(k.since)
		}
	}
	older, err := w.importOlder(ctx, j, p.Move.GetExpiry())
	if len(older) > 0 {
		p.Move = older[len(older)-1]
	}
	return p, err
}

// facts are those that follow from the command's flags.
func (w *Wallet) facts() once.Facts {
	return once.Facts{Named: w.named(), OldAmount: w.keptAmount, Anew: w.Anew, CanAsk: w.Confirm != nil}
}

// decide answers what the decision asks about the saved moves and the job's file. It also says why the last move that was asked about has failed.
func (w *Wallet) decide(ctx context.Context, j *job, f once.Facts, saved []*api.Move) (d once.Decision, why string, err error) {
	for err == nil {
		switch d = once.Decide(f); d.Action {
		case once.AskFate:
			f.Saved[d.Saved].Fate = once.Stands
			if why, err = w.failure(ctx, j, saved[d.Saved]); why != "" {
				f.Saved[d.Saved].Fate = once.Failed
			}
		case once.CheckOrder:
			f.Kept, err = w.checkFile(ctx, j)
		default:
			return d, why, nil
		}
	}
	return d, why, err
}

func (w *Wallet) findNamed(ctx context.Context, j *job) (*api.Move, error) {
	p, err := w.namedPayment(ctx, j)
	if err != nil || j.unsettled != nil {
		return nil, cmp.Or(err, w.resumeOlder(j))
	}
	f, last, files := w.facts(), p.Move, j.tries
	var forgotten *RepeatError
	if last != nil {
		move := w.asSaved(j, last)
		if f.Saved = []once.Saved{{Differs: last.Intent != intentOf(move)}}; !f.Saved[0].Differs {
			err = w.keepFound(j, last, move)
		}
	} else if err = w.heedPayouts(ctx, j); errors.As(err, &forgotten) {
		f.Forgotten, err = true, nil
	}
	if err == nil && last == nil {
		err = w.checkSymbols(ctx, j)
	}
	if err != nil {
		return nil, err
	}
	next, hasNext := p.Next()
	oddName := client.CheckName(w.Reference)
	f.Tried, f.OddName, f.LastTry = j.since != nil || len(files) > 0, oddName != nil, !hasNext
	at := slices.IndexFunc(files, func(k *kept) bool { return j.isFor(k) && w.isNext(j, k, p) })
	if at >= 0 {
		f.Kept = once.Due
	}
	d, why, err := w.decide(ctx, j, f, []*api.Move{last})
	switch {
	case err != nil:
		return nil, err
	case d.Action == once.Report:
		return last, nil
	case d.Why == once.Taken:
		return nil, w.errReferenceTaken(last.Id)
	case d.Why == once.Odd:
		return nil, fmt.Errorf("the reference %w", oddName)
	case d.Why == once.MaybePaid:
		return nil, forgotten
	case d.Action == once.Stop:
		return nil, errNotReplaced(d, why)
	}
	if last != nil {
		j.triedSince(last.Saved.GetHeight()) // The ledger must have one of the two at all times.
	}
	j.file.release()
	j.file = nil
	if d.Order == once.Next {
		w.startNew(j, d, next, why)
		return nil, nil //nolint:nilnil // Nothing is saved.
	}
	j.file, j.order = files[at], files[at].Order
	if err = w.date(ctx, j, files...); err == nil {
		w.resume(j)
	}
	return nil, err
}

// isNext reports whether a file's order would be a named payment's next move. Earlier releases gave that
// the hash of the name as it was typed, or one that follows from the move that it replaces. Such an order may still be on its way.
func (w *Wallet) isNext(j *job, k *kept, p *client.Payment) bool {
	next, _ := p.Next()
	switch {
	case k.Reference == next:
		return true
	case p.Move == nil:
		return slices.Contains(w.hashesOf(w.Reference), k.Reference)
	}
	return k.Reference == w.referenceAfter(j, p.Move.Id)
}

// asSaved is the job's move. If its amount was left to the command, it has that of a saved one.
func (w *Wallet) asSaved(j *job, saved *api.Move) chain.Move {
	if j.move.Kind() == chain.KindWithdraw && w.wholeBalance {
		return chain.WithSum(j.move, w.Asset.Of(saved.Value().Units).Sum()) // It keeps its own asset, so one in another still differs.
	} else if j.wholeStake() {
		return chain.Unstake{Amount: saved.Amount}
	} else if j.typed == (chain.Stake{}) {
		return chain.Stake{Amount: saved.Amount}
	}
	return j.move
}

func (w *Wallet) findUnnamed(ctx context.Context, j *job) (*api.Move, error) {
	files, err := w.readOrders(j)
	if lost, ok := errors.AsType[*RepeatError](err); ok {
		err = w.despiteLost(j, lost)
	}
	if err != nil {
		return nil, err
	}
	if j.file == nil && !w.PrintOnly {
		if j.file, err = takeOver(files); err != nil {
			return nil, err
		}
	}
	saved, err := w.unnamedPayments(ctx, j)
	if err != nil || j.unsettled != nil {
		return nil, cmp.Or(err, w.resumeOlder(j))
	} else if len(saved) > 0 {
		return w.afterEqualPayments(ctx, j, saved)
	}
	files = append([]*kept{j.file}, files...)
	if err := w.date(ctx, j, files...); err != nil {
		return nil, err
	}
	f := w.unnamedFacts(j)
	old := slices.IndexFunc(files, func(k *kept) bool { return k != nil && k.forgotten }) // Another command may own it, now or later.
	if f.Forgotten = old >= 0; old == 0 {
		f.Kept = once.TooOld
	}
	d, _, err := w.decide(ctx, j, f, nil)
	switch {
	case err != nil:
		return nil, err
	case d.Action == once.DropOrder:
		return w.findWithoutFile(ctx, j)
	case d.Order == once.Renewed:
		j.start(j.file.Reference)
	}
	if d.Why == once.MaybePaid {
		return nil, w.repeat(j, d, w.errForgotten(files[old].Order))
	}
	w.resume(j)
	return nil, nil //nolint:nilnil // Nothing is saved.
}

func (w *Wallet) unnamedFacts(j *job) once.Facts {
	f := w.facts()
	if j.file != nil {
		f.Kept = once.Unchecked
	}
	return f
}

func (w *Wallet) findWithoutFile(ctx context.Context, j *job) (*api.Move, error) {
	if err := j.finishFile(); err != nil {
		return nil, err
	}
	return w.findUnnamed(ctx, j)
}

// checkFile asks whether the job's unsaved order was to replace a failure that the ledger no longer has.
func (w *Wallet) checkFile(ctx context.Context, j *job) (once.Kept, error) {
	reference, replaces := j.file.replaces()
	if !replaces {
		return once.Due, nil
	}
	failed, err := w.lookUp(ctx, client.Order{Reference: reference})
	if failed == nil || w.referenceAfter(j, failed.Id) != j.file.Reference {
		return once.Orphaned, err
	}
	why, err := w.failure(ctx, j, failed)
	if why == "" {
		return once.Orphaned, err
	}
	return once.Due, err
}

// unnamedPayments chooses the job's order, and lists the payments from that on.
func (w *Wallet) unnamedPayments(ctx context.Context, j *job) ([]*api.Move, error) {
	if j.file != nil {
		j.order = j.file.Order
		j.order.Salt = j.file.ownSalt
		return w.payments(ctx, j, j.order.Reference)
	}
	if older, err := w.importOlder(ctx, j, 0); err != nil || len(older) > 0 {
		return older, err
	}
	j.start(w.firstReference(j))
	return w.payments(ctx, j, j.order.Reference)
}

// afterEqualPayments is for a command with no --reference, when the ledger has payments that are equal to its own.
func (w *Wallet) afterEqualPayments(ctx context.Context, j *job, saved []*api.Move) (_ *api.Move, err error) {
	f := w.unnamedFacts(j)
	if f.Goal, err = w.goal(ctx, j); err != nil {
		return nil, err
	}
	for _, m := range saved {
		f.Saved = append(f.Saved, once.Saved{Maker: j.file.maker(m)})
	}
	d, why, err := w.decide(ctx, j, f, saved)
	m, next := saved[d.Saved], w.referenceAfter(j, saved[len(saved)-1].Id)
	if d.Order == once.Random {
		next = w.randomReference()
	}
	switch {
	case err != nil:
		return nil, err
	case d.Action == once.Report:
		if d.Why == once.Inherited {
			j.inherited = errRepeat(m)
		}
		return m, nil
	case d.Action == once.DropOrder:
		return w.findWithoutFile(ctx, j)
	case d.Why == once.Repeat:
		j.start(next)
		return nil, w.repeat(j, d, errRepeat(m))
	case d.Action == once.Stop:
		return nil, errNotReplaced(d, why)
	case d.Why == once.Replaces:
		j.failed = m.Reference
	}
	w.startNew(j, d, next, why)
	return nil, nil //nolint:nilnil // No payment stands.
}

// goal is for two moves that ask for a state: that the seat be empty, and that it have a certain playing key.
func (w *Wallet) goal(ctx context.Context, j *job) (once.Goal, error) {
	rekey, isRekey := j.asked.(chain.Rekey)
	if !isRekey && !j.wholeStake() {
		return once.NoGoal, nil
	}
	seat, err := w.seat(ctx)
	if !isRekey {
		j.takeAll(seat)
	}
	switch {
	case isRekey && seat.GetPlayingKey() == rekey.Key.String():
		return once.KeySet, err
	case !isRekey && (seat.GetStake() == 0 || seat.Resigned && seat.Locked > 0):
		return once.SeatEmpty, err
	}
	return once.Unmet, err
}

// despiteLost is for a command with no --reference that has learnt of an order whose end nobody can tell.
func (w *Wallet) despiteLost(j *job, stop *RepeatError) error {
	f := w.facts()
	f.Forgotten = true
	return w.repeat(j, once.Decide(f), stop)
}

// repeat acts on a decision about a payment beside an equal one.
func (w *Wallet) repeat(j *job, d once.Decision, stop *RepeatError) error {
	switch d.Action {
	case once.Send:
		w.note("An equal move was ordered before. This one makes another.")
	case once.Confirm:
		j.repeats = stop
	default:
		return stop
	}
	j.tries = nil
	return nil
}

// retrying has an order sign how far it lies from the other tries of its payment.
func (j *job) retrying(o client.Order) client.Order {
	for _, k := range j.tries {
		switch {
		case k.Reference != o.Reference:
		case k.undone:
			o = o.RetryingSince(k.since, j.status.Constants)
		default:
			o = o.Spanning(k.Order)
		}
	}
	if j.since != nil && !o.Reference.IsZero() {
		o = o.RetryingSince(*j.since, j.status.Constants)
	}
	return o
}

// triedSince notes that a named payment may have been saved from a height on.
func (j *job) triedSince(height uint64) {
	if j.since == nil || height < *j.since {
		j.since = &height
	}
}

// errNotReplaced explains a decision to stop at a payment that has failed.
func errNotReplaced(d once.Decision, why string) error {
	switch d.Why {
	case once.NoTries:
		return fmt.Errorf("%s\nIts reference has had %d tries, which is the most. To try again, give it another", why, client.MaxTries)
	case once.Outdated:
		return fmt.Errorf("%s\nThat has only just become known. Run the command again, to withdraw what the account holds now", why)
	default:
		return fmt.Errorf("%s\nTo make a new payment in its place, run the command again with --anew", why)
	}
}

// startNew has the job make a new order. If the owner must confirm it, the question that comes before every signature serves.
func (w *Wallet) startNew(j *job, d once.Decision, reference chain.ReferenceHash, why string) {
	if d.Why == once.Replaces {
		w.note("This is a new payment. An earlier run asked for the same, but its %s", why)
	}
	j.start(reference)
}

// resume is for a job whose order is not saved. It may be signed again, since the ledger saves one move for its reference.
func (w *Wallet) resume(j *job) {
	switch {
	case j.order.Expiry == 0:
	case j.file != nil && j.file.undone, j.isAheadOfTheLedger(j.order):
		w.note("An earlier run ordered this move, after a block that the ledger does not have, as after a restore. It is ordered again with the same reference, so it cannot be made twice.")
		j.start(j.order.Reference)
	case j.status.Height < j.order.Expiry:
		w.note("An earlier run ordered this move, and it is not in a block. It is sent again with the same reference, so it cannot be made twice.")
	default:
		w.note("An earlier run ordered this move, and that order is said to be past its last block. It is signed again with the same reference, so it cannot be made twice.")
	}
}

// isAheadOfTheLedger reports whether an order's expiry is later than the ledger allows, and yet so soon that a reference which is saved now outlasts it.
func (j *job) isAheadOfTheLedger(o client.Order) bool {
	s := j.status
	return o.Expiry > s.Height+1+s.Constants.GetMoveLifetime() && o.Expiry+s.Constants.GetMoveLifetime()/2 <= s.Height+s.ReferenceBlocks
}

// date places the files of payments that the ledger does not have in its history and its memory.
func (w *Wallet) date(ctx context.Context, j *job, files ...*kept) (err error) {
	for _, k := range files {
		if k != nil && err == nil {
			k.age, err = w.ageOf(ctx, j, k.Try(j.status.Constants))
		}
	}
	return err
}

// age is what client.Memory says of a try.
type age struct {
	since             uint64
	undone, forgotten bool
}

func (w *Wallet) ageOf(ctx context.Context, j *job, try client.Try) (age, error) {
	if j.memory == nil {
		j.memory = w.Ledger.Memory(j.status)
	}
	return ask(ctx, w, func(ctx context.Context) (age, error) {
		since, undone, err := j.memory.Since(ctx, try)
		if errors.Is(err, chain.ReferenceForgotten) {
			return age{since, undone, true}, nil
		}
		return age{since, undone, false}, err
	})
}

// failure says why a saved move is thought to have moved no money, and is otherwise empty. The ledger's
// word goes before any watcher's. If the watchers do not answer, what they said to an earlier run stands.
func (w *Wallet) failure(ctx context.Context, j *job, m *api.Move) (why string, err error) {
	if m.Message == nil {
		return "", nil
	}
	if m.Refund != nil {
		return fmt.Sprintf("order %s was rejected by Kestrel and refunded: %s.", m.Id, m.Refund.Rejection), nil
	}
	if d := m.Withdrawal; d != nil && arrived(d) {
		if d.Sale == nil && d.Rejection == "written_off" {
			why = fmt.Sprintf("order %s became a debt, which the council has written off. Kestrel took the money, and it does not come back.", m.Id)
		} else if d.Sale == nil && d.Stage == api.Stage_STAGE_REJECTED {
			why = fmt.Sprintf("order %s was rejected by Kestrel: %s.", m.Id, d.Rejection)
		}
		return why, nil
	}
	v := w.askVerdict(ctx, m.Message)
	if v.lost() {
		return "", v.err()
	}
	if v.answer != nil || v.rejected() {
		w.markRejected(m.Id, v.rejected())
	}
	switch {
	case !v.rejected() && (v.answer != nil || !w.wasRejected(j, m.Id)):
		return "", nil
	case v.answer == nil && w.named():
		return "", fmt.Errorf("order %s was said to be rejected, and that cannot be confirmed: %w\n"+
			"It can be replaced once every watcher that is named says so", m.Id, v.unknown)
	}
	return fmt.Sprintf("order %s is said to have been rejected by Kestrel: %s.\nThat may be only a watcher's word. To see how it ends, run kestrel status --wait %[1]s",
		m.Id, cmp.Or(v.answer.GetRejection(), v.objection, "no watcher says why")), nil
}
