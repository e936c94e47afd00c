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
)

// This file decides whether a command sends an order, reports a payment, or stops. proofs/pay.pml is its model.
//
//  1. A command asks the ledger for its reference, and sends an order only if no payment has that.
//  2. With --reference, whoever finds the payment reports it.
//  3. Without, only the command whose order has the payment's salt reports it. Any other exits 3.
//  4. The order is in a file from before it is signed. A rerun takes over the file of a command that is dead.
//  5. Without --reference, the file is deleted before exit 0. With it, the file stays.
//  6. If the ledger has no payment, and a file is older than the ledger's memory, the command exits 3.
//  7. An order signs the newest block, and how far it lies from the tries in the files. The ledger checks both, since answers may be forged or undone.

// RepeatError stops a command whose payment has been made, or may have been. It has paid nothing.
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

// namedPayments lists the payments from the newest file of the wallet's reference that the ledger has, or else from the name
// itself. It goes back past the files that are unsaved, since a restore may have lost the move that one of them was to replace.
func (w *Wallet) namedPayments(ctx context.Context, j *job, files []*kept) (unsaved []*kept, saved []*api.Move, err error) {
	first, asked := w.firstReference(j), false
	for _, k := range files {
		j.order, asked = k.Order, asked || k.Reference == first
		saved, err = w.payments(ctx, j, j.order)
		switch {
		case errors.Is(err, client.ErrPruned) && k.Reference.IsZero(), err == nil && len(saved) == 0 && j.outlivesTheLedger(k):
			return nil, nil, w.errForgotten(k.Order)
		case err != nil || len(saved) > 0:
			return unsaved, saved, err
		}
		unsaved = append(unsaved, k)
	}
	if !asked {
		saved, err = w.payments(ctx, j, client.Order{Reference: first})
	}
	return unsaved, saved, err
}

func (w *Wallet) findNamed(ctx context.Context, j *job) (*api.Move, error) {
	files, err := w.readOrders(j)
	if err != nil {
		return nil, err
	}
	unsaved, saved, err := w.namedPayments(ctx, j, files)
	if err != nil {
		return nil, err
	}
	if len(files) > 0 && files[0].Reference.IsZero() && !j.isFor(files[0]) {
		return nil, w.errReferenceTaken(files[0].ID().String())
	}
	next, why := w.firstReference(j), ""
	if len(saved) > 0 {
		last := saved[len(saved)-1]
		if last.Reference != "" && last.Intent != intentOf(j.move) && (!j.wholeStake() || last.Kind != chain.KindUnstake.String()) {
			return nil, w.errReferenceTaken(last.Id)
		}
		if err := w.keepFound(j, last); err != nil {
			return nil, err
		}
		if why, err = w.failure(ctx, j, last); err != nil {
			return nil, err
		} else if why == "" {
			return last, nil
		}
		next = w.referenceAfter(j, last.Id)
	} else if err := w.heedPayouts(j); err != nil {
		return nil, err
	}
	j.file.release()
	j.file = nil
	at := slices.IndexFunc(unsaved, func(k *kept) bool { return (k.Reference == next || k.Reference.IsZero()) && j.isFor(k) })
	switch {
	case at >= 0:
		j.file, j.order = unsaved[at], unsaved[at].Order
		return nil, w.resume(ctx, j)
	case why != "":
		return nil, w.replace(j, next, why)
	}
	j.start(next)
	return nil, nil //nolint:nilnil // Nothing is saved.
}

func (w *Wallet) findUnnamed(ctx context.Context, j *job) (*api.Move, error) {
	files, err := w.readOrders(j)
	if lost, ok := errors.AsType[*RepeatError](err); ok {
		err = w.repeat(j, lost)
	}
	if err != nil {
		return nil, err
	}
	if j.file == nil && !w.PrintOnly {
		if j.file, err = takeOver(files); err != nil {
			return nil, err
		}
	}
	saved, err := w.unnamedPayments(ctx, j, files)
	pruned := errors.Is(err, client.ErrPruned) && j.order.Reference.IsZero()
	switch {
	case err != nil && !pruned:
		return nil, err
	case len(saved) > 0:
		return w.judge(ctx, j, saved)
	case pruned || j.file != nil && j.outlivesTheLedger(j.file):
		forgotten := w.errForgotten(j.order)
		j.start(cmp.Or(j.order.Reference, w.firstReference(j)))
		return nil, w.repeat(j, forgotten)
	}
	if at := slices.IndexFunc(files, j.outlivesTheLedger); at >= 0 { // Another command owns it, or will.
		return nil, w.repeat(j, w.errForgotten(files[at].Order))
	}
	if due, err := w.stillDue(ctx, j); err != nil {
		return nil, err
	} else if due {
		return nil, w.resume(ctx, j)
	}
	if err := j.finishFile(); err != nil {
		return nil, err
	}
	return w.findUnnamed(ctx, j)
}

