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
	Epoch    uint64        `arg:"" optional:"" help:"The epoch. By default, the last that closed."`
	Wait     bool          `help:"Go on showing it until it is decided."`
	Replicas []string      `default:"127.0.0.1:7401" placeholder:"ADDR" help:"The ledger's replicas; any of them will do. By default, ${default}."`
	Watchers []string      `placeholder:"ADDR" help:"Validators or watchers, each of which is asked how it is doing."`
	Chain    chain.ID      `placeholder:"ID" help:"The chain's id. Without it, that of the first replica to answer."`
	Timeout  time.Duration `default:"30s" help:"How long to try for an answer."`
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
