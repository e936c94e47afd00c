package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

type foundCmd struct {
	consentFlags

	// Again lets a chain of play money start afresh under its old id. It is off by default because every order of the
	// first history could then be paid again. Never turn it on for real money. See journal/live-consent.md.
	Again bool `env:"-" help:"Found a chain that the authority may have founded before, though its old orders can then be paid twice."`

	Config removedConfig `hidden:"" env:"-"`
}

// removedConfig is the flag by which the command was once run on each replica's machine.
type removedConfig string

// BeforeReset is kong's hook. It runs if the flag is given.
func (removedConfig) BeforeReset() error {
	return errors.New("--config has been removed: start every replica, and then run kestrel found once, with --authority-key and --replicas")
}

// Help is kong's hook for a longer description.
func (*foundCmd) Help() string {
	return "Run it once, when every replica has started. What it signs counts only for the processes that are running now. It changes nothing on a chain that has begun."
}

func (c *foundCmd) Run(ctx context.Context) error {
	return c.withLogs(ctx, func(logs upkeep.Logs, consent func(place.Action) error) error {
		founded, boots, err := c.record().Founding(logs.Chain)
		// No chain begins until every replica has a log. So if one still waits in the boot that was given consent, that came to nothing.
		cutShort := slices.ContainsFunc(logs.Replicas, func(r *api.InspectResponse) bool { return r.Lost && slices.Contains(boots, r.Boot) })
		switch {
		case err != nil:
			return err
		case !logs.NeedConsent():
			fmt.Printf("Chain %s has begun already, so nothing was signed.\n", logs.Chain)
			return c.record().AddFounding(logs.Chain)
		case logs.Begun():
			return fmt.Errorf("the chain has begun, and replicas %v have lost their logs; put a disk back, or run kestrel recover", logs.Lost())
		case founded && !cutShort && !c.Again:
			return fmt.Errorf("the chain has begun before, as %s records, and every log is now empty; mount the disks, or restore a backup. "+
				"To start a second history, in which old orders can be paid twice, add --again", c.record())
		case !c.record().FromTheStart(len(logs.Replicas)) && !c.Again:
			return fmt.Errorf("%s records no certificate of generation 1 for some replica, so it cannot show that the chain has never begun; name the authority's record with --issued. "+
				"If there is none, and you are sure that the chain has never run, add --again", c.record())
		default:
			if err := c.record().AddFounding(logs.Chain, logs.Consent(place.ActionFound).Boots...); err != nil {
				return fmt.Errorf("nothing was signed: %w", err)
			}
			if err := consent(place.ActionFound); err != nil {
				return err
			}
			fmt.Printf("Chain %s is founded.\n", logs.Chain)
		}
		return nil
	})
}
