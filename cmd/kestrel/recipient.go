package main

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

// recipientFlags are for the commands that send money to an address.
type recipientFlags struct {
	Tag           tag    `env:"-" placeholder:"TEXT" help:"What the recipient has asked you to write, such as your number as its customer. It is public."`
	MaxAccountFee *limit `placeholder:"DOLLARS" help:"The most to pay for opening the recipient's account, or 0 to open none. By default, a quarter more than the present price."`
}

// use gives the wallet the limit, and returns the tag.
func (f recipientFlags) use(w *wallet.Wallet) chain.Tag {
	w.MaxAccountFee = (*uint64)(f.MaxAccountFee)
	return chain.Tag(f.Tag)
}

// tag is never given empty. A shell variable that is not set would otherwise send money that its recipient cannot place.
type tag chain.Tag

func (t *tag) UnmarshalText(text []byte) error {
	*t = tag(trimmed(string(text)))
	return chain.Tag(*t).Validate()
}

// limit is in cents, and may be zero.
type limit uint64

func (l *limit) UnmarshalText(text []byte) error {
	cents, err := phrase.ParseDollars(trimmed(string(text)))
	*l = limit(cents)
	return err
}

type feeFlag struct {
	// FeeFromKestrel serves an account that has nothing on the ledger. It is off by default because it makes a withdrawal of
	// its own, and waits for that. Turn it on after the refusal no_funds. See journal/tags-accounts-and-calls.md.
	FeeFromKestrel bool `help:"If your ledger balance is short of the fee, first withdraw enough for this move and a few more, and wait for that."`
}
