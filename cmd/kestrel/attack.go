package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

type attackCmd struct {
	Genesis   string   `required:"" type:"path" placeholder:"DIR" help:"The chain's genesis."`
	Replicas  []string `required:"" placeholder:"ADDR" help:"The ledger's replicas."`
	SeatPorts []string `placeholder:"ADDR" help:"Their ports for seats. By default, 300 higher."`

	// Record lets kestrel check judge the attack afterwards. It is off by default because it needs a directory; give that of kestrel
	// load. No gain was measured. There is such a run in journal/old/scale.md.
	Record string `type:"path" placeholder:"DIR" help:"A record to start or to add to, for kestrel check."`

	Seed  uint64       `default:"1" help:"The seed from which the genesis drew its dishonest validators."`
	Group attack.Group `embed:""`

	// Fill, Garbage and Leech each add a hardship to the lies. They are off so that the plain attack is only the lies; turn one on to
	// test the ledger under it. What each adds alone was not measured. With full blocks and garbage, stuffing.toml waited 183 blocks
	// with a window of 100 (journal/drill.md). For leeches, see journal/full-blocks.md.
	Fill    bool `help:"Meanwhile, fill the blocks with the cheapest legal traffic."`
	Garbage bool `help:"Meanwhile, flood the API with garbage."`
	Leech   bool `help:"Have every liar back the largest of the others' moves too, to be asked for copies."`

	Cores int `help:"Cores for the true history. The default is all."`
	jsonFlag
}

func (*attackCmd) Help() string {
	return "Attacks one epoch, and returns when it is decided. With --timing=on_fault, send SIGHUP when the honest validator fails."
}

func (c *attackCmd) Run(ctx context.Context) (err error) {
	trustAuthorityOf(c.Genesis)
	g, err := genesisdir.Read(c.Genesis)
	if err != nil {
		return err
	}
	dishonest := attack.Dishonest(c.Seed, g)
	if dishonest == 0 {
		return fmt.Errorf("the genesis seats no dishonest validators with seed %d; make one with kestrel init --dishonest", c.Seed)
	}
	if err := c.takeSeats(ctx, dishonest); err != nil {
		return err
	}
	status, err := statusAt(ctx, c.Replicas)
	if err != nil {
		return err
	}
	byEpoch := c.Group.Epoch > 0
	c.Group.Epoch = cmp.Or(c.Group.Epoch, status.OpenEpoch)
	options := attack.Options{SeatPorts: c.SeatPorts, Cores: c.Cores, Log: slog.Default()}
	if status.Amendments.GetSince() > 0 {
		options.Constants = status.Constants.Chain()
	}
	if c.Record != "" {
		if err := record.Create(c.Record, g); err != nil {
			return err
		}
		options.Record, err = record.Open(c.Record, "attack")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, options.Record.Close()) }()
	}
	plan := attack.Plan{ByEpoch: byEpoch, Seed: c.Seed, Dishonest: dishonest, Groups: []attack.Group{c.Group}}
	attacker, err := attack.New(plan, g, options)
	if err != nil {
		return err
	}
	attacker.Leech(c.Leech)
	slog.Info("attacking", "epoch", c.Group.Epoch)
	if err := c.attack(ctx, attacker, attack.NewStuffer(attack.Plan{Seed: c.Seed}, g, options.Record)); err != nil {
		return err
	}
	return c.print(attacker.Report()[0])
}

// takeSeats stakes for the attackers that have no seat. It comes before the choice of an epoch, or the others could agree on that without them.
func (c *attackCmd) takeSeats(ctx context.Context, dishonest int) error {
	ledger, err := client.Dial(c.Replicas)
	if err != nil {
		return err
	}
	defer ledger.Close()
	status, err := ledger.Status(ctx)
	if err != nil {
		return err
	}
	var stakes errgroup.Group
	for i := range dishonest {
		stakes.Go(func() error {
			secret := attack.Secret(c.Seed, i)
			answer, err := ledger.Account(ctx, chain.KeyOf(secret))
			if err == nil && answer.GetAccount().GetSeat() == nil {
				_, err = ledger.Send(ctx, secret, chain.Stake{Amount: status.Constants.Bond})
			}
			return err
		})
	}
	return stakes.Wait()
}

func statusAt(ctx context.Context, replicas []string) (*api.StatusResponse, error) {
	ledger, err := client.Dial(replicas)
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	return ledger.Status(ctx)
}

func (c *attackCmd) attack(ctx context.Context, attacker *attack.Attacker, stuffer *attack.Stuffer) error {
	ctx, stop := context.WithCancel(ctx)
	faults := make(chan os.Signal, 1)
	signal.Notify(faults, syscall.SIGHUP)
	defer signal.Stop(faults)
	stuffer.Fill(c.Fill)
	stuffer.Garbage(c.Garbage)
	stuffed, attacked := make(chan error), make(chan error)
	go func() { stuffed <- stuffer.Run(ctx, c.Replicas) }()
	go func() { attacked <- attacker.Run(ctx, c.Replicas) }()
	for {
		select {
		case <-faults:
			attacker.Fault()
		case err := <-attacked:
			stop()
			return errors.Join(err, <-stuffed)
		}
	}
}

func (c *attackCmd) print(o attack.Outcome) error {
	if c.JSON {
		return printJSON(o)
	}
	fmt.Printf("epoch %d: %d validators made %d false claims, lying at %d steps, in %d moves\n", o.Epoch, o.Members, o.Claims, o.Lies, o.Moves)
	if o.Won {
		fmt.Printf("a lie was confirmed, and paid the thief %d\n", o.Stolen)
	} else {
		fmt.Println("no lie was confirmed")
	}
	if len(o.Refused) > 0 {
		refused, _ := json.Marshal(o.Refused) // reasons and counts always marshal
		fmt.Printf("refused: %s\n", refused)
	}
	for _, note := range o.Notes {
		fmt.Println("note:", note)
	}
	return nil
}
