package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type payCmd struct {
	To            chain.Key `arg:"" help:"The recipient's address."`
	Amount        uint64    `arg:"" type:"amount" help:"In dollars, such as 25.00."`
	MaxAccountFee uint64    `type:"amount" placeholder:"DOLLARS" help:"The most to pay for opening the recipient's account. By default, a quarter more than the present price."`
	signFlags
}

func (c *payCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.Send(ctx, chain.Pay{To: c.To, Amount: c.Amount, MaxAccountFee: c.MaxAccountFee})
}
