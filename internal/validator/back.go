package validator

import (
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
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

// owed returns what Kestrel owes after the last epoch that has been executed: its balances, all pages that are unpaid, and the later deposits.
func (h holdings) owed(a agenda, last uint64) (sum uint64, known bool) {
	if h.states[last] == nil {
		return 0, false
	}
	sum = h.states[last].balances
	for i, deposits := range a.Deposited {
		if a.Confirmed+uint64(i) >= last {
			sum = audit.Add(sum, deposits)
		}
	}
	for epoch := last; epoch > a.Paid; epoch-- {
		end := h.states[epoch]
		if end == nil {
			return 0, false
		}
		for page, due := range end.dues {
			if epoch > a.Confirmed || epoch > a.Paid+1 || a.Owed.Has(page) {
				sum = audit.Add(sum, due)
			}
		}
	}
	return sum, !a.DepositsUnknown
}

// weighEscrow works out how much more Kestrel owes than the escrow holds, and reports whether that is known to be nothing. It is
// never above 0 unless the guest has made money, or a lie has been paid.
func (f *follower) weighEscrow(truths []*truth) (covered bool) {
	a, last, c := f.agenda, f.uncovered, f.constants
	if len(truths) > 0 {
		c = &truths[0].constants
	}
	if c == nil || !c.Continuous() {
		return false
	}
	owed, known := f.owed(a, a.Confirmed+uint64(len(truths)))
	if known {
		f.uncovered = max(owed, a.Escrow) - a.Escrow
	}
	if f.uncovered = max(f.uncovered, a.Shortfall); f.uncovered > 0 && last == 0 {
		f.log.Error("ALARM: Kestrel owes more than the escrow holds, so this validator delays each payout for as long as it safely can", "by", phrase.Dollars(f.uncovered))
	}
	return known && f.uncovered == 0
}

// back publishes the holdings, and then backs every pending epoch that it has executed, since the first question can come at once.
// It endorses none while the escrow may be short. Each then waits for its window, which gives people time to act.
func (f *follower) back() {
	truths := f.lineage(f.agenda)
	covered := f.weighEscrow(truths)
	f.noteDrained()
	f.publish()
	backing := make([]seat.Executed, len(truths))
	for i, t := range truths {
		backing[i] = seat.Executed{
			Epoch: t.inbox.Epoch, Terms: t.terms, Start: t.start, Inbox: t.inbox.Root, Span: t.claim.Span,
			Setup: worklist.SetupOf(t.judged), Endorse: covered && !f.agenda.Voting,
		}
	}
	f.seat.BackAndVote(backing, f.vote(truths, covered))
}
