package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type statusCmd struct {
	Subject subject `arg:"" optional:"" name:"id" help:"The id of any move, or an address, whose withdrawals are listed. Without it, or a flag below, the chain is shown."`

	// Wait, Account, Mine and Seats choose only what is shown. They are off so that the plain command answers at once, about its subject or
	// the chain. Use Wait to follow a move to its end, and the others for lists. No gain was measured, and no journal entry
	// covers the choice.
	Wait    bool       `help:"Follow it to its end: a withdrawal until it is paid or rejected, another message until its epoch is confirmed."`
	Account *chain.Key `xor:"list" help:"List the withdrawals of this account."`
	Mine    bool       `xor:"list" help:"List your own withdrawals."`
	Seats   bool       `env:"-" xor:"list" help:"List the seats, with how late each votes and what is left of its bucket."`

	// Reference is empty by default because most moves are looked up by their id. See journal/payment-names.md.
	Reference reference `env:"-" xor:"list" placeholder:"TEXT" help:"Show your own payment that has this reference."`

	assetFlag
	alarmFlags
	walletFlags
}

// subject is never given empty. A script that has no id, since its payment failed, would otherwise be shown the chain, and get exit 0.
type subject string

func (s *subject) UnmarshalText(text []byte) error {
	if *s = subject(trimmed(string(text))); *s == "" {
		return errors.New("it is empty; give an id or an address, or leave it out to see the chain")
	}
	return nil
}

// isAddress goes by the first letter, which no hexadecimal id has.
func (s subject) isAddress() bool { return strings.HasPrefix(strings.ToLower(string(s)), "k") }

func (c *statusCmd) Run(ctx context.Context, typed *kong.Context, w *wallet.Wallet) error {
	providers, err := c.providers(c.CA, w)
	if err != nil {
		return err
	}
	if c.Wait && c.Reference == "" && (c.Subject == "" || c.Subject.isAddress()) {
		if onLine(typed, "wait") {
			return errors.New("--wait follows one move; give its id, or --reference")
		}
		c.Wait = false // KESTREL_WAIT is meant for other commands.
	}
	if c.Asset != "" && c.Account == nil && !c.Mine && !c.Subject.isAddress() {
		return errors.New("--asset chooses which withdrawals of an account are listed; a move shows its own, and kestrel asset show has the rest")
	} else if err := c.useAsset(ctx, w); err != nil {
		return err
	}
	if c.Seats && c.Subject != "" {
		return errors.New("--seats takes no id or address beside it")
	} else if c.Seats {
		return w.Seats(ctx)
	}
	if c.Subject == "" && c.Account == nil && !c.Mine && c.Reference == "" {
		return w.Chain(ctx, providers...)
	}
	show, err := c.subject(w)
	if err != nil {
		return err
	}
	w.Notes = os.Stderr // Scripts read the lists line by line.
	if err := w.NoteAlarms(ctx, providers...); err != nil {
		return err
	}
	err = show(ctx)
	if c.Wait && ctx.Err() == nil {
		w.NoteRaised(ctx, providers...)
	}
	return err
}

// subject returns what shows the move or the account that was named.
func (c *statusCmd) subject(w *wallet.Wallet) (func(context.Context) error, error) {
	switch {
	case c.Reference != "" && c.Subject != "":
		return nil, errors.New("give an id or --reference, and not both")
	case (c.Account != nil || c.Mine) && c.Subject != "":
		return nil, errors.New("--account and --mine take no id or address beside them")
	case c.Reference != "":
		var err error
		w.Reference = string(c.Reference)
		w.Signer, err = c.readKey()
		return func(ctx context.Context) error { return w.TrackReference(ctx, c.Wait) }, err
	case c.Subject.isAddress():
		c.Account = new(chain.Key)
		if err := c.Account.UnmarshalText([]byte(c.Subject)); err != nil {
			return nil, err
		}
	case c.Subject != "":
		var id chain.MoveID
		if err := id.UnmarshalText([]byte(c.Subject)); err != nil {
			return nil, fmt.Errorf("%q is neither an address nor the id of a move: %w", c.Subject, err)
		}
		return func(ctx context.Context) error { return w.Track(ctx, id, c.Wait) }, nil
	}
	key, err := c.orOwn(c.Account)
	return func(ctx context.Context) error { return w.Withdrawals(ctx, key) }, err
}
