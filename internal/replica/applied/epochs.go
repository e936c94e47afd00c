package applied

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Epoch finds one that has opened, in the archive if the ledger has pruned it. So its caller must not hold the ledger's lock.
func (a *Chain) Epoch(number uint64) (e ledger.Epoch, _ error) {
	var pruned bool
	a.Look(func(l *ledger.Ledger) { e, pruned = l.Recall(number) })
	if !pruned {
		return e, nil
	}
	old, err := a.Archive.Epoch(number)
	return ledger.Epoch{
		Number: number, OpenedAt: old.OpenedAt, ClosedAt: old.ClosedAt, ConfirmedAt: old.ConfirmedAt, PaidAt: old.PaidAt, RecordedAt: old.RecordedAt,
		Messages: old.Inbox.Messages, Withdrawals: old.Withdrawals, Start: old.Start, Inbox: old.Inbox.Root,
		Span: old.Span, End: old.End, Claimant: old.Claimant, Claims: old.Claims, EpochHeader: old.Hash(), Before: old.Before,
	}, err
}

func (a *Chain) StatesToKeep() (states []partstore.State) {
	a.RLock()
	defer a.RUnlock()
	for _, e := range a.Ledger.KeptStates() {
		states = append(states, partstore.State{Epoch: e.Number, Root: e.End, Recorded: e.RecordedAt > 0})
	}
	return states
}

// Preimage finds an amendment's terms, or a piece of its image.
func (a *Chain) Preimage(hash chain.Hash) ([]byte, bool) {
	a.RLock()
	defer a.RUnlock()
	return a.Ledger.Preimage(hash)
}

// HadCustomGuest reports whether a call of any epoch so far can have moved money. Under the kernel none can until an application is deployed.
func (a *Chain) HadCustomGuest() bool {
	a.RLock()
	defer a.RUnlock()
	plain := func(t *chain.Terms) bool {
		return !guest.CallsMoveMoney(t.Guest) || guest.IsKernel(t.Guest) && a.Ledger.Applications() == 0
	}
	for epoch := a.Ledger.OpenEpoch(); plain(a.Ledger.TermsOf(epoch)); epoch-- {
		if epoch = a.Ledger.EnactmentOf(epoch).Since; epoch == 0 {
			return false
		}
	}
	return true
}
