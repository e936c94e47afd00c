package main

import (
	"context"
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
)

type withdrawCmd struct {
	Amount uint64     `arg:"" type:"amount" help:"In dollars, such as 25.00."`
	To     *chain.Key `placeholder:"ADDRESS" env:"-" help:"Whom to pay on the ledger, if not yourself."`
	Wait   bool       `help:"Show each stage until it is paid or rejected."`

	Fast      bool     `xor:"offer" help:"Sell it to a provider, at the lowest price quoted, and wait until the money has arrived."`
	Providers []string `default:"127.0.0.1:7801" placeholder:"ADDR" help:"Whom --fast asks for a price. By default, ${default}."`
	MaxOffer  uint64   `type:"amount" placeholder:"DOLLARS" help:"The highest price that --fast accepts. By default 1% of the amount, and at least 0.25."`
	Offer     uint64   `type:"amount" xor:"offer" env:"-" placeholder:"DOLLARS" help:"Offer this much to whoever buys it, without asking for a price."`
	signFlags
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	w, err := c.signer()
	if err != nil {
		return err
	}
	to, err := c.orOwn(c.To)
	if err != nil {
		return err
	}
	move := chain.Withdraw{To: to, Amount: c.Amount, Offer: c.Offer}
	switch {
	case c.Fast:
		return w.WithdrawFast(ctx, move, c.Providers, c.MaxOffer)
	case c.Offer >= c.Amount:
		return errors.New("--offer must be less than the amount")
	}
	return w.Withdraw(ctx, move, c.Wait)
}
