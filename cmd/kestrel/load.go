package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/ui/progress"
)

type loadCmd struct {
	Genesis  string   `required:"" type:"path" placeholder:"DIR" help:"The chain's genesis."`
	Replicas []string `required:"" placeholder:"ADDR" help:"The ledger's replicas."`

	// Providers is empty by default, since a cluster may have none, and all withdrawals then go the usual way. Name some to play fast
	// ones. No gain was measured, and no journal entry covers this flag.
	Providers []string `placeholder:"ADDR" help:"Whom the users ask for quotes."`

	Record string    `required:"" type:"path" placeholder:"DIR" help:"The record to start or to add to, for kestrel check."`
	Plan   load.Plan `embed:""`
	jsonFlag

	// For suits a continuous chain, whose epochs are too short to plan by. It is off by default, and the load is then planned by epochs.
	// It has no gain to measure. See journal/three-sites.md.
	For       time.Duration `env:"-" placeholder:"TIME" help:"Send per-s requests a second for so long, whatever the epochs do."`
	StepsPerS float64       `placeholder:"RATE" help:"With for, the steps a second that calls are to execute."`
	CallsPerS float64       `placeholder:"RATE" help:"With for, more calls a second, each with call-fuel."`
	MovesPerS float64       `placeholder:"RATE" help:"With for, more moves a second: transfers, withdrawals, deposits and calls, with hot accounts."`
}

func (c *loadCmd) Run(ctx context.Context) error {
	trustAuthorityOf(c.Genesis)
	g, err := genesisdir.Read(c.Genesis)
	if err != nil {
		return err
	}
	if c.For > 0 {
		c.Plan.Phases, c.Plan.PerS = []load.Phase{{For: chain.Duration(c.For), PerS: c.Plan.PerS, StepsPerS: c.StepsPerS, CallsPerS: c.CallsPerS, MovesPerS: c.MovesPerS}}, 0
	} else if c.MovesPerS != 0 {
		return errors.New("--moves-per-s needs --for")
	}
	if c.Plan.Images, err = load.ReadApps(c.Plan.Apps, "."); err != nil {
		return err
	}
	l, err := load.New(c.Plan.InPhases(), g)
	if err != nil {
		return err
	}
	var market load.Market
	for _, addr := range c.Providers {
		p := client.DialProvider(addr)
		defer p.Close()
		market.Honest = append(market.Honest, p)
	}
	l.SellTo(market)
	if c.Plan.Crowded() || c.Plan.Batched() {
		debug.SetGCPercent(c.Plan.GCPercent())
	}
	if err := record.Create(c.Record, g); err != nil {
		return err
	}
	observed := c.Replicas
	if c.Plan.Parts > 1 { // If each part followed every replica, their streams would take the users' share of the links.
		first := c.Plan.Part % len(c.Replicas)
		c.Replicas = slices.Concat(c.Replicas[first:], c.Replicas[:first])
		observed = c.Replicas[:min(2, len(c.Replicas))]
	}
	observer, err := record.Observe(c.Record, observed)
	if err != nil {
		return err
	}
	observer.MayBeStopped()
	display := progress.New(os.Stderr)
	stop := display.Show(l.Task, display.Line)
	err = l.Run(ctx, c.Replicas, c.Record)
	stop()

	const patience = 10 * time.Second
	p := l.Progress()
	observer.CatchUp(ctx, p.Height, patience)
	// Even an interrupted run leaves a complete record, unless its observer is far behind.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	if err := errors.Join(err, observer.Stop(ctx, p.Height)); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(p)
	}
	if c.Plan.PerS > 0 || c.Plan.Crowded() || c.Plan.Batched() {
		fmt.Printf("%.2f%% of the valid requests were saved, at %.0f a second\n", 100*p.SavedShare, p.SavedPerS)
		fmt.Printf("%d had a connection of their own, and %d left over 100 ms late\n", p.Connected, p.Late)
	}
	if c.MovesPerS > 0 {
		fmt.Printf("In the worst minute %.0f moves a second were saved, and the p99 was %d ms; %d were shed\n", p.MovesSavedPerS, p.MoveSaveP99MS, p.MovesShed)
	}
	fmt.Printf("%d requests saved and %d refused; all settled by block %d\nJudge the run with: kestrel check %s\n", p.Saved, p.Refused, p.Height, c.Record)
	return nil
}
