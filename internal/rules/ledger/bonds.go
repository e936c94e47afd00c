package ledger

import (
	"iter"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A bond lies on one claim, and is freed when that is confirmed, or burnt when it loses. A seat that claims
// a descendant of its own bonded claim moves the bond there. So the honest seat needs one bond for all the pending
// epochs, whoever posted the true claims between. A liar gains nothing: a descendant loses with its ancestor.

// CanBack says whether the seat has the quota and the free stake for one more bond.
func (s Seat) CanBack(c chain.Constants) chain.Reason {
	switch {
	case s.Resigned:
		return chain.Unbonded
	case !s.HasPlace(c):
		return chain.OverQuota
	case s.Free < c.Bond:
		return chain.Unbonded
	}
	return chain.OK
}

// movableBonds yields the claims whose bonds could move into a game, nearest first.
func (l *Ledger) movableBonds(id uint64) iter.Seq[claimAt] {
	return func(yield func(claimAt) bool) {
		moved := l.epoch(chain.EpochOf(id)).movers
		for at := l.gameByID[id].parent; at.game != 0; at = l.gameByID[at.game].parent {
			if c := l.claim(at); c.bond > 0 && l.seats[c.by].mayMove(l.Played(), slices.Contains(moved, c.by)) && !yield(at) {
				return
			}
		}
	}
}

// mayMove lets a seat move one bond into each epoch, which bounds the claims that lock nothing new. A stolen
// key may have used that move up, so a seat may repeat it, for a part of a place of its quota.
// An owner who plays with its own key, and has inherited nothing, locks its free bonds first.
func (s Seat) mayMove(c chain.Constants, again bool) bool {
	switch {
	case s.Resigned:
		return false
	case !again:
		return true
	case !c.Has(chain.RepeatedBondMoves), s.Playing == s.Key && s.Inherited == 0 && s.Free >= c.Bond:
		return false
	}
	return s.Repeats%c.RepeatsPerPlace() != 0 || s.HasPlace(c)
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
func (d *Draft) bondFor(seat Seat, id uint64) (sum uint64) {
	from, moves := d.l.movableBond(seat.Account, id)
	switch e := d.remember(chain.EpochOf(id)); {
	case !moves:
		sum = d.l.Played().Bond
		seat.Free, seat.Claims = seat.Free-sum, seat.Claims+1
	case slices.Contains(e.movers, seat.Account):
		sum = d.takeBond(from)
		d.countRepeat(&seat)
	default:
		sum, e.movers = d.takeBond(from), append(e.movers, seat.Account)
	}
	seat.Inherited = min(seat.Inherited, seat.places(d.l.Played())-1) // This bond's place is the key's own.
	d.putSeat(seat)
	return sum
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
		if seat.Resigned {
			d.unbondApart(seat.Account, d.takeBond(at))
		} else {
			seat.Free += d.takeBond(at)
		}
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
		d.losePlace(&seat)
	}
	d.putSeat(seat)
}
