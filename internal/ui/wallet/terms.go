package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// advicePatience is how long a command waits for a balance that it can do without.
const advicePatience = 3 * time.Second

var errDeclined = errors.New("you did not agree to it")

// agree shows the owner what is about to be signed, and asks, if there is anyone to ask.
// A shell may have changed the amount, as when it turns $25.00 into 5.00.
func (w *Wallet) agree(ctx context.Context, j *job, costs string) error {
	if j.order == nil && j.replaces != nil {
		w.note("This is a new payment. An earlier run asked for the same, but its %s.", j.replaces.failure())
	}
	if w.Confirm == nil {
		return nil
	}
	to, _ := chain.Money(j.move)
	own := ""
	if to == w.Key() {
		own = ", which is your own account"
	}
	if !w.Confirm(ctx, fmt.Sprintf("This is %s%s,\non the chain %q.\n%s\nSign it?", describeMove(j.move), own, j.status.Name, costs)) {
		return errDeclined
	}
	return nil
}

// usualTerms says what a move costs that bids the going rate.
func (w *Wallet) usualTerms(j *job) string {
	c := j.status.Constants
	fee := "Its fee is " + phrase.Dollars(c.GetMoveFee())
	switch m := j.move.(type) {
	case chain.Withdraw:
		fee += ", or nothing for the first of an epoch that has no tip"
	case chain.Rekey:
		fee += ", or nothing for a seat's first of an epoch"
	case chain.Unstake:
		fee += fmt.Sprintf(". The money reaches your balance after %d blocks, and whatever is still unbonding waits with it", c.GetUnbondBlocks())
	case chain.Pay:
		fee += fmt.Sprintf(". If it opens an account, that now costs %s more, and it will pay at most %s",
			phrase.Dollars(j.status.AccountPrice), phrase.Dollars(m.MaxAccountFee))
	}
	return fmt.Sprintf("%s.\nIf blocks are crowded it tips up to %s. Both come from your ledger balance.", fee, phrase.Dollars(w.Ledger.MaxTip()))
}

// overdraft says so if a watcher expects Kestrel to reject a move, and is otherwise
// empty. That is only the watcher's word, so it must not keep anyone from their money.
func (w *Wallet) overdraft(ctx context.Context, move chain.Move) string {
	if kind := move.Kind(); kind != chain.KindWithdraw && kind != chain.KindTransfer || len(w.Watchers) == 0 {
		return ""
	}
	brief := *w
	brief.Timeout = min(w.Timeout, advicePatience)
	var newest *api.UnconfirmedBalance
	if account, err := brief.account(ctx, w.Key()); err == nil {
		answer, _ := brief.inKestrel(ctx, account.Account) // Without an answer, there is nothing to warn of.
		newest = answer.GetUnconfirmed()
	}
	_, amount := chain.Money(move)
	if newest == nil || amount <= newest.Balance {
		return ""
	}
	return fmt.Sprintf("this is an overdraft. As of block %d, which is unconfirmed, the account holds %s in Kestrel, so Kestrel will reject %s",
		newest.Height, phrase.Dollars(newest.Balance), phrase.Dollars(amount))
}

var nouns = map[string]string{
	"pay": "a payment", "withdraw": "a withdrawal", "unstake": "a return of stake", "pay_page": "the payout of a page", "prove": "a proof",
	"rekey": "a change of playing key",
}

// describe writes, for example, "a transfer of $25.00 to kes1...".
func describe(m *api.Move) string {
	text := cmp.Or(nouns[m.Kind], "a "+m.Kind)
	if m.Amount > 0 {
		text += " of " + phrase.Dollars(m.Amount)
	}
	if to := cmp.Or(m.To, m.PlayingKey); to != "" {
		text += " to " + to
	}
	return text
}

func describeMove(move chain.Move) string {
	to, amount := chain.Money(move)
	if rekey, ok := move.(chain.Rekey); ok {
		to = rekey.Key
	}
	m := &api.Move{Kind: move.Kind().String(), Amount: amount}
	if to != (chain.Key{}) {
		m.To = to.String()
	}
	return describe(m)
}
