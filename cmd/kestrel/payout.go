package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type payoutCmd struct {
	File string `arg:"" type:"path" help:"A CSV file with the columns reference, to and amount, in dollars or in --asset, and perhaps tag and currency."`
	Out  string `type:"path" notempty:"" env:"-" placeholder:"FILE" help:"Where to write each row's result, or - for the standard output. By default, rows.results.csv for rows.csv."`

	IgnoreColumn []string    `env:"-" placeholder:"NAME" help:"A column that has no bearing on the payments, by its name, or its number if it has none."`
	IgnoreTitle  []string    `env:"-" sep:"none" placeholder:"TEXT" help:"A title above the header, or a total's label, that does not put the amounts in another asset than this run pays."`
	IgnoreKey    []chain.Key `env:"-" placeholder:"ADDRESS" help:"Another key of yours, whose payments are not these rows, though they have the same references, recipients and amounts."`

	// Wait, Yes and Force are off by default for the same reasons as a single withdrawal's. See journal/payouts.md.
	Wait  bool `help:"Wait until each row is paid or rejected."`
	Yes   bool `short:"y" help:"Sign without asking. A command asks only on a terminal."`
	Force bool `env:"-" help:"Send the rows though a watcher calls their total an overdraft."`

	MaxAccountFee uint64 `type:"dollars" placeholder:"DOLLARS" help:"Open an account for each recipient who has none, for at most this much."`
	MaxTip        uint64 `type:"dollars" default:"1.00" help:"The most dollars to bid for each row's place in a crowded block."`
	OrdersDir     string `type:"path" notempty:"" placeholder:"DIR" help:"Where to keep this key's orders. By default, beside the key file."`
	assetFlag
	walletFlags
	signerFlags
}

func (c *payoutCmd) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	w, err := signFlags{walletFlags: c.walletFlags, signerFlags: c.signerFlags, MaxTip: c.MaxTip, OrdersDir: c.OrdersDir, Yes: c.Yes, Force: c.Force}.ProvideWallet(ctx)
	if err != nil {
		return err
	}
	if err := c.useAsset(ctx, w); err != nil {
		return fmt.Errorf("this run sent nothing: %w", err)
	}
	rows, err := sheet.ReadPayouts(text, w.Asset, sheet.Ignored{Columns: c.IgnoreColumn, Titles: c.IgnoreTitle})
	if err != nil {
		return fmt.Errorf("nothing was sent, since %s cannot be read:\n%w", c.File, err)
	}
	w.MaxAccountFee, w.PayersDir, w.IgnoredKeys = &c.MaxAccountFee, storage.UsersState("payers"), c.IgnoreKey
	if c.Out == "" {
		c.Out = strings.TrimSuffix(c.File, filepath.Ext(c.File)) + ".results.csv"
	}
	out, err := c.openReport()
	if err != nil {
		return fmt.Errorf("nothing was sent, since the results cannot be written; name another file with --out: %w", err)
	}
	defer out.Close()
	if out.IsStdout() {
		w.Notes = os.Stderr
	}

	for _, row := range rows {
		if row.Unended {
			fmt.Fprintln(w.Notes, describeUnended(row, w.Asset))
		}
	}
	return w.Payout(ctx, rows, out, c.Wait)
}

func (c *payoutCmd) openReport() (*wallet.ReportFile, error) {
	if err := checkOutput(c.Out, c.File, c.Key, c.CA); err != nil {
		return nil, err
	}
	return wallet.OpenReport(c.Out)
}

// describeUnended shows how a last row was read that may have been cut short.
func describeUnended(row sheet.Row, d chain.Denomination) string {
	text := fmt.Sprintf("Row %d has no line ending. If the file is whole, it pays %s under the reference %q", row.Line, d.Format(row.Sum().Units), row.Reference)
	if row.Tag != "" {
		text += fmt.Sprintf(", with the tag %q", row.Tag)
	}
	return text + "."
}
