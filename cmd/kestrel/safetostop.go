package main

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

type safeToStopCmd struct {
	Replica  uint64   `arg:"" help:"The replica's number, as in the name of the directory that kestrel init wrote for it."`
	Replicas []string `required:"" placeholder:"ADDR" help:"The public ports of all the replicas."`

	// Despite lets upkeep go on while another replica is lost or down. The gain was not measured. It is empty by default because a
	// rolling restart would otherwise stop the next replica before the last was back, and run with no margin. Name a replica only if
	// you will do without it. See journal/safe-to-stop.md.
	Despite []uint64 `env:"-" placeholder:"NUMBER" help:"Another replica that is lost or down, and that you will do without. A majority must still be sound."`

	// Wait saves a script its own loop. It is off by default because the answer may never become yes. Turn it on in a rolling restart.
	// The gain was not measured, and no journal entry covers this flag.
	Wait bool `help:"Ask again until it is safe."`

	caFlag
	jsonFlag
}

// Help is kong's hook for a longer description.
func (*safeToStopCmd) Help() string {
	return "It exits 0 only if every other replica serves, stores a new block, is no worse off than this one for ticks or for room, and holds the recorded states and every block within its retention. " +
		"The replica may then be restarted, emptied or replaced. Ask again before the next one."
}

func (c *safeToStopCmd) Run(ctx context.Context) error {
	ledger, _, err := c.dial(c.Replicas)
	if err != nil {
		return err
	}
	defer ledger.Close()
	for told := ""; ; {
		advice, err := upkeep.Advise(ctx, ledger, upkeep.Stop{Replica: c.Replica, Despite: c.Despite})
		if err != nil {
			return err
		}
		var text string
		for _, other := range advice.Others {
			text += fmt.Sprintf("replica %d %s\n", other.Replica, other.Why)
		}
		if text != told {
			fmt.Fprint(c.narration(), text)
			told = text
		}
		if advice.Safe || !c.Wait || !wait.For(ctx, time.Second) {
			return c.conclude(advice)
		}
	}
}

func (c *safeToStopCmd) conclude(advice upkeep.Advice) error {
	if c.JSON {
		if err := printJSON(advice); err != nil {
			return err
		}
	}
	if !advice.Safe {
		return fmt.Errorf("replica %d is not safe to stop: %s", c.Replica, advice.Why)
	}
	_, err := fmt.Fprintf(c.narration(), "Replica %d is safe to stop: %s.\n", c.Replica, advice.Why)
	return err
}
