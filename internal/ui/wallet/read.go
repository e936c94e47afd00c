package wallet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

type balance struct {
	Key    chain.Key `json:"key"`
	Height uint64    `json:"height"`
	Ledger uint64    `json:"ledger"`
	Stake  uint64    `json:"stake"`
	Locked uint64    `json:"locked"`

	PlayingKey   string `json:"playing_key,omitempty"`
	Unbonding    uint64 `json:"unbonding,omitempty"`
	UnbondingDue uint64 `json:"unbonding_due,omitempty"`
	Leaving      bool   `json:"leaving,omitempty"` // The seat has been given up, and is not yet vacated.

	// If a watcher was named: the balance in Kestrel, and the epoch that it is from.
	Kestrel *uint64 `json:"kestrel,omitempty"`
	Epoch   *uint64 `json:"epoch,omitempty"`
	// And as of the newest block, if the watcher has executed that far.
	Unconfirmed *uint64 `json:"unconfirmed,omitempty"`

	Purses []purseBalance `json:"purses,omitempty"`
}

// Balance reports what an account holds on the ledger and in Kestrel.
func (w *Wallet) Balance(ctx context.Context, key chain.Key) error {
	if !w.Asset.IsDollars() {
		return w.assetBalance(ctx, key)
	}
	answer, err := askOf(ctx, w, w.Ledger.Purses, key)
	if err != nil {
		return err
	} else if answer.Account == nil {
		return errNoAccount(key)
	}
	a := answer.Account
	b := balance{Key: key, Height: answer.Height, Ledger: a.Balance, Stake: a.Seat.GetStake(), Locked: a.Seat.GetLocked()}
	b.PlayingKey, b.Unbonding, b.UnbondingDue = a.Seat.GetPlayingKey(), a.Unbonding, a.UnbondingDue
	text := fmt.Sprintf("Account  %s\nLedger   %s, at block %d\n", key, phrase.Dollars(b.Ledger), b.Height)
	if b.Stake > 0 {
		text += fmt.Sprintf("Stake    %s, of which claims lock %s\nPlayer   %s\n", phrase.Dollars(b.Stake), phrase.Dollars(b.Locked), b.PlayingKey)
	}
	if b.Leaving = a.Seat != nil && (a.Seat.Resigned || b.Stake == 0); b.Leaving {
		text += "Seat     resigned, so it makes no more claims; keep its validator running until this line has gone\n"
	}
	if b.Unbonding > 0 {
		text += fmt.Sprintf("Leaving  %s, which block %d will add to the ledger balance\n", phrase.Dollars(b.Unbonding), b.UnbondingDue)
	}
	var held *api.BalanceResponse
	if len(w.Watchers) > 0 {
		if held, err = w.agreedBalance(ctx, a); err != nil {
			return err
		}
		if b.Kestrel, b.Epoch = &held.Balance, &held.Epoch; held.Unconfirmed != nil {
			b.Unconfirmed = &held.Unconfirmed.Balance
		}
	}
	var others string
	if b.Purses, others, err = w.otherBalances(ctx, answer.Purses); err != nil {
		return err
	}
	return w.report(b, text+describeHeld(w.Asset, held)+others)
}

// describeHeld has the lines for a balance in Kestrel, which is nil if no watcher is named.
func describeHeld(d chain.Denomination, inKestrel *api.BalanceResponse) string {
	if inKestrel == nil {
		return fmt.Sprintf("Kestrel  unknown: %v\n", errNoWatcher)
	}
	since := "at genesis, since no epoch is confirmed yet"
	if inKestrel.Epoch > 0 {
		since = fmt.Sprintf("after epoch %d, the last confirmed", inKestrel.Epoch)
	}
	newest := inKestrel.Unconfirmed
	if newest == nil {
		return fmt.Sprintf("Kestrel  %s, %s; later moves are not counted\n", d.Format(inKestrel.Held()), since)
	}
	return fmt.Sprintf("Kestrel  %s, %s\n         %s, unconfirmed, with every move up to block %d\n",
		d.Format(inKestrel.Held()), since, d.Format(newest.Held()), newest.Height)
}

// inKestrel is for advice alone. It asks the watchers in turn until one has executed the newest block. If none has, it gives the last answer.
func (w *Wallet) inKestrel(ctx context.Context, a *api.Account) (*api.BalanceResponse, error) {
	status, err := ask(ctx, w, w.Ledger.Status)
	if err != nil {
		return nil, err
	}
	var newest *api.BalanceResponse
	_, err = askWatchers(ctx, w, func(ctx context.Context, watcher *client.Watcher) (*api.BalanceResponse, error) {
		answer, err := watcher.NewestBalance(ctx, status.ChainID(), chain.Account(a.Index))
		if err != nil {
			return nil, err
		}
		if newest = answer; answer.Unconfirmed == nil {
			return nil, errors.New("it is behind")
		}
		return answer, nil
	})
	if newest == nil {
		return nil, err
	}
	return newest, nil
}

