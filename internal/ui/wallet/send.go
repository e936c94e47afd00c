package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Send makes a move, and reports what Kestrel made of it if a watcher knows.
// A refusal or a rejection is reported, and is also the error.
func (w *Wallet) Send(ctx context.Context, move chain.Move) error {
	return w.send(ctx, move, nil, func(receipt chain.Receipt) error {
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
	return w.send(ctx, move, nil, func(receipt chain.Receipt) error { return w.Track(ctx, receipt.ID, wait) })
}

// send delivers a move, and tells its owner with report. Whatever cuts that
// short, the move stays on disk, so that the same command can finish the job.
// Unless complete is nil, it gives the move its last touches before it is first signed.
func (w *Wallet) send(ctx context.Context, move chain.Move, complete func(chain.ID) chain.Move, report func(chain.Receipt) error) error {
	s, receipt, err := w.resumeOrSign(ctx, move, complete)
	if err != nil {
		return fmt.Errorf("this run sent nothing: %w", err)
	}
	if w.PrintOnly {
		return w.printRequest(s.Envelope)
	}
	defer s.release()
	for expired := 1; !receipt.Saved(); expired++ {
		if receipt, err = w.deliver(ctx, s); errors.Is(err, chain.Expired) {
			err = w.signAgain(ctx, s, expired)
		}
		if err != nil {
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

// resumeOrSign returns the move to send, locked. That is an earlier one with the
// same contents, if there is one that is saved or still could be. Otherwise it is
// a fresh one, which until now has not left this process.
func (w *Wallet) resumeOrSign(ctx context.Context, move chain.Move, complete func(chain.ID) chain.Move) (*signed, chain.Receipt, error) {
	status, err := ask(ctx, w, w.Ledger.Status)
	if err != nil {
		return nil, chain.Receipt{}, err
	}
	if !w.PrintOnly {
		if s, receipt, err := w.resume(ctx, status.ChainID(), move); s != nil || err != nil {
			return s, receipt, err
		}
	}
	if err := w.warnOfOverdraft(ctx, move); err != nil {
		return nil, chain.Receipt{}, err
	}
	if complete != nil {
		move = complete(status.ChainID())
	}
	s, err := w.sign(ctx, move, 0)
	return s, chain.Receipt{}, err
}

// resume returns nil if no earlier command has left this move.
func (w *Wallet) resume(ctx context.Context, id chain.ID, move chain.Move) (s *signed, receipt chain.Receipt, err error) {
	kept, err := listSigned(w.SignedDir)
	if err != nil {
		return nil, receipt, fmt.Errorf("reading the moves that were signed earlier: %w", err)
	}
	for _, s := range kept {
		wanted := s.makes(move)
		if s.Chain != id || s.Sender != w.Key() || !wanted && s.Expiry > w.Ledger.Height() {
			continue
		}
		if receipt, resumed, err := w.revisit(ctx, s, move); resumed || err != nil {
			return s, receipt, err
		}
	}
	return nil, receipt, nil
}

// sign bids for a move, of which so many copies have expired, and keeps it unless it is only to be printed.
func (w *Wallet) sign(ctx context.Context, move chain.Move, expired int) (*signed, error) {
	e, err := ask(ctx, w, func(ctx context.Context) (chain.Envelope, error) {
		e, err := w.Ledger.Bid(ctx, w.Secret, move, expired)
		if err != nil || !w.PrintOnly {
			return e, err
		}
		lasting, err := w.Ledger.Sign(ctx, w.Secret, move) // since nobody will sign it again
		lasting.Tip = e.Tip
		return lasting.Sign(w.Secret), err
	})
	if err != nil || w.PrintOnly {
		return &signed{Envelope: e}, err
	}
	s, err := keepSigned(w.SignedDir, e)
	if err != nil {
		return nil, fmt.Errorf("keeping the signed move: %w; name a directory with --signed-dir", err)
	}
	return s, nil
}

// signAgain replaces a move that the ledger has refused as expired, and so can never apply.
func (w *Wallet) signAgain(ctx context.Context, s *signed, expired int) error {
	if !w.Ledger.Trusted() {
		return s.unproven()
	}
	w.note("It expired unsaved at block %d, so it is signed again.", s.Expiry)
	err := s.forget()
	var next *signed
	if err == nil {
		next, err = w.sign(ctx, s.Moves[0], expired)
	}
	if err != nil {
		return fmt.Errorf("the move was not made, and it is safe to run the command again: %w", err)
	}
	s.release()
	*s = *next
	return nil
}

func (s *signed) unproven() error {
	return fmt.Errorf("%w\nRun the command again with TLS (--ca, or https:// addresses), or with --trust-network. Move %s is kept until then",
		client.ErrUnproven, s.id())
}

func offerOf(move chain.Move) uint64 {
	withdrawal, _ := move.(chain.Withdraw)
	return withdrawal.Offer
}

// revisit asks the ledger about a move that an earlier command left, and deletes
// it if it has expired unsaved. If it is resumed, it stays locked.
func (w *Wallet) revisit(ctx context.Context, s *signed, move chain.Move) (receipt chain.Receipt, resumed bool, err error) {
	wanted := s.makes(move)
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
	expired := err == nil && answer.Move == nil && answer.Height >= s.Expiry
	switch {
	case err != nil && wanted:
		return receipt, false, fmt.Errorf("looking up move %s, which an earlier run signed: %w", s.id(), err)
	case expired && w.Ledger.Trusted():
		if wanted {
			w.note("An earlier run signed this as %s, which expired unsaved at block %d. It is safe to send again.", s.id(), s.Expiry)
		}
		return receipt, false, s.forget()
	case !wanted:
		return receipt, false, nil
	case expired:
		return receipt, false, s.unproven()
	case answer.Move != nil:
		w.note("An earlier run already made this move, as %s, so no second one is made. For another, run the command again when this one has ended.", s.id())
	case offerOf(s.Moves[0]) > offerOf(move):
		return receipt, false, fmt.Errorf("an earlier run signed this withdrawal with an offer of %s, which could be saved up to block %d; run this command again after that",
			phrase.Dollars(offerOf(s.Moves[0])), s.Expiry)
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
	if s.Tip > 0 {
		w.note("Blocks are crowded, so it carries a tip of %s.", phrase.Dollars(s.Tip))
	}
	receipt, err := w.deliverPatiently(ctx, s)
	if reason, refused := errors.AsType[chain.Reason](err); reason == chain.Expired {
		return receipt, err
	} else if refused {
		if reason == chain.UnknownAccount {
			err = fmt.Errorf("%w; anyone who has one can open another with kestrel pay", err)
		} else if reason == chain.NoFunds && s.Moves[0].Kind() == chain.KindWithdraw {
			err = fmt.Errorf("%w; an account has one free withdrawal in each epoch, so try again in the next", err)
		}
		return receipt, errors.Join(fmt.Errorf("refused as %w", err), w.report(receipt, ""))
	} else if err != nil {
		return receipt, fmt.Errorf("move %s may or may not be saved, up to block %d: %w\n"+
			"Run exactly the same command again. It will send this same move, which is kept in %s, and will not make a second",
			s.id(), s.Expiry, err, w.SignedDir)
	}
	return receipt, nil
}

// deliverPatiently goes on past the timeout for as long as the ledger says that
// it is crowded. A move that cannot meet the rate may have to wait for an hour.
func (w *Wallet) deliverPatiently(ctx context.Context, s *signed) (chain.Receipt, error) {
	for told := false; ; told = true {
		limited, cancel := context.WithTimeout(ctx, w.Timeout)
		receipt, err := w.Ledger.Deliver(limited, s.Envelope)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return receipt, err
		}
		rates, _ := ask(ctx, w, w.Ledger.Rates) // a ledger that does not answer gives no reason to wait
		if rates.GetSlot() == 0 {
			return receipt, err
		}
		if !told {
			w.note("It is waiting its turn, and this command keeps trying. To skip the queue takes a tip of %s, from the ledger balance and within --max-tip.",
				phrase.Dollars(rates.Slot))
		}
	}
}

var nouns = map[string]string{
	"pay": "a payment", "withdraw": "a withdrawal", "unstake": "a return of stake", "pay_page": "the payout of a page", "prove": "a proof",
	"buy": "a purchase of withdrawals",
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