// stillDue is false if the job's unsaved order was to replace a failure that the ledger no longer has, as after a restore.
// No other machine could then find that order's reference.
func (w *Wallet) stillDue(ctx context.Context, j *job) (bool, error) {
	if j.file == nil {
		return true, nil
	}
	reference, replaces := j.file.replaces()
	if !replaces {
		return true, nil
	}
	failed, err := w.lookUp(ctx, client.Order{Reference: reference})
	if failed == nil || w.referenceAfter(j, failed.Id) != j.file.Reference {
		return false, err
	}
	why, err := w.failure(ctx, j, failed)
	return why != "", err
}

// unnamedPayments chooses the job's order, and lists the payments from that on. An order that has no
// reference was made by an earlier release. The ledger cannot find it by its move, so it stands in for the first reference.
func (w *Wallet) unnamedPayments(ctx context.Context, j *job, files []*kept) ([]*api.Move, error) {
	if j.file != nil {
		j.order = j.file.Order
		return w.payments(ctx, j, j.order)
	}
	for _, k := range files {
		if !k.Reference.IsZero() || w.Anew {
			continue
		}
		j.order = k.Order
		saved, err := w.payments(ctx, j, j.order)
		if len(saved) > 0 || !k.finished() || err != nil && !errors.Is(err, client.ErrPruned) {
			return saved, err
		}
	}
	j.start(w.firstReference(j))
	return w.payments(ctx, j, j.order)
}

// judge is for a command with no --reference, when the ledger has payments that are equal to its own.
func (w *Wallet) judge(ctx context.Context, j *job, saved []*api.Move) (_ *api.Move, err error) {
	last, why := saved[len(saved)-1], ""
	next := w.referenceAfter(j, last.Id)
	if reached, asked, err := w.stateReached(ctx, j); err != nil {
		return nil, err
	} else if asked && !reached {
		j.start(next)
		return nil, nil //nolint:nilnil // Those moves have been undone.
	} else if asked && j.asked.Kind() == chain.KindRekey {
		return last, nil
	}
	var standing *api.Move
	for _, m := range saved {
		if why, err = w.failure(ctx, j, m); err != nil {
			return nil, err
		} else if why == "" {
			standing = m
			break
		}
	}
	switch {
	case standing == nil:
		j.failed = last.Reference
		return nil, w.replace(j, next, why)
	case j.file != nil && j.file.made(standing):
		return standing, nil
	case j.file != nil: // Another order has its reference, so it can never be saved. The next file may be the winner's.
		if err := j.finishFile(); err != nil {
			return nil, err
		}
		return w.findUnnamed(ctx, j)
	case w.Anew:
		next = w.randomReference() // Any number of such commands may run at once, and none has to look through the others' payments.
	}
	j.start(next)
	return nil, w.repeat(j, errRepeat(last))
}

// stateReached is for two moves that ask for a state, and not for a payment: that the
// seat be empty, and that it have a certain playing key. Making one again does no harm.
func (w *Wallet) stateReached(ctx context.Context, j *job) (reached, asked bool, err error) {
	rekey, isRekey := j.asked.(chain.Rekey)
	if !isRekey && !j.wholeStake() {
		return false, false, nil
	}
	seat, err := w.seat(ctx)
	if isRekey {
		return seat.GetPlayingKey() == rekey.Key.String(), true, err
	}
	j.move = chain.Unstake{Amount: seat.GetStake()}
	return seat.GetStake() == 0, true, err
}

