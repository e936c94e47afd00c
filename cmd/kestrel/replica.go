package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/replica"
	"github.com/kestrel-bridge/kestrel/internal/sys/collector"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/hugepages"
)

type replicaCmd struct {
	Config   daemon.ConfigFile `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings replica.Config    `embed:""`
}

func (c *replicaCmd) Run(ctx context.Context) error {
	// Left alone, the collector doubles whatever a flood makes the replica hold.
	// Most of the heap is accounts, which have no pointers, so collecting sooner costs little.
	// But a small heap would then be collected several times in each busy block.
	if os.Getenv("GOGC") == "" {
		collector.Policy{LeastPercent: 50, LeastGarbage: 192 << 20, SmallHeapLimit: 896 << 20, AfterEach: hugepages.Ask}.Keep()
	}
	return c.Settings.Logged(os.Stderr, func(log *slog.Logger) error { return replica.Run(ctx, c.Settings, log) })
}
