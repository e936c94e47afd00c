package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/watcher"
)

type watcherCmd struct {
	Config   daemon.ConfigFile `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings watcher.Config    `embed:""`
}

func (c *watcherCmd) Run(ctx context.Context) error {
	return c.Settings.Logged(os.Stderr, func(log *slog.Logger) error { return watcher.Run(ctx, c.Settings, log) })
}
