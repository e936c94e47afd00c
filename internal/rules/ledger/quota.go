package ledger

import "github.com/kestrel-bridge/kestrel/chain"

// The quota counts bonds. On a pipelined chain a burnt one keeps its place until the epoch that was
// open at the burning is paid, so one request's wait meets at most Seats x ClaimQuota that lose.
//
// A playing key can be stolen, and the next key must still find places. So only the owner's own key may take
// the whole quota. Any other may take a share of what was left when the owner named that key.

func (s Seat) places(c chain.Constants) uint64 {
	return s.Claims + s.Lost + c.PlacesOfRepeats(s.Repeats)
}

func (s Seat) hasLostPlaces() bool { return s.Lost+s.Repeats > 0 }

// HasPlace reports whether the seat's playing key may take one more place of the quota.
func (s Seat) HasPlace(c chain.Constants) bool {
	if !c.Has(chain.KeyShares) || s.Playing == s.Key {
		return s.places(c) < c.ClaimQuota
	}
	return s.places(c) < c.KeyQuota(s.Inherited)
}

// sharesBegin reports whether the next close brings the limit on each key. What was taken before that counts against none.
func (l *Ledger) sharesBegin() bool {
	return l.constants.Has(chain.KeyShares) && !l.Played().Has(chain.KeyShares)
}

func (d *Draft) losePlace(seat *Seat) {
	seat.Lost++
	d.l.open().losers = append(d.l.open().losers, seat.Account)
}

func (d *Draft) countRepeat(seat *Seat) {
	seat.Repeats++
	d.l.open().repeaters = append(d.l.open().repeaters, seat.Account)
}

// returnPlaces follows the payment of an epoch.
func (d *Draft) returnPlaces(e *Epoch) {
	for _, a := range e.losers {
		seat := d.l.seats[a]
		seat.Lost--
		d.putSeat(seat)
	}
	for _, a := range e.repeaters {
		seat := d.l.seats[a]
		seat.Repeats--
		d.putSeat(seat)
	}
	e.losers, e.repeaters = nil, nil
}
