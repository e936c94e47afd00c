package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// limitAccountFee says how much the job's move may pay for its recipient's account. A message offers nothing unless it has to.
func (w *Wallet) limitAccountFee(ctx context.Context, j *job) error {
	limit := client.AccountFeeLimit(client.LimitAccountFee(j.move, j.status.AccountPrice))
	if to := chain.Recipient(j.move); j.move.Kind() != chain.KindPay {
		if to.Key == (chain.Key{}) || to == (chain.Holder{Key: w.Key()}) || !j.status.Constants.Chain().Has(chain.MoveExtras) {
			return nil
		}
		accounts, err := askOf(ctx, w, w.Ledger.AccountsToOpen, to)
		if err != nil || accounts == 0 {
			return err
		}
		limit = cmp.Or(limit, client.UsualAccountFee(accounts, j.status.AccountPrice))
		w.note("The recipient has no account%s. Opening one costs %s.", inAsset(w.shown(chain.Sum{Asset: to.Asset}).Asset), phrase.Dollars(accounts*j.status.AccountPrice))
	}
	if w.MaxAccountFee != nil {
		limit = *w.MaxAccountFee
	}
	j.move = client.WithAccountFeeLimit(j.move, limit)
	return nil
}

// mostRefills ends a command that keeps losing its refill to others.
const mostRefills = 32

// bidFromKestrel is bid for a job whose fee may have to be withdrawn first. Commands that ran at once would all count on the same
// refill, so those that share a directory take turns. If one elsewhere spends the refill first, this one makes another.
// So that it can, each has the ledger see to it that its move leaves the fee of that withdrawal.
func (w *Wallet) bidFromKestrel(ctx context.Context, j *job) (chain.Receipt, error) {
	if !w.PrintOnly {
		turn := flock.New(filepath.Join(w.OrdersDir, feesLock))
		defer turn.Close()
		mine, err := false, makeDir(w.OrdersDir)
		if err == nil {
			mine, err = turn.TryLock()
		}
		if err == nil && !mine {
			w.note("Waiting for another command of this key, which pays its fee from Kestrel. That may take as long as a withdrawal.")
			_, err = turn.TryLockContext(ctx, askAgainAfter)
		}
		if err != nil {
			return chain.Receipt{}, j.stopped(fmt.Errorf("waiting for other commands that pay fees from Kestrel: %w", err))
		}
	}
	for tries := 1; ; tries++ {
		if err := w.catchUp(ctx, j); err != nil { // A refill has a fee too.
			return chain.Receipt{}, j.stopped(err)
		}
		j.leavesFee = j.status.Constants.Chain().Has(chain.FeeReserve)
		if err := w.coverFees(ctx, j); err != nil {
			return w.unlessSaved(ctx, j, j.stopped(err))
		}
		if err := w.catchUp(ctx, j); err != nil {
			return chain.Receipt{}, j.stopped(err)
		}
		receipt, err := w.bid(ctx, j)
		if !errors.Is(err, chain.NoFunds) || tries == mostRefills {
			return receipt, err
		}
		// The ledger also sets money aside for moves that wait, so the balance shows what is left only after a block.
		wait.For(ctx, 2*time.Duration(j.status.Constants.GetBlockTimeNs()))
	}
}

// catchUp brings the status of a job that has waited up to date, unless the fee that was agreed no longer holds.
func (w *Wallet) catchUp(ctx context.Context, j *job) error {
	status, err := w.checkChain(ctx)
	if err != nil {
		return err
	} else if status.Constants.GetMoveFee() > j.status.Constants.GetMoveFee() {
		return chain.FeeRaised
	}
	j.status = status
	return nil
}

// coverFees may wait for an epoch.
func (w *Wallet) coverFees(ctx context.Context, j *job) error {
	refill, err := ask(ctx, w, func(ctx context.Context) (client.Refill, error) { return w.Ledger.PlanRefill(ctx, w.Key(), j.move) })
	if err != nil || refill.Amount == 0 {
		return err
	}
	short := phrase.Dollars(refill.Amount)
	if w.PrintOnly {
		return fmt.Errorf("--print sends nothing, so first withdraw %s for fees yourself", short)
	}
	if refill.UnderWay != (chain.MoveID{}) { // Kestrel has taken that money already.
		w.note("First waiting for withdrawal %s, which brings your ledger balance the money for this fee.", refill.UnderWay)
	} else {
		if _, amount := chain.Money(j.move); len(w.Watchers) > 0 && !w.Force {
			switch held := w.balanceInKestrel(ctx, chain.Cents(amount+refill.Amount), j.status.Height); {
			case held == nil || held.Balance >= amount+refill.Amount:
			case refill.Spare:
				j.leavesFee = false
				return nil
			case !w.Asset.IsDollars():
				return fmt.Errorf("fees are dollars, and this needs %s of them; the account holds %s in Kestrel", short, phrase.Dollars(held.Balance))
			default:
				return fmt.Errorf("the account holds %s in Kestrel, of which %s must go to the ledger for fees; give a lower amount, of at most %s",
					phrase.Dollars(held.Balance), short, phrase.Dollars(held.Balance-min(held.Balance, refill.Amount)))
			}
		}
		w.note("First withdrawing %s to your own ledger balance, for this fee and later ones. That takes as long as any withdrawal.", short)
		j.refilling = true
	}
	if err = w.Ledger.CoverFees(ctx, w.Signer, j.move); errors.Is(err, chain.NoFunds) {
		return fmt.Errorf("%w\nThe free withdrawal is spent. Wait for the next, or get ledger money at once with kestrel withdraw --fast", err)
	}
	return err
}
