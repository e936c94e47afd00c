package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/drill"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

type drillCmd struct {
	File    string   `arg:"" type:"existingfile" help:"The scenario; see docs/scenarios.md."`
	Out     string   `type:"path" default:"out" placeholder:"DIR" help:"Where to leave report.json, the record and the logs, in place of an earlier drill's."`
	RollTo  string   `type:"existingfile" placeholder:"PROGRAM" help:"The build of kestrel to which a [[roll]] moves the nodes. The default is this one."`
	ByTicks bool     `help:"Have the scenario's clock wait for the ledger's ticks, so that a busy machine plays the same story more slowly. That lightens the load."`
	Apps    []string `name:"app" sep:"none" env:"-" placeholder:"FILE.app" help:"Have the kernel as the guest, deploy this, and share the calls among all that are given. The names swap and loop are built in."`
	guestFlag
	jsonFlag
}

func (c *drillCmd) Run(ctx context.Context) error {
	s, err := scenario.Read(c.File, scenario.Guest{Given: c.Guest != nil, Apps: c.Apps})
	if err != nil {
		return err
	}
	if c.ByTicks && !s.Chain.Continuous() {
		return errors.New(`--by-ticks needs a scenario with preset = "continuous"`)
	}
	if err := drill.PrepareNetwork(s); err != nil {
		return err
	}
	s.OtherProgram, s.ByTicks = c.RollTo, c.ByTicks
	report, err := drill.Run(ctx, s, c.elfFor(s.Chain), c.Out, drill.NewNarrator(c.narration(), 15*time.Second))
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
