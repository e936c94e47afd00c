package replica

import (
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// epoch finds one that has opened, in the archive if the ledger has pruned it. So its caller must not hold the ledger's lock.
func (a *appliedChain) epoch(number uint64) (e ledger.Epoch, _ error) {
	var pruned bool
	a.look(func(l *ledger.Ledger) { e, pruned = l.Recall(number) })
	if !pruned {
		return e, nil
	}
	old, err := a.archive.Epoch(number)
	return ledger.Epoch{
		Number: number, OpenedAt: old.OpenedAt, ClosedAt: old.ClosedAt, ConfirmedAt: old.ConfirmedAt, PaidAt: old.PaidAt, RecordedAt: old.RecordedAt,
		Messages: old.Inbox.Messages, Withdrawals: old.Withdrawals, Start: old.Start, Inbox: old.Inbox.Root,
		Span: old.Span, End: old.End, Claimant: old.Claimant, Claims: old.Claims, Annal: old.Hash(), Before: old.Before,
	}, err
}
