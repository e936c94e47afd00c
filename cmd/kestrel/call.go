package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type notationFlag struct {
	As wallet.Notation `default:"words" enum:"words,hex,text" env:"-" help:"Show the application's bytes as words of 64 bits, hex or text."`
}

type callCmd struct {
	Words     []uint64    `arg:"" optional:"" help:"Numbers for the data, of 8 bytes each, little-endian. They follow --hex or --text."`
	Hex       string      `xor:"data" env:"-" help:"The data, in hexadecimal."`
	Text      string      `xor:"data" env:"-" help:"The data, as text."`
	App       chain.AppID `placeholder:"ID" help:"The application, as kestrel app deploy named it. Under the kernel every call needs one."`
	Limit     amount      `default:"0" env:"-" placeholder:"AMOUNT" help:"The most that the application may take from your balance in Kestrel, in dollars or in --asset. By default it may take nothing."`
	Cells     uint64      `env:"-" help:"Buy the application so many more cells of storage first. By default, those that a watcher's dry run lacks, for up to $1."`
	Allowance uint32      `help:"The most fuel or steps that it may take. Each 24 bytes of data use 128. By default it is what a watcher's dry run takes, with a margin, and for a raw guest 10000."`
	Argument  uint64      `env:"-" help:"A number for the application."`
	Seed      uint64      `env:"-" help:"Another, which only a raw guest gets."`
	DryRun    bool        `env:"-" help:"Have a watcher try it on a copy, and send nothing. With no --limit, that is a read-only call."`
	assetFlag
	payeeFlags
	roomFeeFlag
	notationFlag
	feeFlag
	signFlags
}

// payeeFlags name the account that an application is to pay. By default that is the caller's, in dollars.
type payeeFlags struct {
	Payee         *chain.Key `env:"-" placeholder:"ADDRESS" help:"Whom the application is to pay, if not yourself."`
	PayeeAsset    assetName  `env:"-" placeholder:"SYMBOL" help:"The asset that the application is to pay, if not dollars. The payee's account is opened if need be."`
	MaxAccountFee *limit     `placeholder:"DOLLARS" help:"The most to pay for opening the payee's account, or 0 to open none. By default, a quarter more than the present price."`
}

func (c *callCmd) Validate() (err error) {
	if c.Asset == "" {
		_, err = c.Limit.in(chain.Denomination{})
	}
	return err
}

// withMoney gives a call its limit and its payee.
func (c *callCmd) withMoney(ctx context.Context, w *wallet.Wallet, call chain.Call) (chain.Call, error) {
	if err := c.useAsset(ctx, w); err != nil {
		return call, err
	}
	paidIn, err := w.Denomination(ctx, string(c.PayeeAsset))
	if err != nil {
		return call, err
	}
	if c.Payee != nil || !paidIn.IsDollars() {
		call.Payee, w.MaxAccountFee = chain.Holder{Key: *cmp.Or(c.Payee, new(w.Key())), Asset: paidIn.ID}, (*uint64)(c.MaxAccountFee)
	}
	most, err := c.Limit.in(w.Asset)
	return chain.WithSum(call, most).(chain.Call), err
}

func (c *callCmd) Run(ctx context.Context, typed *kong.Context, w *wallet.Wallet) error {
	data, err := hex.AppendDecode([]byte(c.Text), []byte(c.Hex))
	if err != nil {
		return fmt.Errorf("--hex takes two hexadecimal digits for each byte: %w", err)
	}
	for _, word := range c.Words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	call := chain.Call{Allowance: c.Allowance, Argument: c.Argument, Seed: c.Seed, Data: string(data), App: c.App, Room: c.room(w, c.Cells)}
	if call, err = c.withMoney(ctx, w, call); err != nil {
		return err
	}
	estimate := wallet.Estimate{Allowance: !given(typed, "allowance") && c.Allowance == 0, Room: !given(typed, "cells")}
	if estimate.Allowance && c.App.IsZero() {
		call.Allowance = 10_000
	}
	if err := chain.CheckFields(call); err != nil {
		return err
	}
	if least := call.LeastAllowance(); uint64(call.Allowance) < least && !estimate.Allowance {
		return fmt.Errorf("this call needs an --allowance of at least %d", least)
	}
	if c.DryRun {
		return w.TryCall(ctx, call, c.As)
	}
	w.FeeFromKestrel = c.FeeFromKestrel
	return w.Call(ctx, call, estimate, c.As)
}

type readCmd struct {
	Offset uint32      `arg:"" help:"In bytes, from the start of scratch."`
	Length uint32      `arg:"" default:"8" help:"In bytes, up to 4096."`
	App    chain.AppID `placeholder:"ID" help:"The application, as kestrel app deploy named it. It is needed under the kernel."`
	notationFlag
	walletFlags
}

func (c *readCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.ReadState(ctx, c.App, c.Offset, c.Length, c.As)
}
