package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// atTheGoingRate is the deliverFunc of every move but a fast withdrawal.
func (w *Wallet) atTheGoingRate(ctx context.Context, j *job) (chain.Receipt, error) {
	if err := w.limitAccountFee(ctx, j); err != nil {
		return chain.Receipt{}, j.stopped(err)
	}
	if err := w.limitRoomFee(j); err != nil {
		return chain.Receipt{}, j.stopped(err)
	}
	if err := w.checkOverdraft(ctx, j); err != nil {
		return w.unlessSaved(ctx, j, j.stopped(err))
	}
	if err := w.agree(ctx, j, w.usualTerms(j)); err != nil {
		return chain.Receipt{}, j.stopped(err)
	}
	if w.FeeFromKestrel {
		return w.bidFromKestrel(ctx, j)
	}
	return w.bid(ctx, j)
}

// bid signs and sends a job whose terms are agreed.
func (w *Wallet) bid(ctx context.Context, j *job) (chain.Receipt, error) {
	if j.recheck != nil && (w.Confirm != nil || w.FeeFromKestrel) {
		if err := j.recheck(); err != nil {
			return chain.Receipt{}, j.stopped(err)
		}
	}
	if err := w.commit(ctx, j); err != nil {
		return chain.Receipt{}, j.stopped(err)
	}
	j.order.NoAccountFee, j.order.Conditions.LeavesFee = client.AccountFeeLimit(j.move) == 0, j.leavesFee && !j.order.Reference.IsZero()
	if w.PrintOnly {
		e, err := ask(ctx, w, func(ctx context.Context) (chain.Envelope, error) { return w.Ledger.Bid(ctx, w.Signer, j.order) })
		if err != nil {
			return chain.Receipt{}, err
		}
		return chain.Receipt{}, w.printRequest(e)
	}
	w.announce(j)
	receipt, err := w.deliverPatiently(ctx, j)
	if errors.Is(err, chain.Locked) && j.mayResignInstead() {
		return w.resignInstead(ctx, j)
	}
	return receipt, w.explainFailure(ctx, j, receipt, err)
}

var resignation = chain.Unstake{Amount: chain.WholeStake}

// mayResignInstead reports whether the job's order names the whole stake by its amount. With no reference, another would be a second move.
func (j *job) mayResignInstead() bool {
	return j.wholeStake() && j.order.Move != resignation && !j.order.Reference.IsZero() && j.status.Constants.Chain().MayResign()
}

// resignInstead is for a seat that has claimed since the command looked at it.
func (w *Wallet) resignInstead(ctx context.Context, j *job) (chain.Receipt, error) {
	j.move = resignation
	if err := w.checkSeat(ctx, j); err != nil {
		return chain.Receipt{}, j.stopped(err)
	}
	j.order.Move = resignation
	w.note("The seat has just claimed. The order is signed again with the same reference, as %s.", j.order.ID())
	return w.bid(ctx, j)
}

