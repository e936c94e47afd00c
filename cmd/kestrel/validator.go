package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/progress"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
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
	go noteCrashes(filepath.Join(c.Settings.DataDir, "crash.txt"), log) // A validator never waits for its disk.
	validator.LimitProcess(v.Cores(), c.Settings.MemoryMiB)
	defer display.Show(v.Rebuilding, func(label string, percent int) { log.Info(label, "percent", percent) })()
	return v.Serve(ctx, c.Settings)
}

// noteCrashes has the runtime copy its last words to a file, so that translated code cannot end the process again after each restart.
func noteCrashes(path string, log *slog.Logger) {
	if report, _ := os.ReadFile(path); machine.LearnFromCrash(report) {
		log.Error("translated code crashed, so only the slower interpreter runs; report a bug with this file, and delete it to try again", "file", path)
		return
	}
	_ = os.MkdirAll(filepath.Dir(path), 0o700) // If this fails, so does Create.
	var file *os.File
	err := checkOutput(path)
	if err == nil {
		file, err = os.Create(path)
	}
	if err == nil {
		err = errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
	}
	if err != nil {
		log.Warn("cannot keep the report of a crash", "error", err)
	}
}
