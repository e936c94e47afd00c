package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Send makes a move, and reports what Kestrel made of it if a watcher knows.
// A refusal or a rejection is reported, and is also the error.
func (w *Wallet) Send(ctx context.Context, move chain.Move) error {
	return w.send(ctx, move, w.atTheGoingRate, func(receipt chain.Receipt) error {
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
func (w *Wallet) Withdraw(ctx context.Context, move chain.Withdraw, untilFinal bool) error {
	return w.send(ctx, move, w.atTheGoingRate, func(receipt chain.Receipt) error { return w.Track(ctx, receipt.ID, untilFinal) })
}

// job is one command's order, on its way to a block.
type job struct {
	move   chain.Move
	status *api.StatusResponse // as the command began

	order    *kept         // locked; nil until it is resumed or made
	earlier  chain.Receipt // of the order, if an earlier command had it saved
	replaces *kept         // locked; an earlier order for the move that is said to have failed, or nil
	sent     bool          // this command has sent a copy of the order
}

// stopped explains an error that kept the job from signing.
func (j *job) stopped(err error) error {
	if j.sent {
		return fmt.Errorf("the move was not made, and the same command sends order %s again: %w", j.order.ID(), err)
	}
	return sentNothing(err)
}

func (j *job) release() {
	for _, k := range []*kept{j.order, j.replaces} {
		if k != nil {
			k.release()
		}
	}
}

// A courier agrees a job's terms with the owner, and delivers its order.
type courier func(context.Context, *job) (chain.Receipt, error)

// send has a move delivered, and tells its owner with report. Whatever cuts that
// short, the order stays on disk, so that the same command can finish the job.
func (w *Wallet) send(ctx context.Context, move chain.Move, deliver courier, report func(chain.Receipt) error) error {
	j := &job{move: move}
	defer j.release()
	if err := w.begin(ctx, j); err != nil {
		return sentNothing(err)
	}
	receipt, err := j.earlier, error(nil)
	if !receipt.Saved() {
		receipt, err = deliver(ctx, j)
	}
	if err != nil || w.PrintOnly {
		return err
	}
	receipt.Reason = chain.OK // It may have been a retry that learnt of it.
	err = report(receipt)
	if err != nil && !errors.Is(err, ErrRejected) {
		return fmt.Errorf("the move is saved and goes on; run the same command again to follow it, or: kestrel status %s\n%w", receipt.ID, err)
	}
	finish := j.order.forget
	if err != nil {
		finish = j.order.markRejected
	}
	if err := finish(); err != nil {
		w.note("Delete %s, or the same command will report this move again and make no new one: %v", j.order.path, err)
	}
	return err
}

func sentNothing(err error) error { return fmt.Errorf("this run sent nothing: %w", err) }

// begin makes sure of the chain, and looks for an order that an earlier command has left for the move.
func (w *Wallet) begin(ctx context.Context, j *job) (err error) {
	j.status, err = ask(ctx, w, w.Ledger.Status)
	if err != nil || w.PrintOnly {
		return err
	}
	id := j.status.ChainID()
	if !w.Ledger.KnowsChain() {
		pinned, err := pin(w.OrdersDir, id)
		if err != nil {
			return fmt.Errorf("%w; name another directory with --orders-dir", err)
		} else if pinned != id {
			return fmt.Errorf("the replica is of chain %s, but this key has been used on chain %s; if you mean to change, say so with --chain", id, pinned)
		}
	}
	orders, err := listKept(w.OrdersDir)
	if err != nil {
		return fmt.Errorf("reading the orders that were made earlier: %w", err)
	}
	for _, k := range orders {
		if k.Chain != id || k.Sender != w.Key() || !k.asksFor(j.move) || j.order != nil {
			continue
		}
		if err := w.revisit(ctx, j, k); err != nil {
			return err
		}
	}
	if j.order == nil && j.replaces != nil && !w.Anew && w.Confirm == nil {
		return errFailed(j.replaces)
	}
	return nil
}

// revisit gives the job an earlier order for its move. One that is said to have failed is kept
// until its owner replaces it. If it were forgotten in time, a liar would only have to wait.
func (w *Wallet) revisit(ctx context.Context, j *job, k *kept) error {
	taken, err := k.take()
	if !taken {
		if err == nil {
			w.note("Another command is making the same move, as %s. This one makes a second.", k.ID())
		}
		return err
	}
	defer func() {
		if k != j.order && k != j.replaces {
			k.release()
		}
	}()
	answer, err := askOf(ctx, w, w.Ledger.FindOrder, k.Order)
	switch {
	case k.rejected() || err == nil && answer.Move == nil && answer.Height >= k.Expiry:
		j.replaces = cmp.Or(j.replaces, k)
	case errors.Is(err, client.ErrPruned):
		return errForgotten(k, err)
	case err != nil:
		return fmt.Errorf("looking up move %s, which an earlier run ordered: %w", k.ID(), err)
	case answer.Move != nil:
		w.note("An earlier run already made this move, as %s, so no second one is made. For another, run the command again when this one has ended.", k.ID())
		j.order, j.earlier = k, receiptOf(k, answer.Move)
	default:
		w.note("An earlier run ordered this move, and it is not in a block. The same order is sent again, so it cannot be made twice.")
		j.order = k
	}
	return nil
}

// errFailed leaves it to the owner to pay anew. If a script that retries could do that,
// then whoever forged this one answer would be paid each time round.
func errFailed(k *kept) error {
	return fmt.Errorf("%s\nTo make a new payment in its place, run the command again with --anew", k.failure())
}

// errForgotten leaves it to the owner to find out what became of an order that is older than the replicas' retention.
func errForgotten(k *kept, pruned error) error {
	return fmt.Errorf("an earlier run ordered this move, as %s, and it may have been made: %w\nIf you know that you want another, delete %s", k.ID(), pruned, k.path)
}

// commit gives the job an order, on disk, unless it has one. No copy has been signed before this.
func (w *Wallet) commit(ctx context.Context, j *job) error {
	if j.order != nil {
		return nil
	}
	o, err := ask(ctx, w, func(ctx context.Context) (client.Order, error) { return w.Ledger.Prepare(ctx, w.Key(), j.move) })
	switch {
	case err != nil:
		return err
	case o.Chain != j.status.ChainID():
		return fmt.Errorf("the replicas have named two chains, %s and %s", j.status.Chain, o.Chain)
	case w.PrintOnly:
		j.order = &kept{Order: o}
		return nil
	}
	if j.replaces != nil {
		if err := j.replaces.forget(); err != nil {
			return fmt.Errorf("deleting the order that failed: %w", err)
		}
	}
	k, err := keep(w.OrdersDir, o)
	if err != nil {
		return fmt.Errorf("keeping the order: %w; name another directory with --orders-dir", err)
	}
	j.order = k
	return nil
}

// atTheGoingRate is the courier of every move but a fast withdrawal.
func (w *Wallet) atTheGoingRate(ctx context.Context, j *job) (chain.Receipt, error) {
	if warning := w.overdraft(ctx, j.move); warning != "" {
		w.note("Warning: %s.", warning)
	}
	j.move = client.LimitAccountFee(j.move, j.status.AccountPrice)
	err := w.agree(ctx, j, w.usualTerms(j))
	if err == nil {
		err = w.commit(ctx, j)
	}
	if err != nil {
		return chain.Receipt{}, j.stopped(err)
	}
	j.order.Move = j.move // An order that was kept has no limit, and takes the one that was just agreed.
	if w.PrintOnly {
		e, err := ask(ctx, w, func(ctx context.Context) (chain.Envelope, error) { return w.Ledger.Bid(ctx, w.Secret, j.order.Order) })
		if err != nil {
			return chain.Receipt{}, err
		}
		return chain.Receipt{}, w.printRequest(e)
	}
	w.announce(j)
	receipt, err := w.deliverPatiently(ctx, j.order.Order)
	return receipt, w.explainFailure(j.order, receipt, err)
}

// announce comes before each copy is sent, and speaks before the first.
func (w *Wallet) announce(j *job) {
	if !j.sent {
		w.note("Sending %s,\nwith id %s.", describeMove(j.move), j.order.ID())
	}
	j.sent = true
}

func (w *Wallet) printRequest(e chain.Envelope) error {
	request, err := encode(&api.SubmitRequest{Envelope: e.Encode()})
	if err == nil {
		_, err = fmt.Fprintf(w.Out, "%s\n", request)
	}
	return err
}

// explainFailure says what the owner can do about an order that was sent, and is not known to be saved.
func (w *Wallet) explainFailure(k *kept, receipt chain.Receipt, err error) error {
	reason, refused := errors.AsType[chain.Reason](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrPruned):
		return errForgotten(k, err)
	case !refused:
		return fmt.Errorf("move %s may or may not be saved, up to block %d: %w\n"+
			"Run exactly the same command again. It will send this same order, which is kept in %s, and will not make a second",
			k.ID(), k.Expiry, err, w.OrdersDir)
	case reason == chain.Expired:
		return errors.Join(errFailed(k), w.report(receipt, ""))
	case reason == chain.AccountTooDear:
		err = fmt.Errorf("%w, with --max-account-fee", err)
	case reason == chain.UnknownAccount:
		err = fmt.Errorf("%w; anyone who has one can open another with kestrel pay", err)
	case reason == chain.NoFunds && k.Move.Kind() == chain.KindWithdraw:
		err = fmt.Errorf("%w; an account has one free withdrawal in each epoch, so try again in the next", err)
	}
	return errors.Join(fmt.Errorf("refused as %w\nThe order holds until block %d, and the same command sends it again", err, k.Expiry), w.report(receipt, ""))
}

// deliverPatiently goes on past the timeout for as long as the ledger says that
// it is crowded. A move that cannot meet the rate may have to wait until it expires.
func (w *Wallet) deliverPatiently(ctx context.Context, o client.Order) (chain.Receipt, error) {
	sending, giveUp := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		giveUp(w.awaitCalm(sending))
	}()
	receipt, err := w.Ledger.SendOrderWith(sending, w.Secret, o, func(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
		if e.Tip > 0 {
			w.note("Blocks are crowded, so it is signed with a tip of %s.", phrase.Dollars(e.Tip))
		}
		return w.Ledger.Deliver(ctx, e)
	})
	giveUp(nil)
	<-watched
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = fmt.Errorf("%w (%w)", context.Cause(sending), err)
	}
	return receipt, err
}

// awaitCalm returns once the timeout has passed and crowding no longer explains the wait.
func (w *Wallet) awaitCalm(ctx context.Context) error {
	for told := false; wait.For(ctx, w.Timeout); told = true {
		rates, _ := ask(ctx, w, w.Ledger.Rates) // A ledger that does not answer gives no reason to wait.
		if rates.GetSlot() == 0 {
			break
		}
		if !told {
			w.note("It is waiting its turn, and this command keeps trying. To skip the queue takes a tip of %s, from the ledger balance and within --max-tip.",
				phrase.Dollars(rates.Slot))
		}
	}
	return fmt.Errorf("no answer came within %s", w.Timeout)
}
