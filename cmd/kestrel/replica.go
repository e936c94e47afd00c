package main

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/kestrel-bridge/kestrel/internal/replica"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

type replicaCmd struct {
	Config   daemon.ConfigFile `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings replica.Config    `embed:""`
}

func (c *replicaCmd) Run(ctx context.Context) error {
	// Left alone, the collector doubles whatever a flood makes the replica hold.
	// Most of the heap is accounts, which have no pointers, so collecting sooner costs little.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
	return c.Settings.Logged(os.Stderr, func(log *slog.Logger) error { return replica.Run(ctx, c.Settings, log) })
}
