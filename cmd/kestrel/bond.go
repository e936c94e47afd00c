package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type bondCmd struct {
	Amount uint64 `arg:"" optional:"" type:"amount" help:"In dollars; without it, one bond."`
	signFlags
}

func (c *bondCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.Bond(ctx, c.Amount)
}
