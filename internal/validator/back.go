package validator

import (
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
)

// lineage returns the histories of the pending epochs, oldest first, as far as it has them all.
func (h holdings) lineage(a agenda) (truths []*truth) {
	for epoch := a.Confirmed + 1; a.pending(epoch) && h.truths[epoch] != nil; epoch++ {
		truths = append(truths, h.truths[epoch])
	}
	return truths
}

// uncovered returns how much more Kestrel owes after some pending epochs than the escrow holds, given the last such figure.
// It is never above 0 unless the guest has made money, or a lie has been paid. Later deposits can hide as much as they add.
func uncovered(last uint64, a agenda, truths []*truth) uint64 {
	if len(truths) == 0 {
		return last
	}
	owed := truths[len(truths)-1].balances
	for _, t := range truths {
		owed = audit.Add(owed, t.due)
	}
	short := owed - min(owed, a.Escrow)
	if a.Paid < a.Confirmed { // The escrow still holds some unknown part of what those epochs pay.
		return max(last, short)
	}
	return short
}

// back publishes the holdings, and then backs every pending epoch that it has executed, since the first question can come at once.
// It endorses none while the escrow is short. Each then waits for its window, which gives people time to act.
func (f *follower) back() {
	truths := f.lineage(f.agenda)
	if len(truths) > 0 && truths[0].constants.Continuous() {
		last := f.uncovered
		if f.uncovered = uncovered(last, f.agenda, truths); f.uncovered > 0 && last == 0 {
			f.log.Error("ALARM: Kestrel owes more than the escrow holds, so no epoch is endorsed", "by", phrase.Dollars(f.uncovered))
		}
	}
	f.publish()
	backing := make([]seat.Executed, len(truths))
	for i, t := range truths {
		backing[i] = seat.Executed{
			Epoch: t.inbox.Epoch, Terms: t.terms, Start: t.start, Inbox: t.inbox.Root, Span: t.claim.Span,
			Endorse: t.constants.Continuous() && f.uncovered == 0,
		}
	}
	f.seat.BackEpochs(backing)
}
