package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type payCmd struct {
	To     payee  `arg:"" help:"The recipient's address, or the word escrow for a top-up, which covers a shortfall and never comes back."`
	Amount uint64 `arg:"" type:"amount" help:"In dollars, such as 25.00."`
	recipientFlags
	signFlags
}

// payee is an address, or the word for the escrow's.
type payee chain.Key

func (p *payee) UnmarshalText(text []byte) error {
	text = []byte(trimmed(string(text)))
	if string(text) == "escrow" {
		*p = payee(chain.Escrow)
		return nil
	}
	return (*chain.Key)(p).UnmarshalText(text)
}

func (c *payCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.Send(ctx, chain.Pay{To: chain.Key(c.To), Amount: c.Amount, Tag: c.use(w)})
}
