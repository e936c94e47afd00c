package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// limitAccountFee says how much the job's move may pay for its recipient's account. A message offers nothing unless it has to.
func (w *Wallet) limitAccountFee(ctx context.Context, j *job) error {
	limit := client.AccountFeeLimit(client.LimitAccountFee(chain.Pay{MaxAccountFee: client.AccountFeeLimit(j.move)}, j.status.AccountPrice))
	if w.MaxAccountFee != nil {
		limit = *w.MaxAccountFee
	}
	if to, _ := chain.Money(j.move); j.move.Kind() != chain.KindPay {
		if to == (chain.Key{}) || to == w.Key() || j.status.Constants.Chain().Rules == 0 {
			return nil
		}
		if recipient, err := askOf(ctx, w, w.Ledger.Account, to); err != nil || recipient.Account != nil {
			return err
		}
		w.note("The recipient has no account. Opening one costs %s.", phrase.Dollars(j.status.AccountPrice))
	}
	j.move = client.WithAccountFeeLimit(j.move, limit)
	return nil
}

// coverFees may wait for an epoch, so it brings the job's status up to date.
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
			switch held := w.balanceInKestrel(ctx, amount+refill.Amount, j.status.Height); {
			case held == nil || held.Balance >= amount+refill.Amount:
			case refill.Spare:
				return nil
			default:
				return fmt.Errorf("the account holds %s in Kestrel, of which %s must go to the ledger for fees; give a lower amount, of at most %s",
					phrase.Dollars(held.Balance), short, phrase.Dollars(held.Balance-min(held.Balance, refill.Amount)))
			}
		}
		w.note("First withdrawing %s to your own ledger balance, for this fee and later ones. That takes as long as any withdrawal.", short)
		j.refilling = true
	}
	if err := w.Ledger.CoverFees(ctx, w.Secret, j.move); errors.Is(err, chain.NoFunds) {
		return fmt.Errorf("%w\nThe free withdrawal is spent. Wait for the next, or get ledger money at once with kestrel withdraw --fast", err)
	} else if err != nil {
		return err
	}
	status, err := w.checkChain(ctx)
	if err == nil {
		j.status = status
	}
	return err
}
