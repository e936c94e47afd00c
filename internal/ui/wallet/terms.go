package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// advicePatience is how long a command waits for a balance that it can do without.
const advicePatience = 3 * time.Second

var errDeclined = errors.New("you did not agree to it")

// agree shows the owner what is about to be signed, and asks, if there is anyone to ask.
// A shell may have changed the amount, as when it turns $25.00 into 5.00.
func (w *Wallet) agree(ctx context.Context, j *job, costs string) error {
	if w.Confirm == nil {
		return nil
	}
	to, _ := chain.Money(j.move)
	own := ""
	if to == w.Key() {
		own = ", which is your own account"
	}
	question, refusal := "Sign it?", errDeclined
	if j.repeats != nil {
		question, refusal = j.repeats.what+"\nSign another?", j.repeats
	}
	if !w.Confirm(ctx, fmt.Sprintf("This is %s%s,\non the chain %q.\n%s\n%s", w.describeMove(j.move), own, j.status.Name, costs, question)) {
		return refusal
	}
	j.repeats = nil
	return nil
}

// usualTerms says what a move costs that bids the going rate.
func (w *Wallet) usualTerms(j *job) string {
	c := j.status.Constants
	fee, source := "Its fee is "+phrase.Dollars(c.GetMoveFee()*chain.Units(j.move)), "your ledger balance"
	switch m := j.move.(type) {
	case chain.Withdraw:
		fee += ", or nothing for the first in each " + freePeriod(c) + " that has no tip"
	case chain.Rekey:
		fee += ", or nothing for a seat's first in each " + freePeriod(c)
	case chain.Unstake:
		source = "the stake that leaves"
		fee += fmt.Sprintf(". The money reaches your balance after %d blocks, and whatever is still unbonding waits with it", c.GetUnbondBlocks())
	case chain.Pay:
		if m.To == chain.Escrow {
			fee += ". This is a top-up of the escrow, which is credited to nobody and never comes back"
		}
	}
	if to, _ := chain.Money(j.move); client.AccountFeeLimit(j.move) > 0 && to != chain.Escrow {
		fee += fmt.Sprintf(". If it opens an account, that now costs %s more, and it will pay at most %s",
			phrase.Dollars(j.status.AccountPrice), phrase.Dollars(client.AccountFeeLimit(j.move)))
		if !chain.Recipient(j.move).Asset.IsZero() {
			fee += ". A key that has no account at all needs two"
		}
	}
	return fmt.Sprintf("%s.\nIf blocks are crowded it tips up to %s. Both come from %s.", fee+roomTerms(j), phrase.Dollars(w.Ledger.MaxTip()), source)
}

// freePeriod says how often a free withdrawal or rekey comes.
func freePeriod(c *api.Constants) string {
	if c.Chain().Continuous() {
		return fmt.Sprintf("period of %d blocks", c.EpochBlocks)
	}
	return "epoch"
}

// checkOverdraft stops a move that a watcher expects Kestrel to reject, unless its owner is there to be asked.
// That is only the watcher's word, so with Force, or if the watcher is behind, it is only a warning. So it is if nothing is to be sent.
func (w *Wallet) checkOverdraft(ctx context.Context, j *job) error {
	if kind := j.move.Kind(); kind != chain.KindWithdraw && kind != chain.KindTransfer || len(w.Watchers) == 0 {
		return nil
	}
	amount := w.shown(chain.SumOf(j.move))
	newest := w.balanceInKestrel(ctx, amount.Sum(), j.status.Height)
	if newest == nil || amount.Units <= newest.Held() {
		return nil
	}
	warning := fmt.Sprintf("this is an overdraft. As of block %d, which is unconfirmed, the account holds %s in Kestrel, so Kestrel will reject %s",
		newest.Height, amount.Asset.Of(newest.Held()), amount)
	if w.Confirm == nil && !w.Force && !w.PrintOnly && newest.Height >= j.status.Height {
		return fmt.Errorf("%s. That is a watcher's word; to send it all the same, pass --force", warning)
	}
	w.note("Warning: %s.", warning)
	return nil
}

