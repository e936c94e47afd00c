package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type unbondCmd struct {
	Amount uint64 `arg:"" optional:"" type:"amount" help:"In dollars; without it, the whole stake."`
	signFlags
}

func (c *unbondCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.Unbond(ctx, c.Amount)
}
