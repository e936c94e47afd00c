package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

type payoutCmd struct {
	File string `arg:"" type:"path" help:"A CSV file with the columns reference, to and amount, in dollars, and perhaps tag."`
	Out  string `type:"path" env:"-" placeholder:"FILE" help:"Where to write each row's result. By default, rows.results.csv for rows.csv."`

	// Wait, Yes and Force are off by default for the same reasons as a single withdrawal's. See journal/payouts.md.
	Wait  bool `help:"Wait until each row is paid or rejected."`
	Yes   bool `short:"y" help:"Sign without asking. A command asks only on a terminal."`
	Force bool `env:"-" help:"Send the rows though a watcher calls their total an overdraft."`

	MaxAccountFee uint64 `type:"dollars" placeholder:"DOLLARS" help:"Open an account for each recipient who has none, for at most this much."`
	MaxTip        uint64 `type:"dollars" default:"1.00" help:"The most dollars to bid for each row's place in a crowded block."`
	OrdersDir     string `type:"path" placeholder:"DIR" help:"Where to keep this key's orders. By default, beside the key file."`
	walletFlags
}

func (c *payoutCmd) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	rows, err := sheet.ReadPayouts(text)
	if err != nil {
		return fmt.Errorf("nothing was sent, since %s cannot be read:\n%w", c.File, err)
	}
	w, err := signFlags{walletFlags: c.walletFlags, MaxTip: c.MaxTip, OrdersDir: c.OrdersDir, Yes: c.Yes, Force: c.Force}.ProvideWallet()
	if err != nil {
		return err
	}
	w.MaxAccountFee = &c.MaxAccountFee
	if c.Out == "" {
		c.Out = strings.TrimSuffix(c.File, filepath.Ext(c.File)) + ".results.csv"
	}
	out, err := c.openResults()
	if err != nil {
		return fmt.Errorf("nothing was sent, since the results cannot be written; name another file with --out: %w", err)
	}
	defer out.Close()

	results, failure := w.Payout(ctx, rows, c.Wait)
	_ = out.Truncate(0) // A pipe or a device has nothing to cut.
	buffered := bufio.NewWriter(out)
	if err := errors.Join(w.ReportPayout(results, buffered), buffered.Flush(), out.Close()); err != nil {
		return errors.Join(failure, fmt.Errorf("writing the results, which another run can do: %w", err))
	}
	fmt.Fprintf(w.Notes, "Each row's result is in %s.\n", c.Out)
	return failure
}

// openResults leaves an earlier run's results as they are, and never opens the rows or the key.
func (c *payoutCmd) openResults() (*os.File, error) {
	if out, err := os.Stat(c.Out); err == nil {
		for _, path := range []string{c.File, c.Key} {
			if input, err := os.Stat(path); err == nil && os.SameFile(input, out) {
				return nil, fmt.Errorf("that would overwrite %s", path)
			}
		}
	}
	return os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE, 0o644)
}