// balanceInKestrel is the newest that a watcher gives, or nil. If that is less than a sum, it waits a little for one as of a height.
func (w *Wallet) balanceInKestrel(ctx context.Context, sum chain.Sum, height uint64) (newest *api.UnconfirmedBalance) {
	ctx, cancel := context.WithTimeout(ctx, advicePatience)
	defer cancel()
	account, err := w.purse(ctx, chain.Holder{Key: w.Key(), Asset: sum.Asset})
	if err != nil {
		return nil
	}
	brief := *w
	brief.Timeout = min(w.Timeout, advicePatience)
	for {
		answer, err := brief.inKestrel(ctx, account.Account)
		if err != nil {
			return newest
		}
		newest = answer.Unconfirmed
		if newest == nil || sum.Units <= newest.Held() || newest.Height >= height || !wait.For(ctx, askAgainAfter) {
			return newest
		}
	}
}

// checkSeat warns of an unstake that gives up the seat. If the amount does not show that, the owner must agree, or say --force.
func (w *Wallet) checkSeat(ctx context.Context, j *job) error {
	seat, err := w.seat(ctx)
	if err != nil {
		return err
	}
	_, amount := chain.Money(j.move)
	bond := j.status.Constants.GetBond()
	if amount == chain.WholeStake {
		w.note("Warning: this gives up your seat. Claims lock %s of your stake, which begins unbonding once they are confirmed.\n%s",
			phrase.Dollars(seat.GetLocked()), untilVacated)
	}
	if amount > seat.GetStake() || seat.GetStake()-amount >= bond {
		return nil
	}
	warning := fmt.Sprintf("this gives up your seat, which needs a stake of %s. All of your %s will be unbonded, less this move's fee",
		phrase.Dollars(bond), phrase.Dollars(seat.GetStake()))
	if amount < seat.GetStake() && w.Confirm == nil && !w.Force {
		return fmt.Errorf("%s. If you mean that, leave the amount out, or pass --force", warning)
	}
	w.note("Warning: %s.\n%s", warning, untilVacated)
	return nil
}

// untilVacated is for an owner who leaves. The seat outlasts its stake, and withdrawals need its votes meanwhile.
const untilVacated = "Keep your validator running until kestrel balance shows no seat. If it stops sooner, everyone's withdrawals wait for it.\n" +
	"If another seat takes over from yours, keep it running until that one has voted too, since nobody may defend the bridge otherwise.\n" +
	"This waits for both: kestrel safe-to-stop HOST:PORT --successor ADDRESS --wait"

var nouns = map[string]string{
	"pay": "a payment", "withdraw": "a withdrawal", "unstake": "a return of stake", "pay_page": "the payout of a page", "prove": "a proof",
	"rekey": "a change of playing key", "deploy": "a deployment", "room": "a purchase of room",
	"list_asset": "the listing of an asset", "set_issuer": "a change of issuer",
}

// describe writes, for example, "a transfer of $25.00 to kes1...".
func describe(m *api.Move) string {
	text := cmp.Or(nouns[m.PlainKind()], "a "+m.PlainKind())
	if m.AsksWholeStake() {
		text += " in full"
	} else if amount := m.Value(); amount.Units > 0 {
		text += " of " + amount.String()
	}
	if to := cmp.Or(m.To, m.PlayingKey); to != "" {
		text += " to " + to
	}
	if m.App != "" {
		text += map[string]string{"call": " to", "deploy": " of", "room": " for"}[m.PlainKind()] + " application " + m.App
	}
	if m.Tag != "" {
		text += fmt.Sprintf(" with the tag %q", m.Tag)
	}
	return text
}

func (w *Wallet) describeMove(move chain.Move) string {
	switch m := move.(type) {
	case chain.Call:
		return w.describeCall(m)
	case chain.Deploy:
		return fmt.Sprintf("a deployment of an image of %d bytes, with room for %d cells", len(m.Image), m.Storage())
	case chain.BuyRoom:
		return fmt.Sprintf("a purchase of %d cells for application %s", m.Room.Cells, m.App)
	}
	to := chain.Recipient(move).Key
	if rekey, ok := move.(chain.Rekey); ok {
		to = rekey.Key
	}
	m := &api.Move{Tag: string(chain.ExtrasOf(move).Tag)}
	m.SetKindAndValue(move.Kind(), w.shown(chain.SumOf(move)))
	if to != (chain.Key{}) {
		m.To = to.String()
	}
	return describe(m)
}
