package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// WholeBalance is the amount for a withdrawal of everything, and makes that withdrawal safe to retry. A name that has
// been paid keeps its amount. With no name, the withdrawal follows the account's last one, so
// commands that see the same balance make one payment, and the same balance on a later day makes another.
func (w *Wallet) WholeBalance(ctx context.Context) (uint64, error) {
	if w.named() {
		earlier, err := w.lookUp(ctx, client.Order{Reference: chain.HashReference(w.Key(), w.Reference)})
		if err != nil {
			return 0, sentNothing(err)
		} else if earlier != nil {
			return max(earlier.Amount, 1), nil // A move of another kind is refused when it is compared.
		}
	}
	account, err := w.account(ctx, w.Key())
	if err != nil {
		return 0, sentNothing(err)
	}
	last, height, err := w.lastWithdrawal(ctx)
	if err != nil {
		return 0, sentNothing(err)
	}
	if !w.named() && w.After == (chain.MoveID{}) {
		w.After = last
	}
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	for {
		answer, err := w.inKestrel(ctx, account.Account)
		switch {
		case err == nil && answer.Unconfirmed != nil && answer.Unconfirmed.Height >= height:
			return answer.Unconfirmed.Balance, nil
		case err != nil && ctx.Err() == nil:
			return 0, sentNothing(fmt.Errorf("asking for the balance: %w", err))
		case !wait.For(ctx, askAgainAfter):
			return 0, sentNothing(errors.New("no watcher has executed the newest block, so the balance is not known; try again, or give an amount"))
		}
	}
}

// lastWithdrawal is zero if the ledger keeps none of the account's, as of a height.
func (w *Wallet) lastWithdrawal(ctx context.Context) (id chain.MoveID, height uint64, err error) {
	list, err := ask(ctx, w, func(ctx context.Context) (*api.WithdrawalsResponse, error) {
		return w.Ledger.Withdrawals(ctx, w.Key(), chain.MoveID{}, 1)
	})
	if len(list.GetWithdrawals()) > 0 {
		err = id.UnmarshalText([]byte(list.Withdrawals[0].Id))
	}
	return id, list.GetHeight(), err
}

// NothingToWithdraw ends a withdrawal of everything from an empty account. This may be
// the retry of the one that emptied it, so if it is to wait, it waits for the account's last.
func (w *Wallet) NothingToWithdraw(ctx context.Context, untilFinal bool) error {
	if w.PrintOnly {
		return errors.New("the account holds nothing in Kestrel, so there is no request to print")
	}
	last, _, err := w.lastWithdrawal(ctx)
	if err != nil {
		return err
	}
	w.note("The account holds nothing in Kestrel, so nothing was sent.")
	if !untilFinal || last == (chain.MoveID{}) {
		return w.report(struct {
			Amount uint64 `json:"amount"`
		}{}, "")
	}
	w.note("Its last withdrawal is %s.", last)
	return w.Track(ctx, last, true)
}
