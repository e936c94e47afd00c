package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/progress"
	"github.com/kestrel-bridge/kestrel/internal/validator"
)

type validatorCmd struct {
	Config   daemon.ConfigFile `placeholder:"FILE" help:"A TOML file of settings, named as the flags are but with underscores."`
	Settings validator.Config  `embed:""`
}

func (c *validatorCmd) Run(ctx context.Context) error {
	display := progress.New(os.Stderr)
	return c.Settings.Logged(display, func(log *slog.Logger) error { return c.run(ctx, display, log) })
}

func (c *validatorCmd) run(ctx context.Context, display *progress.Display, log *slog.Logger) error {
	v, err := validator.Open(c.Settings, log)
	if err != nil {
		return err
	}
	validator.LimitProcess(v.Cores(), c.Settings.MemoryMiB)
	defer display.Show(v.Rebuilding, func(label string, percent int) { log.Info(label, "percent", percent) })()
	return v.Serve(ctx, c.Settings)
}
