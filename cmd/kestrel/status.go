package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
)

type statusCmd struct {
	ID      *chain.MoveID `arg:"" optional:"" help:"The id of any move. Without it, or a flag below, the chain is shown."`
	Wait    bool          `help:"Follow it to its end: a withdrawal until it is paid or rejected, another message until its epoch is confirmed."`
	Account *chain.Key    `xor:"list" help:"List the withdrawals of this account."`
	Mine    bool          `xor:"list" help:"List your own withdrawals."`
	walletFlags
}

func (c *statusCmd) Run(ctx context.Context) error {
	w, err := c.reader()
	switch {
	case err != nil:
		return err
	case c.ID != nil:
		return w.Track(ctx, *c.ID, c.Wait)
	case c.Account == nil && !c.Mine:
		return w.Chain(ctx)
	}
	key, err := c.orOwn(c.Account)
	if err != nil {
		return err
	}
	return w.Withdrawals(ctx, key)
}
