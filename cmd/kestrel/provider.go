package main

import (
	"context"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/provider"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

type providerCmd struct {
	Config   daemon.ConfigFile `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings provider.Config   `embed:""`
}

func (c *providerCmd) Run(ctx context.Context) error {
	return provider.Run(ctx, c.Settings, c.Settings.Logger(os.Stderr))
}
