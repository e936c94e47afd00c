package main

import (
	"reflect"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
)

// moneyTypes read decimal dollars into a uint64 of cents. A field of the type
// "dollars" may be zero. One of the type "amount" may not, so that a command
// can never take a 0 for an amount that was left out. It adds pastedTypes.
func moneyTypes() []kong.Option {
	return append(pastedTypes(), kong.NamedMapper("dollars", dollars{zero: true}), kong.NamedMapper("amount", dollars{}))
}

type dollars struct{ zero bool }

func (d dollars) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("dollars", &text); err != nil {
		return err
	}
	read := amount(text).positive
	if d.zero {
		read = amount(text).in
	}
	sum, err := read(chain.Denomination{})
	target.SetUint(sum.Units)
	return err
}
