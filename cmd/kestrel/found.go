package main

import (
	"context"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/replica"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// foundCmd is a command, and not a flag of the replica, because a flag would stay in a unit's file and count at every start.
type foundCmd struct {
	Config   daemon.ConfigFile `placeholder:"FILE" help:"The replica's file of settings."`
	Settings replica.Config    `embed:""`
}

func (c *foundCmd) Run(context.Context) error {
	path, err := replica.Found(c.Settings)
	if err != nil {
		return err
	}
	fmt.Printf("The word is in %s. Start the replica, or restart it, on this machine, before that is next booted and within a week.\n"+
		"If this chain has ever made a block, delete the word instead: founding it again would let old orders be paid twice.\n", path)
	return nil
}
