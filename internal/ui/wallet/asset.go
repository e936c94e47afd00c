package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// Denomination looks an asset up by its symbol or its id, or gives dollars if the name is empty.
// The wallet can then show that asset's sums in a move that it is yet to sign.
func (w *Wallet) Denomination(ctx context.Context, name string) (d chain.Denomination, err error) {
	if name == "" {
		return d, nil
	}
	d, err = askOf(ctx, w, w.Ledger.Denomination, name)
	if errors.Is(err, chain.UnknownAsset) {
		err = fmt.Errorf("no asset %.80q is listed on this chain; kestrel asset show lists those that are", name)
	} else if err == nil {
		w.denominations = append(w.denominations, d)
		w.bySymbol = w.bySymbol || !d.IsDollars() && !strings.EqualFold(name, d.ID.String())
	}
	return d, err
}

// checkSymbols refuses another try of a payment whose asset a restore has lost, unless the command names its assets by their ids.
// The symbol may have gone to another asset since, with other decimals or another issuer.
func (w *Wallet) checkSymbols(ctx context.Context, j *job) error {
	if !w.bySymbol {
		return nil
	}
	for _, k := range j.tries {
		for _, id := range []chain.AssetID{chain.SumOf(k.Move).Asset, chain.Recipient(k.Move).Asset} {
			if id.IsZero() || slices.ContainsFunc(w.denominations, func(d chain.Denomination) bool { return d.ID == id }) {
				continue
			}
			_, err := askOf(ctx, w, w.Ledger.Denomination, id.String())
			if errors.Is(err, chain.UnknownAsset) {
				return fmt.Errorf("an earlier try of this payment was in the asset %s, which the ledger no longer lists, since it has been restored\n"+
					"Its symbol may now be another's. To pay in that, name it by its id, which kestrel asset show gives", id)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// UseAsset makes the named asset the one that the command is about.
func (w *Wallet) UseAsset(ctx context.Context, name string) (err error) {
	w.Asset, err = w.Denomination(ctx, name)
	return err
}

// shown is a sum as people read it. One whose asset has not been looked up is shown in bare units, with the asset's id.
func (w *Wallet) shown(sum chain.Sum) chain.Amount {
	if sum.Asset.IsZero() {
		return chain.Denomination{}.Of(sum.Units)
	}
	if at := slices.IndexFunc(w.denominations, func(d chain.Denomination) bool { return d.ID == sum.Asset }); at >= 0 {
		return w.denominations[at].Of(sum.Units)
	}
	return chain.Denomination{ID: sum.Asset, Symbol: "units of asset " + sum.Asset.String()}.Of(sum.Units)
}

func (w *Wallet) holder(key chain.Key) chain.Holder { return chain.Holder{Key: key, Asset: w.Asset.ID} }

// purse is account for any asset.
func (w *Wallet) purse(ctx context.Context, h chain.Holder) (*api.AccountResponse, error) {
	if h.Asset.IsZero() {
		return w.account(ctx, h.Key)
	}
	answer, err := ask(ctx, w, func(ctx context.Context) (*api.AccountResponse, error) { return w.Ledger.Purse(ctx, h.Key, h.Asset) })
	if err == nil && answer.Account == nil {
		err = fmt.Errorf("%s has no account in %s; one is opened when that asset is first sent to it", h.Key, answer.Asset.Chain().Name())
	}
	return answer, err
}

// listed is the command's asset as it now stands, or nil for dollars.
func (w *Wallet) listed(ctx context.Context) (*api.Asset, error) {
	if w.Asset.IsDollars() {
		return nil, nil //nolint:nilnil // The status says all that is needed of dollars.
	}
	return askOf(ctx, w, w.Ledger.Asset, w.Asset.ID.String())
}

// inAsset gives the words " in EUR", or nothing for dollars.
func inAsset(d chain.Denomination) string {
	if d.IsDollars() {
		return ""
	}
	return " in " + d.Symbol
}
