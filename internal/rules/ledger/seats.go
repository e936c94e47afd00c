package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Seat is the right to play. It always holds at least a bond, free or locked.
type Seat struct {
	Account chain.Account
	Key     chain.Key
	Free    uint64 // stake that backs no claim
	Claims  uint64 // in the game being played; each locks one bond
}

// Seat finds the seat of a key.
func (l *Ledger) Seat(key chain.Key) (Seat, bool) {
	account, ok := l.accounts.find(key)
	if !ok {
		return Seat{}, false
	}
	seat, ok := l.seats[account]
	return seat, ok
}

// Seated reports whether a key holds a seat.
func (l *Ledger) Seated(key chain.Key) bool {
	_, ok := l.Seat(key)
	return ok
}

// Seats lists the seats in the order of their accounts.
func (l *Ledger) Seats() []Seat {
	return slices.SortedFunc(maps.Values(l.seats), func(a, b Seat) int { return cmp.Compare(a.Account, b.Account) })
}

// putSeat stores a seat, or vacates it if it no longer holds a bond.
func (d *Draft) putSeat(seat Seat) {
	seats := d.l.seats
	old, existed := seats[seat.Account]
	d.onUndo(func() {
		if existed {
			seats[seat.Account] = old
		} else {
			delete(seats, seat.Account)
		}
	})
	if seat.Claims > 0 || seat.Free >= d.l.constants.Bond {
		seats[seat.Account] = seat
		return
	}
	delete(seats, seat.Account)
	d.credit(seat.Account, seat.Free)
}

func (l *Ledger) seatsTaken() uint64 { return uint64(len(l.seats)) }

func checkStake(v view, t *terms, amount uint64) chain.Reason {
	switch _, seated := v.Seat(t.sender.Key); {
	case amount == 0:
		return chain.Malformed
	case !seated && amount < v.Constants().Bond:
		return chain.Unbonded
	case !seated && v.seatsTaken() >= v.Constants().Seats:
		return chain.SeatsFull
	}
	t.amount = amount
	return chain.OK
}

// checkUnstake lets the fee come out of the stake that is returned, so that a
// validator with an empty account can still leave.
func checkUnstake(v view, t *terms, amount uint64) chain.Reason {
	switch seat, seated := v.Seat(t.sender.Key); {
	case amount == 0:
		return chain.Malformed
	case !seated:
		return chain.Unbonded
	case amount > seat.Free && seat.Claims > 0:
		return chain.Locked
	case amount > seat.Free:
		return chain.NoFunds
	}
	t.refund = amount
	return chain.OK
}

// restake moves money into or out of the sender's seat.
func (d *Draft) restake(t terms) {
	seat := d.l.seats[t.sender.Index]
	d.putSeat(Seat{t.sender.Index, t.sender.Key, seat.Free + t.amount - t.refund, seat.Claims})
}

// settleBonds frees the winning claim's bond and burns all the others.
func (d *Draft) settleBonds(winner chain.Account) {
	l := d.l
	for _, seat := range l.Seats() {
		lost := seat.Claims
		if seat.Account == winner {
			seat.Free += l.constants.Bond
			lost--
		}
		l.totals.Burnt += lost * l.constants.Bond
		seat.Claims = 0
		d.putSeat(seat)
	}
}
