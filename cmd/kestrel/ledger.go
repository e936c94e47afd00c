package main

import (
	"context"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/node"
	"github.com/kestrel-bridge/kestrel/internal/replica"
)

type ledgerCmd struct {
	Config   node.ConfigFile `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings replica.Config  `embed:""`
}

func (c *ledgerCmd) Run(ctx context.Context) error {
	return replica.Run(ctx, c.Settings, c.Settings.Logger(os.Stderr))
}
