package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/provider"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

type watcherCmd struct {
	Config   daemon.ConfigFile      `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings provider.WatcherConfig `embed:""`
}

func (c *watcherCmd) Run(ctx context.Context) error {
	return c.Settings.Logged(os.Stderr, func(log *slog.Logger) error { return provider.Watch(ctx, c.Settings, log) })
}
