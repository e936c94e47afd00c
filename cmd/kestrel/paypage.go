package main

import "context"

type payPageCmd struct {
	Epoch uint64 `arg:"" help:"A confirmed epoch."`
	Page  uint32 `arg:"" help:"A page of its outbox; kestrel status says which holds a withdrawal."`
	signFlags
}

func (c *payPageCmd) Run(ctx context.Context) error {
	w, err := c.signer()
	if err != nil {
		return err
	}
	return w.PayPage(ctx, c.Epoch, c.Page)
}
