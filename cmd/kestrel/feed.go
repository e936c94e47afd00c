package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type feedCmd struct {
	Account *chain.Key `arg:"" optional:"" help:"Whose, if not your own."`
	After   string     `placeholder:"CURSOR" env:"-" help:"List only those after the one with this cursor, or after the block with this height."`
	walletFlags
}

func (c *feedCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	key, err := c.orOwn(c.Account)
	if err != nil {
		return err
	}
	return w.Feed(ctx, key, c.After)
}
