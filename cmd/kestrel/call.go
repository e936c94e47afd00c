package main

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type notationFlag struct {
	As wallet.Notation `default:"words" enum:"words,hex,text" env:"-" help:"Show the application's bytes as words of 64 bits, hex or text."`
}

type callCmd struct {
	Words     []uint64 `arg:"" optional:"" help:"Numbers for the data, of 8 bytes each, little-endian. They follow --hex or --text."`
	Hex       string   `xor:"data" env:"-" help:"The data, in hexadecimal."`
	Text      string   `xor:"data" env:"-" help:"The data, as text."`
	Allowance uint32   `default:"10000" help:"The most steps that it may take. Each 24 bytes of data use 128."`
	Argument  uint64   `env:"-" help:"The message's amount."`
	Seed      uint64   `env:"-" help:"The message's seed."`
	notationFlag
	feeFlag
	signFlags
}

func (c *callCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	data, err := hex.AppendDecode([]byte(c.Text), []byte(c.Hex))
	if err != nil {
		return fmt.Errorf("--hex takes two hexadecimal digits for each byte: %w", err)
	}
	for _, word := range c.Words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	call := chain.Call{Allowance: c.Allowance, Argument: c.Argument, Seed: c.Seed, Data: string(data)}
	if err := chain.ExtrasOf(call).Validate(); err != nil {
		return err
	}
	if least := (1 + chain.DataMessages(call)) * abi.BasicAllowance; uint64(c.Allowance) < least {
		return fmt.Errorf("this call needs an --allowance of at least %d", least)
	}
	w.FeeFromKestrel = c.FeeFromKestrel
	return w.Call(ctx, call, c.As)
}

type readCmd struct {
	Offset uint32 `arg:"" help:"In bytes, from the start of the guest's scratch table."`
	Length uint32 `arg:"" default:"8" help:"In bytes, up to 4096."`
	notationFlag
	walletFlags
}

func (c *readCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.ReadState(ctx, c.Offset, c.Length, c.As)
}
