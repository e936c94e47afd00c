package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// WholeBalance is the amount for a withdrawal of everything, and makes that withdrawal safe to retry. A name that has
// been paid keeps its amount. With no name, the withdrawal follows the account's last one, so
// commands that see the same balance make one payment, and the same balance on a later day makes another.
func (w *Wallet) WholeBalance(ctx context.Context) (uint64, error) {
	w.wholeBalance = true
	if amount, err := w.namedAmount(ctx); amount > 0 || err != nil {
		return amount, err
	}
	balance, err := w.newestBalance(ctx)
	if err != nil {
		return 0, err
	}
	amount, err := w.namedAmount(ctx) // Another machine may have made the payment meanwhile.
	return cmp.Or(amount, balance), err
}

// namedAmount is that of the payment with the wallet's reference. It is 0 if there is none, or if that has failed and is to be replaced.
func (w *Wallet) namedAmount(ctx context.Context) (_ uint64, err error) {
	if !w.named() {
		return 0, nil
	}
	j := new(job)
	if j.status, err = w.checkChain(ctx); err != nil {
		return 0, sentNothing(err)
	}
	p, err := w.namedPayment(ctx, j)
	if stop, ok := errors.AsType[*RepeatError](err); ok && !w.PrintOnly {
		err = errors.Join(err, w.report(stop, ""))
	}
	if err != nil {
		return 0, sentNothing(err)
	} else if p.Move == nil {
		return 0, nil
	}
	if w.Anew || w.Confirm != nil {
		if why, err := w.failure(ctx, j, p.Move); err != nil {
			return 0, sentNothing(err)
		} else if why != "" {
			return 0, nil
		}
	}
	w.keptAmount = true
	return max(p.Move.Value().Units, 1), nil // A move of another kind or asset is refused when it is compared.
}

// newestBalance is what the account holds after its last withdrawal, which it has an unnamed one follow.
func (w *Wallet) newestBalance(ctx context.Context) (uint64, error) {
	account, err := w.purse(ctx, w.holder(w.Key()))
	if err != nil {
		return 0, sentNothing(err)
	}
	last, height, err := w.lastWithdrawals(ctx)
	if err != nil {
		return 0, sentNothing(err)
	}
	if !w.named() && w.After == (chain.MoveID{}) {
		w.After = last[0]
	}
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	for {
		answer, err := w.agreedBalance(ctx, account.Account)
		switch {
		case err == nil && answer.Unconfirmed != nil && answer.Unconfirmed.Height >= height:
			return answer.Unconfirmed.Held(), nil
		case err != nil && ctx.Err() == nil:
			return 0, sentNothing(fmt.Errorf("asking for the balance: %w", err))
		case !wait.For(ctx, askAgainAfter):
			return 0, sentNothing(errors.New("no watcher has executed the newest block, so the balance is not known; try again, or give an amount"))
		}
	}
}

// lastWithdrawals gives the account's newest two, as of a height. Those that the ledger lacks are zero.
func (w *Wallet) lastWithdrawals(ctx context.Context) (ids [2]chain.MoveID, height uint64, err error) {
	list, err := ask(ctx, w, func(ctx context.Context) (*api.WithdrawalsResponse, error) {
		return w.Ledger.WithdrawalsOf(ctx, w.holder(w.Key()), chain.MoveID{}, 2)
	})
	for i := range min(len(list.GetWithdrawals()), len(ids)) {
		err = cmp.Or(err, ids[i].UnmarshalText([]byte(list.Withdrawals[i].Id)))
	}
	return ids, list.GetHeight(), err
}

// NothingToWithdraw ends a withdrawal of everything from an empty account. This may be the retry of the one that
// emptied it, so if it is to wait, it waits for that.
func (w *Wallet) NothingToWithdraw(ctx context.Context, move chain.Withdraw, untilFinal bool) error {
	if w.PrintOnly {
		return errors.New("the account holds nothing in Kestrel, so there is no request to print")
	}
	w.note("The account holds nothing in Kestrel, so nothing was sent.")
	if untilFinal && !w.named() {
		if last, same, err := w.lastIsLike(ctx, move); err != nil {
			return err
		} else if same {
			w.note("Its last withdrawal is %s.", last)
			return w.Track(ctx, last, true)
		}
	}
	return w.report(struct {
		Amount uint64 `json:"amount"`
	}{}, "")
}

// lastIsLike reports whether the account's last withdrawal has the reference that this command would have given it.
func (w *Wallet) lastIsLike(ctx context.Context, move chain.Withdraw) (id chain.MoveID, same bool, _ error) {
	last, _, err := w.lastWithdrawals(ctx)
	if err != nil || last[0] == (chain.MoveID{}) {
		return id, false, err
	}
	saved, err := ask(ctx, w, func(ctx context.Context) (*api.MoveResponse, error) { return w.Ledger.Move(ctx, last[0]) })
	asked := chain.WithSum(move, w.Asset.Of(saved.GetMove().Value().Units).Sum())
	return last[0], saved.GetMove().GetReference() == w.referenceAfter(&job{asked: asked}, last[1].String()).String(), err
}
