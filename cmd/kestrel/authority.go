package main

import (
	"cmp"
	"context"
	"crypto"
	"fmt"
	"os"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

// authorityFlags are for the commands that sign as the chain's authority.
type authorityFlags struct {
	AuthorityKey string       `required:"" type:"path" placeholder:"FILE" help:"The authority's key file."`
	Issued       setup.Issued `type:"path" placeholder:"DIR" help:"The record of what the authority has signed. By default it is the key's file name with .issued added."`
	signerFlags
}

func (f authorityFlags) record() setup.Issued {
	return cmp.Or(f.Issued, setup.IssuedBy(f.AuthorityKey))
}

func (f authorityFlags) authority(ctx context.Context) (crypto.Signer, error) {
	authority, err := f.signerFor(ctx, f.AuthorityKey)
	if err != nil {
		return nil, fmt.Errorf("--authority-key: %w", err)
	}
	return authority, nil
}

// consentFlags are for the commands that sign as the authority of a chain whose replicas run.
type consentFlags struct {
	authorityFlags
	Replicas []string      `required:"" placeholder:"ADDR" help:"The public ports of all the replicas."`
	Chain    chain.Hash    `placeholder:"ID" help:"The chain's id. With it, replicas of any other chain are refused."`
	Timeout  time.Duration `default:"1m" env:"-" help:"How long to wait for the replicas."`
	caFlag
}

// reach calls do with the authority's key and the replicas, and gives it the timeout.
func (f consentFlags) reach(ctx context.Context, do func(context.Context, crypto.Signer, *client.Client) error) error {
	authority, err := f.authority(ctx)
	if err != nil {
		return err
	}
	ledger, _, err := f.dial(f.Replicas)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	return do(ctx, authority, ledger)
}

func (f consentFlags) checkChain(served chain.ID) error {
	if f.Chain != (chain.Hash{}) && chain.ID(f.Chain) != served {
		return fmt.Errorf("the replicas serve chain %s, and not %s", served, f.Chain)
	}
	return nil
}

// withLogs waits for every replica, and calls decide with their logs and a function that gives the consent which fits those.
func (f consentFlags) withLogs(ctx context.Context, decide func(logs upkeep.Logs, consent func(place.Action) error) error) error {
	return f.reach(ctx, func(ctx context.Context, authority crypto.Signer, ledger *client.Client) error {
		logs, err := f.inspect(ctx, ledger, signer.KeyOf(authority))
		if err != nil {
			return err
		}
		return decide(logs, func(action place.Action) error { return upkeep.GiveConsent(ctx, ledger, authority, logs, action) })
	})
}

func (f consentFlags) inspect(ctx context.Context, ledger *client.Client, authority chain.Key) (upkeep.Logs, error) {
	issued, err := f.record().Roster(authority)
	if err != nil {
		return upkeep.Logs{}, err
	}
	logs, err := upkeep.InspectLogs(ctx, ledger, authority, issued)
	// Replicas that have just started may still be reading their states and blocks, or fetching them from each other.
	for giveUp := time.Now().Add(f.Timeout / 4); err == nil && logs.NeedConsent() && logs.Begun() && (logs.LackState() || logs.LackingBlock() > 0) && time.Now().Before(giveUp); {
		wait.For(ctx, 100*time.Millisecond)
		logs, err = upkeep.InspectLogs(ctx, ledger, authority, issued)
	}
	if err := cmp.Or(err, f.checkChain(logs.Chain)); err != nil {
		return logs, err
	}
	if logs.Begun() || !logs.NeedConsent() {
		f.noteFounding(logs)
	}
	if len(issued) == 0 && logs.NeedConsent() {
		fmt.Printf("%s records no certificate, so a key that was replaced is refused only if a replica knows of that.\n", f.record())
	}
	return logs, nil
}

// noteFounding records that a chain has begun, so that kestrel found refuses its empty disks.
func (f authorityFlags) noteFounding(logs upkeep.Logs) {
	if err := f.record().AddFounding(logs.Chain); err != nil {
		fmt.Fprintf(os.Stderr, "Warning: nothing will keep kestrel found from founding the chain twice: %v\n", err)
	}
}
