package ledger

import "github.com/kestrel-bridge/kestrel/chain"

// The quota counts bonds. On a pipelined chain a burnt one keeps its place until the epoch that was
// open at the burning is paid, so one request's wait meets at most Seats x ClaimQuota that lose.
//
// A playing key can be stolen, and the next key must still find places. So only the owner's own key may take
// the whole quota. Any other may take half of it, beyond what was taken when the owner named that key.

func (s Seat) places() uint64 { return s.Claims + s.Lost }

// HasPlace reports whether the seat's playing key may take one more place of the quota.
func (s Seat) HasPlace(c chain.Constants) bool {
	if c.Rules < chain.ProgressRules || s.Playing == s.Key {
		return s.places() < c.ClaimQuota
	}
	return s.places() < min(s.Inherited+max(c.ClaimQuota/2, 1), c.ClaimQuota)
}

// sharesBegin reports whether the next close brings the limit on each key. What was taken before that counts against none.
func (l *Ledger) sharesBegin() bool {
	return l.constants.Rules >= chain.ProgressRules && l.Played().Rules < chain.ProgressRules
}

func (d *Draft) losePlace(seat *Seat) {
	seat.Lost++
	d.l.open().losers = append(d.l.open().losers, seat.Account)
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
