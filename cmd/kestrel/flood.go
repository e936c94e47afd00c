package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/flood"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

type floodCmd struct {
	Genesis   string     `required:"" type:"path" placeholder:"DIR" help:"The chain's genesis."`
	Replicas  []string   `required:"" placeholder:"ADDR" help:"The replicas' public ports."`
	SeatPorts []string   `placeholder:"ADDR" help:"Their seats' ports, in the same order. By default, where kestrel init puts them."`
	Seed      uint64     `default:"1" help:"The seed from which the genesis drew its dishonest validators."`
	Plan      flood.Plan `embed:""`
	// At, For, Lying, Except and Record describe the flood; see flood.Options. Unset, it hits every replica with every seat until it
	// is interrupted, and records nothing. Set them to narrow it, or to run it beside an attack or a check. No gain was measured. See
	// journal/floods.md, and journal/old/scale.md for a run from several machines.
	At  int           `placeholder:"N" help:"Flood the public port of only the Nth replica."`
	For time.Duration `help:"How long to flood. By default, until it is interrupted."`

	Machines int          `default:"1" help:"How many machines flood together, and share out the seats."`
	Machine  int          `default:"1" help:"Which of them this is, counting from 1."`
	Lying    int          `help:"How many of the seats, from the first, kestrel attack is playing. They leave it a connection."`
	Except   []flood.Kind `placeholder:"KIND" help:"Kinds whose seats and hosts are left to another process."`
	Record   string       `type:"existingdir" placeholder:"DIR" help:"A record, to which it adds the moves that may have been saved."`
	jsonFlag
}

func (*floodCmd) Help() string {
	return "Attacks both ports of every replica. Use it only on a cluster of your own. " +
		"For copies it also executes the chain, as a validator does, to learn the true moves."
}

func (c *floodCmd) Run(ctx context.Context) (err error) {
	trustAuthorityOf(c.Genesis)
	o, err := c.options()
	if err != nil {
		return err
	}
	if c.Record != "" {
		o.Record, err = record.Open(c.Record, "flood")
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, o.Record.Close()) }()
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	executed := make(chan error, 1)
	if slices.ContainsFunc(c.Plan.How, func(k flood.Kind) bool { return k.NeedsTruth() && !slices.Contains(c.Except, k) }) {
		oracle, err := c.oracle()
		if err != nil {
			return err
		}
		o.Truth = oracle.TrueHistory
		go func() {
			executed <- oracle.Run(ctx, c.Replicas, func(uint64) bool { return true })
			stop()
		}()
	} else {
		executed <- nil
	}
	outcomes, err := flood.Run(ctx, c.Plan, o)
	stop()
	if err := errors.Join(err, <-executed); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(outcomes)
	}
	for _, o := range outcomes {
		fmt.Println(o.Describe())
	}
	return nil
}

func (c *floodCmd) options() (o flood.Options, err error) {
	if c.Machine < 1 || c.Machine > c.Machines {
		return o, fmt.Errorf("--machine must be from 1 to %d, which is --machines", c.Machines)
	}
	o = flood.Options{Seed: c.Seed, Replicas: c.Replicas, SeatPorts: c.SeatPorts, For: c.For, At: c.At,
		Lying: c.Lying, Except: c.Except, Machine: c.Machine - 1, Machines: c.Machines}
	if len(o.SeatPorts) == 0 {
		o.SeatPorts, err = seat.DefaultPorts(c.Replicas)
		if err != nil {
			return o, err
		}
	}
	o.Genesis, err = genesisdir.ReadManifest(c.Genesis)
	return o, err
}

func (c *floodCmd) oracle() (*attack.Oracle, error) {
	g, err := genesisdir.Read(c.Genesis)
	if err != nil {
		return nil, err
	}
	return attack.NewOracle(c.Seed, g, runtime.GOMAXPROCS(0))
}
