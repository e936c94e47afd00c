package seatport

import (
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// Announce adds to a settlement how a ledger's amendments stand.
func Announce(s *seatwire.Settlement, l *ledger.Ledger) {
	amended, next := l.Amended(), l.PendingTerms()
	if s.OpenTerms, s.NextTerms = amended.InForce, amended.Pending; next == nil {
		return
	}
	for _, seat := range l.Seats() {
		if seat.Free+seat.Claims*l.Played().Bond < next.Constants.Bond {
			s.Short = append(s.Short, seatwire.OwnerPrefix(seat.Key))
		}
	}
}
