package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// No rule can tell a seat that defends from one that copies its answers, so the council names the defenders.
// Lapsing and stipends go by the roll alone. If they went by claims or signatures, liars could
// post each true claim first and hold out on every agreement, and so drive the honest seat out.

// seatFor reports whether an owner without a seat can take one. A seat is kept for each defender who has none.
// Seats that an amendment adds wait for the games of the old terms, whose bounds do not allow for their claims.
func (l *Ledger) seatFor(owner chain.Key) bool {
	taken := uint64(len(l.seats))
	if l.Game() != nil && taken >= l.Played().Seats {
		return false
	}
	for _, defender := range l.Terms().Defenders {
		if defender != owner && !l.Seated(defender) {
			taken++
		}
	}
	return taken < l.constants.Seats
}

// absence is a seat's Absent after a block. A leader's first block may list nobody, so it takes a second block without the seat to show that it is back.
func (s Seat) absence(listed bool, heard uint64) uint64 {
	switch {
	case listed:
		return s.Absent + heard
	case heard > 0 && s.Silent == 0:
		return 0
	}
	return s.Absent
}

// lapsed reports whether a seat has been absent for too long, by the terms of the open epoch and of the closed ones.
func (l *Ledger) lapsed(s Seat) bool {
	open, played := l.constants.LapseTicks, l.Played().LapseTicks
	return open > 0 && played > 0 && s.Absent > max(open, played) && s.Claims == 0
}

// payStipends pays each defender that holds a bond, unless it has been absent for longer than the budgets allow.
// No defender's share depends on what another does.
func (d *Draft) payStipends() {
	l, t := d.l, d.l.Terms()
	share := min(t.Stipend, l.totals.Fees/uint64(max(len(t.Defenders), 1)))
	for _, owner := range t.Defenders {
		if seat, ok := l.Seat(owner); ok && share > 0 && seat.Absent <= max(l.constants.DormantTicks, l.Played().Window) && !l.leaving(seat) && !seat.Resigned && !l.runDry(seat) {
			l.totals.Fees, seat.Free = l.totals.Fees-share, seat.Free+share
			d.putSeat(seat)
			d.outcome.Stipends = append(d.outcome.Stipends, chain.Stipend{Account: seat.Account, Amount: share})
		}
	}
}

func (l *Ledger) writeAbsences(w *wire.Writer) {
	if seats := l.Seats(); slices.ContainsFunc(seats, func(s Seat) bool { return s.Absent > 0 }) {
		for _, seat := range seats {
			w.U64(seat.Absent)
		}
	}
}

func (l *Ledger) readAbsences(r *wire.Reader) {
	for _, seat := range l.Seats() {
		seat.Absent = r.U64()
		l.seats[seat.Account] = seat
	}
}
