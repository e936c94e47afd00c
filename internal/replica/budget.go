package replica

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

// keepCheckingBudget reports whether the terms in force, and any that are pending, leave a validator time to recover.
func (r *Replica) keepCheckingBudget(ctx context.Context) error {
	g, err := genesis.ParseManifest(r.manifest)
	if err != nil || g.Trial {
		return err
	}
	for ; ctx.Err() == nil; wait.For(ctx, r.blockTime) {
		r.applied.Look(func(l *ledger.Ledger) { err = params.CheckBudget(g, r.replicas, l.Terms(), l.PendingTerms()) })
		r.defences.Report(r.log, defence.Recovery, err)
	}
	return nil
}
