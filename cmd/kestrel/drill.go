package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/drill"
	"github.com/kestrel-bridge/kestrel/internal/scenario"
)

type drillCmd struct {
	File string `arg:"" type:"existingfile" help:"The scenario; see docs/scenarios.md."`
	Out  string `type:"path" default:"out" placeholder:"DIR" help:"Where to leave report.json, the record and the logs, in place of an earlier drill's."`
	guestFlag
	jsonFlag
}

func (c *drillCmd) Run(ctx context.Context) error {
	s, err := scenario.ReadFile(c.File)
	if err != nil {
		return err
	}
	report, err := drill.Run(ctx, s, c.elf(), c.Out, drill.NewNarrator(c.narration(), 15*time.Second))
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	}
	if !report.OK {
		return fmt.Errorf("the drill failed; see %s", filepath.Join(c.Out, drill.ReportFile))
	}
	return err
}

// narration is where words for people go: out of the way of any JSON.
func (f jsonFlag) narration() io.Writer {
	if f.JSON {
		return os.Stderr
	}
	return os.Stdout
}

// guestFlag gives a command --guest.
type guestFlag struct {
	Guest []byte `type:"filecontent" placeholder:"FILE.elf" help:"The chain's program, in place of Kestrel's own; see examples/."`
}

func (f guestFlag) elf() []byte {
	if f.Guest == nil {
		return guest.ELF()
	}
	return f.Guest
}
