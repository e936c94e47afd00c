package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type payPageCmd struct {
	Epoch uint64 `arg:"" help:"A confirmed epoch."`
	Page  uint32 `arg:"" help:"A page of its outbox; kestrel status says which holds a withdrawal."`
	signFlags
}

func (c *payPageCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.PayPage(ctx, c.Epoch, c.Page)
}
