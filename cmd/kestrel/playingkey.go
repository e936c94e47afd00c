package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type playingKeyCmd struct {
	Address chain.Key `arg:"" help:"The address of the new playing key. The move is signed with the key of the seat's owner."`
	signFlags
}

func (c *playingKeyCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.Rekey(ctx, c.Address)
}