// announce comes before each copy is sent, and speaks before the first.
func (w *Wallet) announce(j *job) {
	if !j.sent {
		w.note("Sending %s,\nwith id %s.", w.describeMove(j.move), j.order.ID())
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
func (w *Wallet) explainFailure(ctx context.Context, j *job, receipt chain.Receipt, err error) error {
	reason, refused := errors.AsType[chain.Reason](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, signer.ErrCommand):
		return fmt.Errorf("%w\n%s. The same command finishes that payment", err, j.pending())
	case !refused:
		return fmt.Errorf("move %s may or may not be saved, up to block %d: %w\n%s", j.order.ID(), j.order.Expiry, err, w.retryAdvice())
	case reason == chain.ReferenceTaken:
		return err
	case reason == chain.Expired:
		err = fmt.Errorf("order %s has expired unsaved at block %d\n%s", j.order.ID(), j.order.Expiry, w.retryAdvice())
		return errors.Join(err, w.report(receipt, ""))
	case reason == chain.AccountTooDear:
		err = fmt.Errorf("%w, with --max-account-fee", err)
	case reason == chain.UnknownAccount && w.lacksAccount(ctx, j.order.Sender):
		err = fmt.Errorf("%w; your own key has none in dollars, so first have someone run kestrel pay %s AMOUNT", err, j.order.Sender)
	case reason == chain.UnknownAccount && !w.Asset.IsDollars():
		err = fmt.Errorf("%w; you or the recipient have none%s, which kestrel balance --asset %s shows", err, inAsset(w.Asset), w.Asset.Symbol)
	case reason == chain.UnknownAccount:
		err = fmt.Errorf("%w; anyone who has one can open another with kestrel pay", err)
	case reason == chain.NoFunds && j.move.Kind() == chain.KindWithdraw && !w.Asset.IsDollars():
		err = fmt.Errorf("%w; fees are dollars, and an account has one free withdrawal of each asset in each %s, so try again in the next", err, freePeriod(j.status.Constants))
	case reason == chain.NoFunds && j.move.Kind() == chain.KindWithdraw:
		err = fmt.Errorf("%w; an account has one free withdrawal in each %s, so try again in the next. "+
			"With --fast it needs no ledger money. With --fee-from-kestrel it first withdraws the price of a new recipient's account", err, freePeriod(j.status.Constants))
	case reason == chain.NoFunds && (j.move.Kind() == chain.KindTransfer || j.move.Kind().Fuelled()):
		err = fmt.Errorf("%w; to pay the fee with money in Kestrel, add --fee-from-kestrel", err)
	case reason == chain.NoFunds && !w.Asset.IsDollars():
		err = fmt.Errorf("%w; it takes %s on the ledger, and dollars there for its fee", err, w.Asset.Symbol)
	}
	return errors.Join(fmt.Errorf("refused as %w\n%s. The same command finishes that payment", err, j.pending()), w.report(receipt, ""))
}

// lacksAccount reports whether the ledger says that a key has no account in dollars.
func (w *Wallet) lacksAccount(ctx context.Context, key chain.Key) bool {
	answer, err := askOf(ctx, w, w.Ledger.Account, key)
	return err == nil && answer.Account == nil
}

func (w *Wallet) retryAdvice() string {
	if w.Anew && !w.named() {
		return "Run the command again without --anew, with the same directory of orders. It will finish this payment, and will not make a second"
	}
	return "Run exactly the same command again. It will finish this payment, and will not make a second"
}

// deliverPatiently goes on past the timeout for as long as the ledger says that
// it is crowded. A move that cannot meet the rate may have to wait until it expires.
func (w *Wallet) deliverPatiently(ctx context.Context, j *job) (chain.Receipt, error) {
	sending, giveUp := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		giveUp(w.awaitCalm(sending, j.move))
	}()
	send := func(ctx context.Context, e chain.Envelope) (chain.Receipt, error) {
		if e.Tip > 0 {
			w.note("Blocks are crowded, so it is signed with a tip of %s.", phrase.Dollars(e.Tip))
		}
		return w.Ledger.Deliver(ctx, e)
	}
	receipt, err := w.Ledger.SendOrderWith(sending, w.Signer, j.order, send)
	// In a rush, a withdrawal waits for longer than an order lasts. All its orders share the one timeout.
	for errors.Is(err, chain.Expired) && j.move.Kind() == chain.KindWithdraw && !j.order.Reference.IsZero() && sending.Err() == nil {
		var renewed client.Order
		if renewed, err = askOf(ctx, w, w.Ledger.Renew, j.order); err == nil {
			w.note("It was not saved by block %d. It is signed again with the same reference, as %s.", j.order.Expiry, renewed.ID())
			j.order = renewed
			receipt, err = w.Ledger.SendOrderWith(sending, w.Signer, j.order, send)
		}
	}
	giveUp(nil)
	<-watched
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = fmt.Errorf("%w (%w)", context.Cause(sending), err)
	}
	return receipt, err
}

// awaitCalm returns once the timeout has passed and crowding no longer explains the wait.
func (w *Wallet) awaitCalm(ctx context.Context, move chain.Move) error {
	kind := move.Kind()
	for told := false; wait.For(ctx, w.Timeout); told = true {
		rates, crowded := w.crowding(ctx)
		// Fuel and an epoch's deposits can run out while slots are to spare.
		noFuel := kind.Fuelled() && rates.GetCallUnit() > 0
		noDeposits := kind == chain.KindDeposit && rates.GetLimit().GetName() == string(ledger.EpochDeposits)
		if !crowded && !noFuel && !noDeposits {
			break
		}
		if !told && rates.Limit != nil {
			w.note("%s", rates.Limit.Why)
		}
		if !told && !noDeposits {
			w.note("It is waiting its turn, and this command keeps trying. To skip the queue takes a tip of %s, from the ledger balance and within --max-tip.",
				phrase.Dollars(client.GoingTip(rates, move)))
		}
	}
	return fmt.Errorf("no answer came within %s", w.Timeout)
}

// crowding reports whether moves are waiting for room.
func (w *Wallet) crowding(ctx context.Context) (*api.RatesResponse, bool) {
	rates, _ := ask(ctx, w, w.Ledger.Rates) // A ledger that does not answer gives no reason to wait.
	return rates, rates.GetSlot() > 0
}
