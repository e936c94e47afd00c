package main

import (
	"context"
	"os"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
)

type gameCmd struct {
	Epoch uint64 `arg:"" optional:"" help:"The epoch. By default, the oldest that is pending, or else the last that closed."`
	// Wait and Watchers choose only what is shown. They are off so that the plain command answers at once, from the replicas alone.
	// Use them to follow a dispute, and your validators in it. No gain was measured, and no journal entry covers them.
	Wait     bool     `help:"Go on showing it until it is decided."`
	Replicas []string `default:"127.0.0.1:7401" placeholder:"ADDR" help:"The ledger's replicas; any of them will do. By default, ${default}."`
	Watchers []string `placeholder:"ADDR" help:"Validators or watchers, each of which is asked how it is doing."`

	// Chain keeps a replica of another chain from answering. The gain was not measured. It is empty by default because each chain has
	// its own id. Set it whenever you know the id. See journal/bugs/bug-18-other-chain.md.
	Chain chain.ID `placeholder:"ID" help:"The chain's id. Without it, that of the first replica to answer."`

	Timeout time.Duration `default:"30s" help:"How long to try for an answer."`
	caFlag
	jsonFlag
}

func (c *gameCmd) Run(ctx context.Context) error {
	ledger, trust, err := c.dial(c.Replicas, client.WithChain(c.Chain))
	if err != nil {
		return err
	}
	watchers := dialEach(c.Watchers, client.DialWatcher, trust, client.WithChainOf(ledger))
	t := explorer.Terminal{Ledger: ledger, Watchers: watchers, Timeout: c.Timeout, Out: os.Stdout, JSON: c.JSON}
	return t.Show(ctx, c.Epoch, c.Wait)
}
