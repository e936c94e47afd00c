package wallet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// purseBalance is what a key holds of another asset than dollars. It shares no name of a sum with balance, whose are cents.
type purseBalance struct {
	Asset assetJSON `json:"asset"`
	// Index is that of the purse's account. It is nil if the key has none.
	Index  *uint32 `json:"index,omitempty"`
	Ledger uint64  `json:"ledger_units,string"`

	// These are as in balance.
	Kestrel     *uint64 `json:"kestrel_units,omitempty,string"`
	Epoch       *uint64 `json:"epoch,omitempty"`
	Unconfirmed *uint64 `json:"unconfirmed_units,omitempty,string"`
}

// assetJSON has the fields of the API's Denomination.
type assetJSON struct {
	ID       chain.AssetID `json:"id"`
	Symbol   string        `json:"symbol"`
	Decimals uint8         `json:"decimals"`
}

// readPurse also gives the watchers' answer, or nil if none is named.
func (w *Wallet) readPurse(ctx context.Context, a *api.Account) (purseBalance, *api.BalanceResponse, error) {
	b := purseBalance{Asset: assetJSON(a.Asset.Chain()), Index: &a.Index, Ledger: a.Units}
	if len(w.Watchers) == 0 {
		return b, nil, nil
	}
	held, err := w.agreedBalance(ctx, a)
	if err != nil {
		return b, nil, err
	}
	b.Kestrel, b.Epoch = &held.Units, &held.Epoch
	if held.Unconfirmed != nil {
		b.Unconfirmed = &held.Unconfirmed.Units
	}
	return b, held, nil
}

// otherBalances has a line for each purse that holds something, or may.
func (w *Wallet) otherBalances(ctx context.Context, purses []*api.Account) ([]purseBalance, string, error) {
	all, lines := make([]purseBalance, len(purses)), make([]string, len(purses))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(pursesAtOnce)
	quiet := *w // Any watcher that is silent has been named for the dollars.
	quiet.Notes = io.Discard
	for i, a := range purses {
		asking.Go(func() (err error) {
			all[i], _, err = quiet.readPurse(ctx, a)
			lines[i] = all[i].line()
			return err
		})
	}
	err := asking.Wait()
	return all, strings.Join(lines, ""), err
}

// Anyone can open a purse of each asset for a key, so they are not asked for one by one.
const pursesAtOnce = 8

func (b purseBalance) line() string {
	switch d, newest := chain.Denomination(b.Asset), cmp.Or(b.Unconfirmed, b.Kestrel); {
	case newest == nil:
		return fmt.Sprintf("Also     %s on the ledger\n", d.Of(b.Ledger))
	case b.Ledger > 0 || *newest > 0:
		return fmt.Sprintf("Also     %s on the ledger, and %s in Kestrel\n", d.Of(b.Ledger), d.Of(*newest))
	}
	return ""
}

// assetBalance is Balance for another asset than dollars.
func (w *Wallet) assetBalance(ctx context.Context, key chain.Key) error {
	answer, err := w.purse(ctx, w.holder(key))
	if answer == nil {
		return err
	}
	b := struct {
		Key    chain.Key `json:"key"`
		Height uint64    `json:"height"`
		purseBalance
	}{Key: key, Height: answer.Height}
	text := fmt.Sprintf("Account  %s\nLedger   %s, at block %d\n", key, w.Asset.Format(answer.Account.GetUnits()), b.Height)
	if answer.Account == nil {
		b.purseBalance = purseBalance{Asset: assetJSON(w.Asset), Kestrel: new(uint64), Unconfirmed: new(uint64)}
		return w.report(b, text+fmt.Sprintf("Kestrel  %s, since it has never held any\n", w.Asset.Format(0)))
	}
	var held *api.BalanceResponse
	if b.purseBalance, held, err = w.readPurse(ctx, answer.Account); err != nil {
		return err
	}
	return w.report(b, text+describeHeld(w.Asset, held))
}
