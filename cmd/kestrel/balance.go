package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
)

type balanceCmd struct {
	Account *chain.Key `arg:"" optional:"" help:"Whose, if not your own."`
	walletFlags
}

func (c *balanceCmd) Run(ctx context.Context) error {
	key, err := c.orOwn(c.Account)
	if err != nil {
		return err
	}
	w, err := c.reader()
	if err != nil {
		return err
	}
	return w.Balance(ctx, key)
}
