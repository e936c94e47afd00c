package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

type safeToStopCmd struct {
	Node     string   `arg:"" help:"A replica's number, as in the name of the directory that kestrel init wrote for it, or the address of a validator's status."`
	Replicas []string `required:"" placeholder:"ADDR" help:"The public ports of all the replicas."`

	// Chain keeps the replicas of another chain from giving the answer. It is empty by default because each chain has its own id.
	// Set it if you run more than one. See journal/bugs/bug-5070-safe-to-stop-asked-another-chain.md.
	Chain chain.ID `placeholder:"ID" help:"The chain's id. Without it, that of the replicas."`

	// Despite lets upkeep go on while another replica is lost or down. The gain was not measured. It is empty by default because a
	// rolling restart would otherwise stop the next replica before the last was back, and run with no margin. Name a replica only if
	// you will do without it. See journal/safe-to-stop.md.
	Despite []uint64 `env:"-" placeholder:"NUMBER" help:"Another replica that is lost or down, and that you will do without. A majority must still be sound."`

	Twin      string     `env:"-" placeholder:"ADDR" help:"For a validator, the address of its seat's other one."`
	Successor *chain.Key `env:"-" placeholder:"ADDRESS" help:"For a validator that hands over, the owner of the seat that takes its place."`

	// Wait saves a script its own loop. It is off by default because the answer may never become yes. Turn it on in a rolling restart.
	// The gain was not measured, and no journal entry covers this flag.
	Wait bool `help:"Ask again until it is safe."`

	caFlag
	jsonFlag
}

// Help is kong's hook for a longer description.
func (*safeToStopCmd) Help() string {
	return "For a replica, it exits 0 only if every other replica serves, stores a new block, is no worse off than this one for ticks or for room, and holds the recorded states and every block within its retention. " +
		"The replica may then be restarted, emptied or replaced. Ask again before the next one.\n\n" +
		"For a validator, it exits 0 only if its twin is up to date and reaches most replicas, or its seat is vacated and any successor is connected and votes in time."
}

func (c *safeToStopCmd) Run(ctx context.Context) error {
	replica, notNumber := strconv.ParseUint(c.Node, 10, 64)
	switch {
	case notNumber != nil && !strings.Contains(c.Node, ":"):
		return fmt.Errorf("%q is neither a replica's number nor a validator's host:port", c.Node)
	case notNumber != nil && len(c.Despite) > 0, notNumber == nil && (c.Twin != "" || c.Successor != nil):
		return errors.New("--despite is for a replica, and --twin and --successor are for a validator")
	}
	ledger, trust, err := c.dial(c.Replicas, client.WithChain(c.Chain))
	if err != nil {
		return err
	}
	defer ledger.Close()
	if notNumber != nil {
		return c.askOfValidator(ctx, ledger, trust)
	}
	for told := ""; ; {
		advice, err := upkeep.Advise(ctx, ledger, upkeep.Stop{Replica: replica, Despite: c.Despite})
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
			return c.conclude(fmt.Sprint("replica ", replica), advice, advice.Safe, advice.Why)
		}
	}
}

func (c *safeToStopCmd) askOfValidator(ctx context.Context, ledger *client.Client, trust client.Option) error {
	dial := func(address string) *client.Watcher {
		return client.DialWatcher(address, trust, client.WithChainOf(ledger))
	}
	stop := upkeep.ValidatorStop{Validator: dial(c.Node)}
	if c.Twin != "" {
		stop.Twin = dial(c.Twin)
	}
	if c.Successor != nil {
		stop.Successor = c.Successor.String()
	}
	for told := ""; ; {
		advice, err := upkeep.AdviseValidator(ctx, ledger, stop)
		if err != nil {
			return err
		}
		if advice.Safe || !c.Wait || !wait.For(ctx, time.Second) {
			return c.conclude("validator "+stop.Validator.Addr(), advice, advice.Safe, advice.Why)
		}
		if advice.Why != told {
			told = advice.Why
			fmt.Fprintf(c.narration(), "Not yet: %s.\n", told)
		}
	}
}

func (c *safeToStopCmd) conclude(node string, advice any, safe bool, why string) error {
	if c.JSON {
		if err := printJSON(advice); err != nil {
			return err
		}
	}
	if !safe {
		return fmt.Errorf("%s is not safe to stop: %s", node, why)
	}
	_, err := fmt.Fprintf(c.narration(), "%s is safe to stop: %s.\n", strings.ToUpper(node[:1])+node[1:], why)
	return err
}
