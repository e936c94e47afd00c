package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/phrase"
)

// Send makes a move, and reports what Kestrel made of it if a watcher knows.
// A refusal or a rejection is reported, and is also the error.
func (w *Wallet) Send(ctx context.Context, move chain.Move) error {
	return w.send(ctx, move, func(receipt chain.Receipt) error {
		text := fmt.Sprintf("Saved in block %d.\n", receipt.Height)
		var v verdict
		if move.Kind().Message() {
			v = w.verdictOn(ctx, receipt.ID)
			text += v.why() + "\n"
		}
		return errors.Join(w.reportWith(receipt, v, text), v.err())
	})
}

// Withdraw sends a withdrawal, and then reports on it as Track does.
func (w *Wallet) Withdraw(ctx context.Context, move chain.Withdraw, wait bool) error {
	return w.send(ctx, move, func(receipt chain.Receipt) error { return w.Track(ctx, receipt.ID, wait) })
}

// send delivers a move, and tells its owner with report. Whatever cuts that
// short, the move stays on disk, so that the same command can finish the job.
func (w *Wallet) send(ctx context.Context, move chain.Move, report func(chain.Receipt) error) error {
	envelope, err := ask(ctx, w, func(ctx context.Context) (chain.Envelope, error) { return w.Ledger.Sign(ctx, w.Secret, move) })
	if err != nil {
		return fmt.Errorf("this run sent nothing: %w", err)
	}
	if w.PrintOnly {
		return w.printRequest(envelope)
	}
	s, receipt, err := w.resumeOrKeep(ctx, envelope)
	if err != nil {
		return fmt.Errorf("this run sent nothing: %w", err)
	}
	defer s.release()
	if !receipt.Saved() {
		if receipt, err = w.deliver(ctx, s); err != nil {
			return err
		}
	}
	receipt.Reason = chain.OK // even if it was a retry that learnt of it
	if err = report(receipt); err != nil && !errors.Is(err, ErrRejected) {
		return fmt.Errorf("the move is saved and goes on; run the same command again to follow it, or: kestrel status %s\n%w", receipt.ID, err)
	}
	if err := s.forget(); err != nil {
		w.note("Delete %s, or the same command will report this move again and make no new one: %v", s.path, err)
	}
	return err
}

func (w *Wallet) printRequest(e chain.Envelope) error {
	request, err := encode(&api.SubmitRequest{Envelope: e.Encode()})
	if err == nil {
		_, err = fmt.Fprintf(w.Out, "%s\n", request)
	}
	return err
}

// resumeOrKeep returns the move to send, locked. That is an earlier one with the
// same contents, if there is one that is saved or still could be. Otherwise it is
// the fresh one, which until now has not left this process.
func (w *Wallet) resumeOrKeep(ctx context.Context, fresh chain.Envelope) (*signed, chain.Receipt, error) {
	kept, err := listSigned(w.SignedDir)
	if err != nil {
		return nil, chain.Receipt{}, fmt.Errorf("reading the moves that were signed earlier: %w", err)
	}
	for _, s := range kept {
		wanted := s.makes(fresh.Moves[0])
		if s.Chain != fresh.Chain || s.Sender != fresh.Sender || !wanted && s.Expiry > w.Ledger.Height() {
			continue
		}
		if receipt, resumed, err := w.revisit(ctx, s, wanted); resumed || err != nil {
			return s, receipt, err
		}
	}
	s, err := keepSigned(w.SignedDir, fresh)
	if err != nil {
		return nil, chain.Receipt{}, fmt.Errorf("keeping the signed move: %w; name a directory with --signed-dir", err)
	}
	return s, chain.Receipt{}, nil
}

// revisit asks the ledger about a move that an earlier command left, and deletes
// it if it has expired unsaved. If it is resumed, it stays locked.
func (w *Wallet) revisit(ctx context.Context, s *signed, wanted bool) (receipt chain.Receipt, resumed bool, err error) {
	if taken, err := s.take(); !taken {
		if wanted && err == nil {
			w.note("Another command is making the same move, as %s. This one makes a second.", s.id())
		}
		return receipt, false, err
	}
	defer func() {
		if !resumed {
			s.release()
		}
	}()
	answer, err := w.move(ctx, s.id())
	switch {
	case err != nil && wanted:
		return receipt, false, fmt.Errorf("looking up move %s, which an earlier run signed: %w", s.id(), err)
	case err == nil && answer.Move == nil && answer.Height >= s.Expiry:
		if wanted {
			w.note("An earlier run signed this as %s, which expired unsaved at block %d. It is safe to send again.", s.id(), s.Expiry)
		}
		return receipt, false, s.forget()
	case !wanted:
		return receipt, false, nil
	case answer.Move != nil:
		w.note("An earlier run already made this move, as %s, so no second one is made. For another, run the command again when this one has ended.", s.id())
	default:
		w.note("An earlier run signed this move, and it is not in a block. The same one is sent again, so it cannot be made twice.")
	}
	return chain.Receipt{ID: s.id(), Height: answer.Move.GetSaved().GetHeight()}, true, nil
}

func (w *Wallet) deliver(ctx context.Context, s *signed) (chain.Receipt, error) {
	to, amount := chain.Money(s.Moves[0])
	m := &api.Move{Kind: s.Moves[0].Kind().String(), Amount: amount}
	if to != (chain.Key{}) {
		m.To = to.String()
	}
	w.note("Sending %s,\nwith id %s.", describe(m), s.id())

	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	receipt, err := w.Ledger.Deliver(ctx, s.Envelope)
	if reason, refused := errors.AsType[chain.Reason](err); refused {
		if reason == chain.UnknownAccount {
			err = fmt.Errorf("%w; anyone who has one can open another with kestrel pay", err)
		}
		return receipt, errors.Join(fmt.Errorf("refused as %w", err), w.report(receipt, ""))
	} else if err != nil {
		return receipt, fmt.Errorf("move %s may or may not be saved, up to block %d: %w\n"+
			"Run exactly the same command again. It will send this same move, which is kept in %s, and will not make a second",
			s.id(), s.Expiry, err, w.SignedDir)
	}
	return receipt, nil
}

var nouns = map[string]string{
	"pay": "a payment", "withdraw": "a withdrawal", "unstake": "a return of stake", "pay_page": "the payout of a page", "prove": "a proof",
}

// describe writes, for example, "a transfer of $25.00 to kes1...".
func describe(m *api.Move) string {
	text := cmp.Or(nouns[m.Kind], "a "+m.Kind)
	if m.Amount > 0 {
		text += " of " + phrase.Dollars(m.Amount)
	}
	if m.To != "" {
		text += " to " + m.To
	}
	return text
}
