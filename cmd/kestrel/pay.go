package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
)

type payCmd struct {
	To     chain.Key `arg:"" help:"The recipient's address."`
	Amount uint64    `arg:"" type:"amount" help:"In dollars, such as 25.00."`
	signFlags
}

func (c *payCmd) Run(ctx context.Context) error {
	w, err := c.signer()
	if err != nil {
		return err
	}
	return w.Send(ctx, chain.Pay{To: c.To, Amount: c.Amount})
}
