package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

type witnessCmd struct {
	Config   daemon.ConfigFile `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings witness.Config    `embed:""`
}

func (c *witnessCmd) Run(ctx context.Context) error {
	return c.Settings.Logged(os.Stderr, func(log *slog.Logger) error { return witness.Run(ctx, c.Settings, log) })
}
