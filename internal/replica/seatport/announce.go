package seatport

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Announce adds to a settlement how a ledger's amendments stand, and the facts on which a validator's alarms rest.
func Announce(s *seatwire.Settlement, l *ledger.Ledger) {
	amended, next := l.Amended(), l.PendingTerms()
	s.OpenTerms, s.NextTerms = amended.InForce, amended.Pending
	open, played := l.Constants(), l.Played()
	oldest := open // the constants of the next game to be decided
	if l.ConfirmedEpoch()+1 < l.OpenEpoch() {
		oldest = played
	}
	s.Voting, s.Recalls = played.Voting(), played.Has(chain.Recalls)
	bucket := played.WaitBucket()
	for _, seat := range l.Seats() {
		if s.Voting && !bucket.HasSpare(seat.Spent, seat.Silent) {
			s.Drained = append(s.Drained, seatwire.OwnerPrefix(seat.Key))
		}
		stake := seat.Free + seat.Claims*played.Bond
		if next != nil && stake < next.Constants.Bond {
			s.Short = append(s.Short, seatwire.OwnerPrefix(seat.Key))
		}
		if stake < max(open.Bond, oldest.Bond) || seat.Resigned {
			s.Unbonded = append(s.Unbonded, seatwire.OwnerPrefix(seat.Key))
		}
		if seat.Claims == 0 && (!seat.HasPlace(open) || !seat.HasPlace(oldest)) {
			s.OverQuota = append(s.OverQuota, seatwire.OwnerPrefix(seat.Key))
		}
	}
	s.Owed, s.Shortfall, s.Winners = seatwire.PageBitsOf(l.OwedPages()), l.Lacking(), winners(l)
}

// SumDeposits adds to a settlement the deposits of each unconfirmed epoch. Where a continuous chain's
// ledger keeps no such sum, it comes from the messages that the replica holds, as partstore.Inboxes.Deposited gives it.
func SumDeposits(s *seatwire.Settlement, l *ledger.Ledger, held func(epoch uint64) (sum uint64, messages uint32)) {
	var sums []uint64
	for number := l.ConfirmedEpoch() + 1; number <= l.OpenEpoch(); number++ {
		e, _ := l.Epoch(number)
		sum := e.Deposited()
		if l.Constants().Continuous() && !l.SumsAllDeposits(number) {
			var messages uint32
			sum, messages = held(number)
			s.DepositsUnknown = s.DepositsUnknown || messages != e.Messages
		}
		sums = append(sums, sum)
	}
	if slices.Max(sums) > 0 {
		s.Deposited = sums
	}
}

// winners leaves out the epochs that were confirmed within a window, since every seat that was awake has signed those.
// A settled epoch has no winner.
func winners(l *ledger.Ledger) (found []seatwire.Winner) {
	const lookBack = 8 * chain.MaxUnpaid
	newest := l.ConfirmedEpoch()
	for number := newest; number > newest-min(newest, lookBack) && len(found) < chain.MaxUnpaid; number-- {
		e, kept := l.Epoch(number)
		if !kept {
			break
		}
		if !e.Settled() && e.ConfirmedAt-e.ClosedAt >= l.TermsOf(number).Constants.Window {
			found = append(found, seatwire.WinnerOf(number, l.EnactmentOf(number), e.Span))
		}
	}
	return found
}
