package main

import (
	"errors"
	"reflect"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// moneyTypes read decimal dollars into a uint64 of cents. A field of the type
// "dollars" may be zero. One of the type "amount" may not, so that a command
// can never take a 0 for an amount that was left out. For "amount_or_all", 0 is the word all. It adds pastedTypes.
func moneyTypes() []kong.Option {
	return append(pastedTypes(), kong.NamedMapper("dollars", dollars{zero: true}), kong.NamedMapper("amount", dollars{}),
		kong.NamedMapper("amount_or_all", dollars{all: true}))
}

type dollars struct{ zero, all bool }

func (d dollars) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("dollars", &text); err != nil {
		return err
	}
	if d.all && trimmed(text) == "all" {
		target.SetUint(0)
		return nil
	}
	cents, err := phrase.ParseDollars(trimmed(text))
	if err == nil && cents == 0 && !d.zero {
		err = errors.New("the least amount is 0.01")
	}
	target.SetUint(cents)
	return err
}
