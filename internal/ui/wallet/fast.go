package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// WithdrawFast sells a withdrawal to one of the providers at some addresses, or says why
// none bought it. It gives up at most mostCost of the amount; 0 means client.DefaultMostCost.
func (w *Wallet) WithdrawFast(ctx context.Context, move chain.Withdraw, addrs []string, mostCost uint64) error {
	exit := client.FastExit{Amount: move.Amount, MostCost: mostCost}
	for _, addr := range addrs {
		p := client.DialProvider(addr, w.Dialling...)
		defer p.Close()
		exit.Providers = append(exit.Providers, p)
	}
	sell := func(ctx context.Context, j *job) (chain.Receipt, error) { return w.sell(ctx, j, exit) }
	return w.send(ctx, move, sell, func(receipt chain.Receipt) error { return w.Track(ctx, receipt.ID, true) })
}

var errPrinted = errors.New("it was only to be printed")

// sell is the courier of a fast withdrawal. It asks the owner again whenever less might arrive than was agreed.
func (w *Wallet) sell(ctx context.Context, j *job, exit client.FastExit) (chain.Receipt, error) {
	account, err := w.account(ctx, w.Key())
	if err != nil {
		return chain.Receipt{}, sentNothing(err)
	}
	exit.Chain, exit.Constants, exit.Seller = j.status.ChainID(), j.status.Constants.Chain(), chain.Account(account.Account.GetIndex())
	var agreed uint64 // the least that may arrive, once a copy has been signed
	receipt, err := w.Ledger.Sell(ctx, exit, func(ctx context.Context, terms client.Terms) (chain.Receipt, error) {
		if agreed == 0 || terms.Least < agreed {
			costs := fmt.Sprintf("At least %s will arrive, after the provider's fee, the ledger's fee and a tip of %s.", phrase.Dollars(terms.Least), phrase.Dollars(terms.Tip))
			if w.Confirm == nil {
				w.note("%s", costs)
			}
			if err := w.agree(ctx, j, costs); err != nil {
				return chain.Receipt{}, err
			}
			if err := w.commit(ctx, j); err != nil {
				return chain.Receipt{}, err
			}
			agreed = terms.Least
		}
		return w.submitQuoted(ctx, j, terms)
	})
	unsold, isUnsold := errors.AsType[*client.Unsold](err)
	switch {
	case errors.Is(err, errPrinted):
		return receipt, nil
	case isUnsold && unsold.Overdraft:
		return receipt, fmt.Errorf("it is an overdraft, say the providers, so it was not made:\n  %s", strings.Join(unsold.Why, "\n  "))
	case isUnsold:
		return receipt, fmt.Errorf("no provider bought it, so it was not made:\n  %s\n"+
			"To be paid in full in the usual way, run the command again without --fast. That cannot make it twice", strings.Join(unsold.Why, "\n  "))
	case agreed == 0:
		return receipt, sentNothing(err)
	}
	return receipt, w.explainFailure(j.order, receipt, err)
}

func (w *Wallet) submitQuoted(ctx context.Context, j *job, terms client.Terms) (chain.Receipt, error) {
	order, move := j.order.Order, j.move.(chain.Withdraw)
	move.Quotes = terms.Quotes
	order.Move = move
	e := order.Sign(w.Secret, terms.Tip)
	if w.PrintOnly {
		return chain.Receipt{}, cmp.Or(w.printRequest(e), errPrinted)
	}
	w.announce(j)
	receipts, err := ask(ctx, w, func(ctx context.Context) ([]chain.Receipt, error) { return w.Ledger.Submit(ctx, e) })
	if len(receipts) != 1 {
		return chain.Receipt{}, cmp.Or(err, errors.New("the answer does not hold one receipt"))
	}
	return receipts[0], nil
}
