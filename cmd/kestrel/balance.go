package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type balanceCmd struct {
	Account *chain.Key `arg:"" optional:"" help:"Whose, if not your own."`
	assetFlag
	walletFlags
}

func (c *balanceCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	key, err := c.orOwn(c.Account)
	if err != nil {
		return err
	}
	if err := c.useAsset(ctx, w); err != nil {
		return err
	}
	return w.Balance(ctx, key)
}
