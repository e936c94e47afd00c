package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

// assetFlag has no variable in the environment, where one that was left set would change what every script pays in.
type assetFlag struct {
	Asset assetName `env:"-" placeholder:"SYMBOL" help:"Another asset than dollars, by its symbol or its id. Fees are always dollars."`
}

// assetName is never given empty. A shell variable that is not set would otherwise pay dollars.
type assetName string

func (a *assetName) UnmarshalText(text []byte) error {
	if *a = assetName(trimmed(string(text))); *a == "" {
		return errors.New("it is empty; give a symbol such as EUR, or leave the flag out for dollars")
	}
	return nil
}

func (f assetFlag) useAsset(ctx context.Context, w *wallet.Wallet) error {
	return w.UseAsset(ctx, string(f.Asset))
}

// withAmount looks the asset up, and gives a move so much of it.
func (f assetFlag) withAmount(ctx context.Context, w *wallet.Wallet, move chain.Move, typed amount) (chain.Move, error) {
	if err := f.useAsset(ctx, w); err != nil {
		return nil, fmt.Errorf("this run sent nothing: %w", err)
	}
	sum, err := typed.positive(w.Asset)
	return chain.WithSum(move, sum), err
}

// check refuses a mistyped amount of dollars with the command line's other mistakes. Only the ledger knows another asset's decimals.
func (f assetFlag) check(typed amount) (err error) {
	if f.Asset == "" {
		_, err = typed.positive(chain.Denomination{})
	}
	return err
}

// amount is a sum as it was typed. It can be read once its asset is known.
type amount string

func (a amount) in(d chain.Denomination) (chain.Sum, error) {
	units, err := d.Parse(trimmed(string(a)))
	return d.Of(units).Sum(), err
}

// positive refuses 0, so that a command can never take that for an amount that was left out.
func (a amount) positive(d chain.Denomination) (chain.Sum, error) {
	sum, err := a.in(d)
	if err == nil && sum.Units == 0 {
		err = fmt.Errorf("the least amount is %s", d.Plain(1))
	}
	return sum, err
}
