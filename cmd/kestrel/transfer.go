package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type transferCmd struct {
	To     chain.Key `arg:"" help:"The recipient's address."`
	Amount uint64    `arg:"" type:"amount" help:"In dollars, such as 25.00."`
	recipientFlags
	feeFlag
	signFlags
}

func (c *transferCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	w.FeeFromKestrel = c.FeeFromKestrel
	return w.Send(ctx, chain.Transfer{To: c.To, Amount: c.Amount, Tag: c.use(w)})
}
