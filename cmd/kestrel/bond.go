package main

import "context"

type bondCmd struct {
	Amount uint64 `arg:"" optional:"" type:"amount" help:"In dollars; without it, one bond."`
	signFlags
}

func (c *bondCmd) Run(ctx context.Context) error {
	w, err := c.signer()
	if err != nil {
		return err
	}
	return w.Bond(ctx, c.Amount)
}
