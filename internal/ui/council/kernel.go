package council

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
)

// InstallKernel has the proposal install this release's kernel. The first starts on cleared memory, and a later one keeps it.
func (p *Proposal) InstallKernel() error {
	p.Terms.KeepScratch = p.old().Constants.Kernel()
	return p.Install(guest.Kernel())
}

// CheckBalances refuses to move a chain to the kernel while its balances may exceed its escrow. The kernel would honour money that an
// earlier guest has made, and that money could then buy what applications hold. The ledger knows no balance, so only a watcher can tell.
func (p *Proposal) CheckBalances(ctx context.Context, ledger *client.Client, watchers []*client.Watcher) error {
	if p.Terms == nil || !p.Terms.Constants.Kernel() || p.old().Constants.Kernel() {
		return nil
	}
	// The guest in force is the built-in one. If it came with the first amendment or with the genesis, there was none between.
	neverCustom := chain.IsPlainGuest(p.Genesis.GuestDigest) && p.old().Follows.Since == 0
	if len(watchers) == 0 && !neverCustom {
		return errors.New("an earlier guest may have made money, which the kernel would honour; name a watcher with --watchers, so that it can say")
	}
	status, err := ledger.Status(ctx)
	if err != nil {
		return err
	}
	if err := client.GatherAlarms(ctx, status, watchers...).Err(); err != nil {
		return fmt.Errorf("the kernel repairs nothing, so the escrow must be known to cover every balance first: %w", err)
	}
	return nil
}
