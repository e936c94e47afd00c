package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
	"github.com/kestrel-bridge/kestrel/receipt"
)

type receiptCmd struct {
	Of    string `arg:"" name:"id" help:"A move's id, or an address for its confirmed balance in Kestrel."`
	Order string `type:"path" notempty:"" env:"-" placeholder:"FILE" help:"The move's order, or the request that --print wrote, to show that it has expired. By default, one beside the key."`
	Out   string `type:"path" notempty:"" env:"-" placeholder:"FILE" help:"Where to write it. By default, ID.receipt.json."`
	assetFlag
	walletFlags
}

func (c *receiptCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	if err := c.useAsset(ctx, w); err != nil {
		return err
	}
	signed, err := c.fetch(ctx, w)
	if err != nil {
		return err
	}
	if symbol := cmp.Or(signed.Statement["symbol"], chain.DollarSymbol); c.Asset != "" && symbol != w.Asset.Name() {
		return fmt.Errorf("that move is in %s, and not in %s, so no receipt was written", symbol, w.Asset.Name())
	}
	text, err := protojson.Marshal(signed)
	if err != nil {
		return err
	}
	var file bytes.Buffer
	if err := json.Indent(&file, append(text, '\n'), "", "  "); err != nil {
		return err
	}
	name := trimmed(c.Of)
	if !w.Asset.IsDollars() && signed.Proof != nil { // It must not replace that of the balance in dollars.
		name += "." + w.Asset.Symbol
	}
	path := cmp.Or(c.Out, name+".receipt.json")
	if err := writeOutput(path, file.Bytes(), c.Key, c.Order, c.CA); err != nil {
		return fmt.Errorf("%w; name another file with --out", err)
	}
	if err := c.show(signed); err != nil {
		return err
	}
	fmt.Fprintf(c.narration(), "Anyone can check it, with no network:\n    kestrel verify %s --chain %s\n", path, signed.Statement["chain"])
	return nil
}

func (c *receiptCmd) fetch(ctx context.Context, w *wallet.Wallet) (*api.SignedReceipt, error) {
	of := trimmed(c.Of)
	if strings.HasPrefix(strings.ToLower(of), "kes") {
		var key chain.Key
		if err := key.UnmarshalText([]byte(of)); err != nil {
			return nil, fmt.Errorf("%q is %w", of, err)
		}
		return w.BalanceReceipt(ctx, key)
	}
	var id chain.MoveID
	if id.UnmarshalText([]byte(of)) != nil {
		return nil, fmt.Errorf("%q is neither an address nor a move's id, which has 64 hexadecimal digits", of)
	}
	return w.Receipt(ctx, id, c.Order)
}

func (f jsonFlag) show(signed *api.SignedReceipt) error {
	if f.JSON {
		return printJSON(signed.Statement)
	}
	_, err := fmt.Print("A majority of the replicas has signed this:\n", wallet.DescribeStatement(signed.Statement))
	return err
}

type verifyCmd struct {
	File   string   `arg:"" type:"path" help:"What kestrel receipt wrote."`
	Chain  chain.ID `required:"" placeholder:"ID" help:"The chain's id. Get it from someone you trust, and never from the receipt."`
	Roster string   `type:"path" notempty:"" placeholder:"FILE" help:"Any recent receipt of that chain. The keys that it knows to be replaced do not count, nor does a receipt that a restore may have undone. It exits 4 if that cannot be told."`
	jsonFlag
}

func (c *verifyCmd) Run() error {
	signed, err := wallet.ReadReceipt(c.File)
	if err != nil {
		return err
	}
	if err := c.verify(signed); err != nil {
		if err = fmt.Errorf("%s: %w", c.File, err); errors.Is(err, receipt.ErrCannotTell) {
			return cannotTellError{err}
		}
		return err
	}
	if c.Roster == "" {
		defer fmt.Fprintln(os.Stderr, "It was not checked whether a restore has undone this since, or its signers were replaced. For that, pass a new receipt as --roster.")
	}
	return c.show(signed)
}

// cannotTellError is for a receipt that is known neither to stand, nor to be undone.
type cannotTellError struct{ error }

// ExitCode tells a script that the answer is not known.
func (cannotTellError) ExitCode() int { return 4 }

func (c *verifyCmd) verify(signed *api.SignedReceipt) error {
	if c.Roster == "" {
		return receipt.Verify(signed, c.Chain)
	}
	recent, err := wallet.ReadReceipt(c.Roster)
	if err != nil {
		return err
	}
	return receipt.VerifyAgainst(signed, c.Chain, recent)
}