// repeat lets a payment be made beside an equal one only with --anew, or if its owner is there to be asked.
func (w *Wallet) repeat(j *job, stop *RepeatError) error {
	switch {
	case w.Anew:
		w.note("An equal move was ordered before. This one makes another.")
	case w.Confirm == nil:
		return stop
	default:
		j.repeats = stop
	}
	j.tries = nil
	return nil
}

// retrying has an order sign how far it lies from the other tries of its payment.
func (j *job) retrying(o client.Order) client.Order {
	for _, k := range j.tries {
		if k.Reference == o.Reference && !o.Reference.IsZero() {
			o = o.Retrying(k.Order)
		}
	}
	return o
}

// replace leaves it to the owner to pay in place of a move that has failed. If a script
// that retries could do that, then whoever forged this one answer would be paid each time round.
func (w *Wallet) replace(j *job, next chain.ReferenceHash, why string) error {
	if !w.Anew && w.Confirm == nil {
		return fmt.Errorf("%s\nTo make a new payment in its place, run the command again with --anew", why)
	}
	w.note("This is a new payment. An earlier run asked for the same, but its %s", why)
	j.start(next)
	return nil
}

// resume is for a job whose order is not saved. One that has a reference may be signed again when it has expired.
func (w *Wallet) resume(ctx context.Context, j *job) error {
	switch {
	case j.order.Expiry == 0:
	case j.isAheadOfTheLedger(j.order):
		w.note("An earlier run ordered this move, for a block that is far ahead, as after a restore. It is ordered again with the same reference, so it cannot be made twice.")
		j.start(j.order.Reference)
	case j.status.Height < j.order.Expiry:
		w.note("An earlier run ordered this move, and it is not in a block. The same order is sent again, so it cannot be made twice.")
	case j.order.Reference.IsZero():
		ctx, cancel := context.WithTimeout(ctx, w.Timeout)
		defer cancel()
		if err := w.Ledger.ConfirmExpired(ctx, j.order); err != nil {
			return err
		}
		return w.replace(j, w.firstReference(j), fmt.Sprintf("order %s has expired unsaved at block %d.", j.order.ID(), j.order.Expiry))
	default:
		w.note("An earlier run ordered this move, and that order is said to be past its last block. It is signed again with the same reference, so it cannot be made twice.")
	}
	return nil
}

// isAheadOfTheLedger reports whether an order's expiry is later than the ledger allows, and yet so soon that a reference which is saved now outlasts it.
func (j *job) isAheadOfTheLedger(o client.Order) bool {
	s := j.status
	return !o.Reference.IsZero() && o.Expiry > s.Height+1+s.Constants.GetMoveLifetime() && o.Expiry+s.Constants.GetMoveLifetime()/2 <= s.Height+s.ReferenceBlocks
}

// outlivesTheLedger reports whether the ledger may forget a file's reference before an order that is signed now has expired.
// That order lasts half a lifetime. If it is signed later, the ledger checks its retry span.
func (j *job) outlivesTheLedger(k *kept) bool {
	s, lifetime := j.status, j.status.Constants.GetMoveLifetime()
	earliest := k.Expiry - min(k.Expiry, lifetime) // It cannot have been saved before this block.
	return !k.Reference.IsZero() && k.Expiry <= s.Height && s.Height+1+lifetime/2-earliest > s.ReferenceBlocks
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
		if d.Sale == nil && d.Stage == api.Stage_STAGE_REJECTED {
			why = fmt.Sprintf("order %s was rejected by Kestrel: %s.", m.Id, d.Rejection)
		}
		return why, nil
	}
	v := w.askVerdict(ctx, m.Message)
	if v.answer != nil {
		w.markRejected(m.Id, v.err() != nil)
	}
	switch {
	case v.err() == nil && (v.answer != nil || !w.wasRejected(j, m.Id)):
		return "", nil
	case v.answer == nil && w.named():
		return "", fmt.Errorf("order %s was said to be rejected, and that cannot be confirmed: %w", m.Id, v.unknown)
	}
	return fmt.Sprintf("order %s is said to have been rejected by Kestrel: %s.\nThat may be only a watcher's word. To see how it ends, run kestrel status --wait %[1]s",
		m.Id, cmp.Or(v.answer.GetRejection(), "no watcher says why")), nil
}
