package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// Any move can be of another asset than dollars. Look the asset up once, and give the move its sum:
//
//	euros, err := c.Denomination(ctx, "EUR")
//	units, err := euros.Parse("25.00")
//	receipt, err := c.SendOnce(ctx, signer, "invoice-7", chain.WithSum(chain.Withdraw{To: to}, euros.Of(units).Sum()))
//
// A query that names no asset is of dollars. Each has a counterpart that takes one.

// Asset finds a listed asset, or dollars, by its symbol or its id. The error is chain.UnknownAsset if there is none.
func (c *Client) Asset(ctx context.Context, name string) (*api.Asset, error) {
	if name == "" {
		return nil, errors.New("the asset's name is empty; give a symbol or an id")
	}
	if new(chain.AssetID).UnmarshalText([]byte(name)) != nil {
		name = strings.ToUpper(name) // Every symbol is in capitals.
	}
	answer, err := query(ctx, c, api.LedgerClient.Assets, &api.AssetsRequest{Asset: name})
	if err != nil {
		return nil, err
	}
	for _, a := range answer.Assets {
		if isNamed(a.Denomination.Chain(), name) {
			return a, nil
		}
	}
	return nil, fmt.Errorf("%.80q: %w", name, chain.UnknownAsset)
}

// Denomination is Asset for a caller who needs only to read, write and send its sums. For dollars it asks nobody.
func (c *Client) Denomination(ctx context.Context, name string) (chain.Denomination, error) {
	if strings.EqualFold(name, chain.DollarSymbol) {
		return chain.Denomination{}, nil
	}
	a, err := c.Asset(ctx, name)
	return a.GetDenomination().Chain(), err
}

func isNamed(d chain.Denomination, name string) bool {
	return strings.EqualFold(name, d.Name()) || strings.EqualFold(name, d.ID.String()) || name == "" && d.IsDollars()
}

// assetField is an asset as a request names it.
func assetField(id chain.AssetID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}

var errOtherAsset = errors.New("the answer is in another asset than was asked for; the node may be too old to know assets")

// checkAsset refuses the answer of a node that has ignored the asset of a request, and so has answered in dollars.
func checkAsset(request, answer any) error {
	asked, names := request.(interface{ GetAsset() string })
	told, echoes := answer.(interface{ GetAsset() *api.Denomination })
	if names && echoes && !isNamed(told.GetAsset().Chain(), asked.GetAsset()) {
		return errOtherAsset
	}
	return nil
}

// Purses is Account, with all the key's accounts of other assets too.
func (c *Client) Purses(ctx context.Context, key chain.Key) (*api.AccountResponse, error) {
	return query(ctx, c, api.LedgerClient.Account, &api.AccountRequest{By: &api.AccountRequest_Key{Key: key.String()}, Purses: true})
}

// AccountsToOpen says how many accounts a move must open to pay a holder. It is 2 for another asset than dollars, if the key has none at all.
func (c *Client) AccountsToOpen(ctx context.Context, to chain.Holder) (uint64, error) {
	if answer, err := c.Purse(ctx, to.Key, to.Asset); err != nil || answer.Account != nil {
		return 0, err
	}
	if to.Asset.IsZero() {
		return 1, nil
	}
	forDollars, err := c.AccountsToOpen(ctx, chain.Holder{Key: to.Key})
	return 1 + forDollars, err
}

// mostAccounts is how many it takes to pay a key that has none. A purse needs a dollar account too.
func mostAccounts(asset chain.AssetID) uint64 {
	if asset.IsZero() {
		return 1
	}
	return 2
}

// payer is the account that pays for a move, or nil. That is the sender's dollar account, but
// a withdrawal of another asset uses the free one of its purse, so the result has that in place of its own.
func (c *Client) payer(ctx context.Context, sender chain.Key, move chain.Move) (*api.Account, error) {
	answer, err := c.Account(ctx, sender)
	asset := chain.SumOf(move).Asset
	if answer.GetAccount() == nil || asset.IsZero() || move.Kind() != chain.KindWithdraw {
		return answer.GetAccount(), err
	}
	purse, err := c.Purse(ctx, sender, asset)
	answer.Account.FreeWithdrawal = purse.GetAccount().GetFreeWithdrawal()
	return answer.Account, err
}
