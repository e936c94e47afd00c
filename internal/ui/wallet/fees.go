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
	short, err := ask(ctx, w, func(ctx context.Context) (uint64, error) { return w.Ledger.FeeShortfall(ctx, w.Key(), j.move) })
	if err != nil || short == 0 {
		return err
	}
	if w.PrintOnly {
		return fmt.Errorf("--print sends nothing, so first withdraw %s for fees yourself", phrase.Dollars(short))
	}
	if _, amount := chain.Money(j.move); len(w.Watchers) > 0 && !w.Force {
		if held := w.balanceInKestrel(ctx, amount+short, j.status.Height); held != nil && held.Balance < amount+short {
			return fmt.Errorf("the account holds %s in Kestrel, of which %s must go to the ledger for fees; give a lower amount, or withdraw all",
				phrase.Dollars(held.Balance), phrase.Dollars(short))
		}
	}
	w.note("First withdrawing %s to your own ledger balance, for this fee and later ones. That takes as long as any withdrawal.", phrase.Dollars(short))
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