// Chain reports how the chain stands, with the alarms of the ledger, the watchers and some providers.
func (w *Wallet) Chain(ctx context.Context, providers ...*client.Watcher) error {
	s, err := w.status(ctx)
	alarms := w.alarms(ctx, s, providers)
	if err != nil {
		w.noteAlarms(alarms)
		return err
	}
	var text strings.Builder
	text.WriteString(describeAlarms(alarms))
	fmt.Fprintf(&text, "Chain    %s %q\nBlock    %d, at %s\n", s.Chain, s.Name, s.Height, clock(s.Time.AsTime()))
	if s.Trial {
		text.WriteString(trialLine + "\n")
	}
	if a := s.Amendments; a.GetNotice() != "" {
		fmt.Fprintf(&text, "Amending %s\n", strings.Join(append([]string{a.Notice}, a.Changes...), "\n         "))
	}
	for _, notice := range s.IssuerNotices {
		fmt.Fprintf(&text, "Issuer   %s\n", notice)
	}
	fmt.Fprintf(&text, "Epochs   %d is open, and %d confirmed", s.OpenEpoch, s.ConfirmedEpoch)
	if s.ConfirmedEpoch+1 < s.OpenEpoch {
		fmt.Fprintf(&text, "; %d is being decided", s.ConfirmedEpoch+1)
	}
	if later := int(s.OpenEpoch) - int(s.ConfirmedEpoch) - 2; later > 0 {
		fmt.Fprintf(&text, ", with %s", phrase.Count(later, "later one"))
	}
	if s.RecordedEpoch > 0 {
		fmt.Fprintf(&text, "; the state after %d is recorded", s.RecordedEpoch)
	}
	if len(s.UnpaidEpochs) > 0 {
		fmt.Fprintf(&text, "; withdrawals or refunds are still to be paid in %v", s.UnpaidEpochs)
	}
	fmt.Fprintf(&text, "\nEscrow   %s, for %d accounts\n", phrase.Dollars(s.Escrow), s.Accounts)
	if s.Assets > 0 {
		fmt.Fprintf(&text, "Assets   %s beside dollars, each with its own escrow; kestrel asset show lists them\n", phrase.Number(s.Assets))
	}
	text.WriteString(describeWitnessing(s))
	if s.Debts > 0 {
		fmt.Fprintf(&text, "Debts    %s is owed, and not paid; kestrel debts says to whom\n", phrase.Dollars(s.Debts))
	}
	if rates, err := ask(ctx, w, w.Ledger.Rates); err == nil { // the rest is worth showing without them
		fmt.Fprintf(&text, "Tips     %s for a slot, and %s for a call's unit\n", phrase.Dollars(rates.Slot), phrase.Dollars(rates.CallUnit))
	}
	if limit := s.Forecast.GetLimit(); limit != nil {
		fmt.Fprintf(&text, "Limit    %s\n", limit.Why)
	}
	switch f := s.Forecast; {
	case f.GetDelayed():
		fmt.Fprintf(&text, "Delayed  No time can be promised for a new withdrawal. %s\n", f.Why)
	case len(alarms.Raised) == 0:
		wait := time.Duration((f.GetExpected() - s.Height) * s.Constants.BlockTimeNs)
		fmt.Fprintf(&text, "Payouts  a withdrawal made now is expected in about %s\n", wait.Round(time.Second))
		within := fmt.Sprintf("%d + %d blocks of an epoch's close", s.Constants.Window, s.DisputeBound)
		if bound := s.Constants.Chain().Bounds().RequestBound; bound > 0 {
			within = fmt.Sprintf("%d blocks of the request", bound)
		}
		fmt.Fprintf(&text, "Promise  paid within %s, if one honest validator keeps within its budgets\n", within)
	}
	if awaited := s.Forecast.GetAwaited(); len(awaited) > 0 {
		fmt.Fprintf(&text, "Awaited  payouts cannot take seconds until these seats have signed:\n         %s\n", strings.Join(awaited, "\n         "))
	}
	if s.Constants.Chain().Voting() && !w.JSON {
		text.WriteString(w.troubledSeats(ctx))
	}
	if len(w.Watchers)+len(providers) == 0 {
		text.WriteString("Alarms   only a watcher can tell that a lie has won; name one with --watchers or KESTREL_WATCHERS\n")
	}
	return w.reportBeside(s, "alarms", alarms, text.String())
}

// Withdrawals reports the newest withdrawals that an account sent.
func (w *Wallet) Withdrawals(ctx context.Context, key chain.Key) error {
	answer, err := ask(ctx, w, func(ctx context.Context) (*api.WithdrawalsResponse, error) {
		return w.Ledger.WithdrawalsOf(ctx, w.holder(key), chain.MoveID{}, 0)
	})
	if err != nil {
		return err
	}
	var text strings.Builder
	heard := len(w.Watchers) > 0 && !w.JSON
	for _, d := range answer.Withdrawals {
		var v verdict
		if heard && !arrived(d) {
			if v = w.askEveryWatcher(ctx, d.Message); v.lost() {
				return v.err()
			}
			heard = v.answer != nil // A silent watcher must not cost its timeout for each line.
		}
		standing := strings.TrimSpace(d.Stage.Word() + " " + d.Rejection)
		switch {
		case d.Sale != nil:
			standing = "bought for " + d.Sale.ArrivedValue().String()
		case v.rejected() && v.answer != nil:
			standing += ", will be rejected: " + v.answer.Rejection
		case v.rejected():
			standing += ", and one watcher rejects it: " + v.objection
		case d.Overdue:
			standing += ", overdue"
		case d.Delayed:
			standing += ", delayed"
		}
		fmt.Fprintf(&text, "%s  epoch %d  %s  %s\n", d.Id, d.Epoch, d.Value(), standing)
	}
	if answer.More {
		text.WriteString("There are older ones, which the API's Withdrawals lists.\n")
	} else if answer.Floor > 1 {
		fmt.Fprintf(&text, "Any from before block %d are pruned, and not listed.\n", answer.Floor)
	} else if len(answer.Withdrawals) == 0 {
		fmt.Fprintf(&text, "The account has sent no withdrawals%s.\n", inAsset(w.Asset))
	}
	if err := w.report(answer, text.String()); err != nil || answer.More || !answer.OlderElsewhere {
		return err
	}
	return &PartialError{answer.Floor}
}
