package ledger

import (
	"iter"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A bond lies on one claim, and is freed when that is confirmed, or burnt when it loses. A seat that claims
// a descendant of its own bonded claim moves the bond there. So the honest seat needs one bond for all the pending
// epochs, whoever posted the true claims between. A liar gains nothing: a descendant loses with its ancestor.
//
// The quota counts bonds. On a pipelined chain a burnt one keeps its place until the epoch that was
// open at the burning is paid, so one request's wait meets at most Seats x ClaimQuota that lose.

// CanBack says whether the seat has the quota and the free stake for one more bond.
func (s Seat) CanBack(c chain.Constants) chain.Reason {
	switch {
	case s.Claims+s.Lost >= c.ClaimQuota:
		return chain.OverQuota
	case s.Free < c.Bond:
		return chain.Unbonded
	}
	return chain.OK
}

// movableBonds yields the claims whose bonds could move into a game, nearest first. A seat
// moves only one into each epoch, which bounds the claims that lock nothing new.
func (l *Ledger) movableBonds(id uint64) iter.Seq[claimAt] {
	return func(yield func(claimAt) bool) {
		moved := l.epoch(chain.EpochOf(id)).movers
		for at := l.gameByID[id].parent; at.game != 0; at = l.gameByID[at.game].parent {
			if c := l.claim(at); c.bond > 0 && !slices.Contains(moved, c.by) && !yield(at) {
				return
			}
		}
	}
}

func (l *Ledger) movableBond(seat chain.Account, id uint64) (from claimAt, ok bool) {
	for at := range l.movableBonds(id) {
		if l.claim(at).by == seat {
			return at, true
		}
	}
	return claimAt{}, false
}

// bondFor finds the bond for a seat's new claim in a game, and returns its sum.
func (d *Draft) bondFor(seat Seat, id uint64) uint64 {
	if from, ok := d.l.movableBond(seat.Account, id); ok {
		e := d.remember(chain.EpochOf(id))
		e.movers = append(e.movers, seat.Account)
		return d.takeBond(from)
	}
	seat.Free -= d.l.Played().Bond
	seat.Claims++
	d.putSeat(seat)
	return d.l.Played().Bond
}

// takeBond takes a claim's bond off it, and returns its sum.
func (d *Draft) takeBond(at claimAt) uint64 {
	l := d.l
	sum := l.claim(at).bond
	l.claim(at).bond = 0
	d.onUndo(func() { l.claim(at).bond = sum })
	return sum
}

func (d *Draft) freeBond(at claimAt) {
	if c := d.l.claim(at); c.bond > 0 {
		seat := d.l.seats[c.by]
		seat.Claims--
		seat.Free += d.takeBond(at)
		d.putSeat(seat)
	}
}

func (d *Draft) burnBond(at claimAt) {
	l, c := d.l, d.l.claim(at)
	if c.bond == 0 {
		return
	}
	seat := l.seats[c.by]
	seat.Claims--
	l.totals.Burnt += d.takeBond(at)
	if l.Played().Pipelined() {
		seat.Lost++
		l.open().losers = append(l.open().losers, seat.Account)
	}
	d.putSeat(seat)
}

// returnPlaces follows the payment of an epoch.
func (d *Draft) returnPlaces(e *Epoch) {
	for _, a := range e.losers {
		seat := d.l.seats[a]
		seat.Lost--
		d.putSeat(seat)
	}
	e.losers = nil
}
