package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/drill"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/scenarios"
)

type demoCmd struct {
	guestFlag
	jsonFlag
}

const demoPreface = `
Users withdraw from Kestrel, and are paid at once while all validators agree.
Then liars post claims that would steal the money, the ledger's leader is killed,
and one honest validator has to beat them all.
Each node is a process of its own. The constants are shrunk so that it takes
half a minute; at full size the window is ten minutes and a history 2^32 steps.

`

func (c *demoCmd) Run(ctx context.Context) error {
	s, err := scenario.ParseFor(scenarios.Demo, scenario.Guest{Given: c.Guest != nil})
	if err != nil {
		return err
	}
	s.ByTicks = true // It tells its story on any machine. The long tests also play it by the real clock.
	dir, err := os.MkdirTemp("", "kestrel-demo-")
	if err != nil {
		return err
	}
	fmt.Fprint(c.narration(), demoPreface)
	report, err := drill.Run(ctx, s, c.elfFor(s.Chain), dir, drill.NewNarrator(c.narration(), 3*time.Second))
	if err != nil || report.OK {
		defer os.RemoveAll(dir)
	}
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(map[string]any{"ok": report.OK, "paid": report.Paid, "false_claims": report.FalseClaims, "proofs": report.Proofs})
	}
	if !report.OK {
		return fmt.Errorf("the demo did not go as promised; its report and logs are in %s", dir)
	}
	return err
}
