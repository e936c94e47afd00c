package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/watcher"
)

type providerCmd struct {
	Config   daemon.ConfigFile      `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings watcher.ProviderConfig `embed:""`
}

func (c *providerCmd) Run(ctx context.Context) error {
	return c.Settings.Logged(os.Stderr, func(log *slog.Logger) error { return watcher.RunProvider(ctx, c.Settings, log) })
}
