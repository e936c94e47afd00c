package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type transferCmd struct {
	To     chain.Key `arg:"" help:"The recipient's address."`
	Amount amount    `arg:"" help:"Such as 25.00, in dollars or in --asset."`
	assetFlag
	recipientFlags
	feeFlag
	signFlags
}

func (c *transferCmd) Validate() error { return c.check(c.Amount) }

func (c *transferCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	w.FeeFromKestrel = c.FeeFromKestrel
	move, err := c.withAmount(ctx, w, chain.Transfer{To: c.To, Tag: c.use(w)}, c.Amount)
	if err != nil {
		return err
	}
	return w.Send(ctx, move)
}
