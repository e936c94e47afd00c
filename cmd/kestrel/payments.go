package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
)

type paymentsCmd struct {
	Account *chain.Key `arg:"" optional:"" help:"Whose, if not your own."`
	After   string     `placeholder:"CURSOR" env:"-" help:"List only those after the one with this cursor."`
	walletFlags
}

func (c *paymentsCmd) Run(ctx context.Context) error {
	w, err := c.reader()
	if err != nil {
		return err
	}
	key, err := c.orOwn(c.Account)
	if err != nil {
		return err
	}
	return w.Payments(ctx, key, c.After)
}
