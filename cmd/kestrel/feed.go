package main

import (
	"context"
	"os"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type feedCmd struct {
	Account *chain.Key `arg:"" optional:"" help:"Whose, if not your own."`
	After   string     `placeholder:"CURSOR" env:"-" help:"List only those after this cursor, as the last line gave it. A block's height will do until most replicas are first down."`

	// Follow and CSV change only how long the list goes on, and its form. They are off because the usual reader is a person who wants
	// one look. Turn them on to credit deposits, or for a spreadsheet. See journal/payouts.md.
	Follow bool `env:"-" help:"Go on listing events as they come, until interrupted."`
	CSV    bool `env:"-" name:"csv" help:"Print CSV, with money in decimals. Another asset has columns of its own."`
	assetFlag
	walletFlags
}

func (c *feedCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	key, err := c.orOwn(c.Account)
	if err != nil {
		return err
	}
	if err := c.useAsset(ctx, w); err != nil {
		return err
	}
	if c.CSV {
		w.Notes = os.Stderr
	}
	return w.Feed(ctx, key, c.After, wallet.FeedStyle{CSV: c.CSV, Follow: c.Follow})
}
