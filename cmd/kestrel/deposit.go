package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type depositCmd struct {
	Amount uint64     `arg:"" type:"amount" help:"In dollars, such as 25.00."`
	To     *chain.Key `placeholder:"ADDRESS" env:"-" help:"Whom to credit in Kestrel, if not yourself."`
	alarmFlags
	signFlags
}

func (c *depositCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	to, err := c.orOwn(c.To)
	if err != nil {
		return err
	}
	providers, err := c.providers(c.CA, w)
	if err != nil {
		return err
	}
	return w.Deposit(ctx, chain.Deposit{To: to, Amount: c.Amount}, providers)
}
