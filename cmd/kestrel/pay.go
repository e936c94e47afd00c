package main

import (
	"context"
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type payCmd struct {
	To     payee  `arg:"" help:"The recipient's address, or the word escrow for a top-up, which covers a shortfall and never comes back."`
	Amount amount `arg:"" help:"Such as 25.00, in dollars or in --asset."`
	assetFlag
	recipientFlags
	signFlags
}

// payee is an address, or the word for the escrow. Its address is refused, since whoever copies that expects to be credited.
type payee chain.Key

func (p *payee) UnmarshalText(text []byte) error {
	text = []byte(trimmed(string(text)))
	if string(text) == "escrow" {
		*p = payee(chain.Escrow)
		return nil
	}
	if err := (*chain.Key)(p).UnmarshalText(text); err != nil || chain.Key(*p) != chain.Escrow {
		return err
	}
	return errors.New("that is the escrow's address, and money that is paid to it is credited to nobody; " +
		"to move money into Kestrel, use kestrel deposit, and to top the escrow up for good, write the word escrow")
}

func (c *payCmd) Validate() error { return c.check(c.Amount) }

func (c *payCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	move, err := c.withAmount(ctx, w, chain.Pay{To: chain.Key(c.To), Tag: c.use(w)}, c.Amount)
	if err != nil {
		return err
	}
	return w.Send(ctx, move)
}
