package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
)

type withdrawCmd struct {
	Amount uint64     `arg:"" type:"amount" help:"In dollars, such as 25.00."`
	To     *chain.Key `placeholder:"ADDRESS" env:"-" help:"Whom to pay on the ledger, if not yourself."`
	Wait   bool       `help:"Show each stage until it is paid or rejected."`
	signFlags
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	w, err := c.signer()
	if err != nil {
		return err
	}
	to, err := c.orOwn(c.To)
	if err != nil {
		return err
	}
	return w.Withdraw(ctx, chain.Withdraw{To: to, Amount: c.Amount}, c.Wait)
}
