package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type depositCmd struct {
	Amount amount     `arg:"" help:"Such as 25.00, in dollars or in --asset."`
	To     *chain.Key `placeholder:"ADDRESS" env:"-" help:"Whom to credit in Kestrel, if not yourself."`
	// DespiteAlarm covers a shortfall on a chain without top-ups. It is off by default because the deposit may be lost, and is apart
	// from --force so that no script passes it by habit. See journal/bugs/bug-761-a-cent-hid-the-lost-deposits.md.
	DespiteAlarm bool `env:"-" help:"Deposit though an alarm stands, as to cover a shortfall, or though no watcher vouches. The money may be lost."`
	assetFlag
	recipientFlags
	alarmFlags
	signFlags
}

func (c *depositCmd) Validate() error { return c.check(c.Amount) }

func (c *depositCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	to := orSigner(c.To, w)
	providers, err := c.providers(c.CA, w)
	if err != nil {
		return err
	}
	w.DespiteAlarm = c.DespiteAlarm
	move, err := c.withAmount(ctx, w, chain.Deposit{To: to, Tag: c.use(w)}, c.Amount)
	if err != nil {
		return err
	}
	return w.Deposit(ctx, move.(chain.Deposit), providers)
}
