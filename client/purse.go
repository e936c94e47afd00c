package client

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// Assets lists dollars and all the other assets, by their numbers.
func (c *Client) Assets(ctx context.Context) (*api.AssetsResponse, error) {
	return query(ctx, c, api.LedgerClient.Assets, &api.AssetsRequest{})
}

// Purse is Account for a key's account of any asset.
func (c *Client) Purse(ctx context.Context, key chain.Key, asset chain.AssetID) (*api.AccountResponse, error) {
	request := &api.AccountRequest{By: &api.AccountRequest_Key{Key: key.String()}}
	if !asset.IsZero() {
		request.Asset = asset.String()
	}
	return query(ctx, c, api.LedgerClient.Account, request)
}
