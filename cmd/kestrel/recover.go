package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/ui/council"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

type recoverCmd struct {
	consentFlags

	// Yes is off by default so that the operator first sees what would be lost. See journal/live-consent.md.
	Yes bool `short:"y" env:"-" help:"Accept the loss. Without it, the command only shows what is left."`
	// WithoutState is off by default, since nothing is paid until someone supplies that state. See journal/bugs/bug-2175-recover-without-the-state.md.
	WithoutState bool `env:"-" help:"Go on though no replica has the recorded state, or the blocks since. Nothing is paid until a validator or a backup makes up for that."`
}

// Help is kong's hook for a longer description.
func (*recoverCmd) Help() string {
	return "Start every replica first. Of those whose disks are lost, give one the newest backup, and the rest empty disks. " +
		"The ledger goes on from the best log among them, and loses any later block. " +
		"What this signs counts only for the processes that are running now, so it excuses no other loss."
}

func (c *recoverCmd) Run(ctx context.Context) error {
	return c.withLogs(ctx, func(logs upkeep.Logs, consent func(place.Action) error) error {
		if !logs.NeedConsent() {
			fmt.Println("Most replicas have their logs, so there is no loss to accept, and nothing was signed.")
			return nil
		}
		if !logs.Begun() {
			return errors.New("every log is empty, so there is nothing to go on from; mount the disks, or restore a backup")
		}
		for _, r := range logs.Replicas {
			log := "has its log"
			if r.Lost {
				log = "has lost its log"
			}
			fmt.Printf("replica %d %s, is at entry %d and block %d, and has a key of generation %d\n",
				r.Replica, log, r.Index, r.Height, logs.Roster.Holder(uint8(r.Replica)).Generation)
		}
		if logs.LackState() && !c.WithoutState {
			return errors.New("nothing was signed, since no replica has all of the recorded state. Copy the whole backup again, or if the replicas have only just started, " +
				"run this again. If only a validator still has that state, add --without-state")
		}
		best := logs.Best()
		if lacking := logs.LackingBlock(); lacking > 0 && (!c.WithoutState || !logs.MostAreLevel()) {
			return fmt.Errorf("nothing was signed, since no replica has block %d, which the ledger needs to go on from replica %d. "+
				"Stop that one and copy the whole backup again, or if the replicas have only just started, run this again. "+
				"If no copy has the block, put that replica's data on a majority, keep the validators' disks, and add --without-state", lacking, best.Replica)
		}
		if lacking := logs.LackingHistory(); lacking > 0 {
			fmt.Printf("No replica has read block %d. If they are not still reading their disks, the copy lacks it, and commands may be unable to pay "+
				"until you copy the whole backup again or give that block up (docs/runbook/damaged-disk.md#giving-up-a-block).\n", lacking)
		}
		if !c.Yes {
			return fmt.Errorf("nothing was signed. If a backup ends after block %d, first restore it on a replica that has lost its log. "+
				"To go on from entry %d of replica %d, and give up any later block, add --yes", best.Height, best.Index, best.Replica)
		}
		if err := consent(place.ActionRecover); err != nil {
			return err
		}
		fmt.Printf("The ledger goes on from entry %d of replica %d. Send again any later change of a seat or its playing key.\n", best.Index, best.Replica)
		if err := c.showPending(ctx); err != nil {
			fmt.Printf("It is not known whether an amendment is pending, so look at kestrel status: %v\n", err)
		}
		return nil
	})
}

// showPending names the amendment that the surviving blocks leave pending, since a lost one may have cancelled it.
func (c *recoverCmd) showPending(ctx context.Context) error {
	flags := councilFlags{Replicas: c.Replicas, Timeout: c.Timeout, caFlag: c.caFlag}
	return flags.withLedger(ctx, func(ctx context.Context, ledger *client.Client) error {
		p, err := council.Begin(ctx, ledger)
		if err == nil && p.Replaces != nil {
			fmt.Printf("Amendment %d is pending, and its whole notice begins again. If the council had cancelled or replaced it, announce that again.\n%s", p.Serial-1, p.DescribePending())
		}
		return err
	})
}
