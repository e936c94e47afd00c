package main

import "context"

type unbondCmd struct {
	Amount uint64 `arg:"" optional:"" type:"amount" help:"In dollars; without it, the whole stake."`
	signFlags
}

func (c *unbondCmd) Run(ctx context.Context) error {
	w, err := c.signer()
	if err != nil {
		return err
	}
	return w.Unbond(ctx, c.Amount)
}
