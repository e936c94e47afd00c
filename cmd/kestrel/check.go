package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

type checkCmd struct {
	Dir string `arg:"" type:"existingdir" help:"The record, or the output of a drill."`

	ReferenceBlocks uint64 `placeholder:"N" help:"Let a reference pay again after this many blocks, as the ledger's status says. By default it never may."`
	Upgraded        bool   `help:"Say that every replica ran this release from the first block, so that a settlement without an awaited seat's vote fails the record. A drill's record says so itself."`

	// Dump chooses only the output. It is off because nothing is then judged; turn it on to read the record behind a violation. No
	// gain was measured, and no journal entry covers it.
	Dump bool `help:"Print the record as lines of JSON, and judge nothing."`

	jsonFlag
}

func (c *checkCmd) Run(ctx context.Context) error {
	read := record.Scan
	if c.Dump {
		read = record.Load
	}
	r, err := read(c.Dir)
	if err != nil {
		return err
	}
	if c.Dump {
		return r.Dump(os.Stdout)
	}
	debug.SetGCPercent(check.GCPercent)
	r.ReferenceBlocks = c.ReferenceBlocks
	if c.Upgraded {
		r.Note.UpgradedThrough = record.EveryBlock
	}
	report, err := check.Record(ctx, r)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		_, err = fmt.Print(report)
	}
	switch {
	case err != nil || report.OK:
		return err
	case len(report.Violations) == 0:
		return errors.New("the record is incomplete, since its load was stopped; let a small load with the same --record fetch the rest")
	}
	return errors.New("a promise was broken")
}
