package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Seat is the right to play. It holds at least a bond, free or locked, unless it is leaving.
//
// A seat is known by its owner, who is also the sender of its game moves. The playing key only
// opens the seats' port, to a caller who names the owner, and signs endorsements. No rule looks a seat up by that key, so
// nothing is gained by naming another seat's, and replacing it voids no move that is on its way.
type Seat struct {
	Account chain.Account
	Key     chain.Key // the owner's
	Playing chain.Key
	Rekeyed uint64 // the period of its last Rekey, or 0
	Free    uint64 // stake that backs no claim
	Claims  uint64 // how many of its claims have a bond on them
	Lost    uint64 // how many of its burnt bonds still count against its quota

	// These are zero before chain.ProgressRules.
	Inherited uint64 // how many of its places were taken before its playing key was named
	Repeats   uint64 // how many of its repeated moves of a bond still count against its quota
	Resigned  bool   // Its owner has asked for the whole stake, so it makes no more claims.

	// These count ticks in which something was unpaid, and are 0 on an hourly chain.
	Silent   uint64 // since the last block that did not list it as absent; with votes, since it was last not late
	Unbonded uint64 // since it began leaving
	Absent   uint64 // in which it was listed, since it was last known to be present; with votes, in which its bucket was empty

	Voter
}

// Leaving reports whether the seat holds no bond. It is then asked for no moves, but may still endorse.
func (s Seat) Leaving(c chain.Constants) bool { return s.Claims == 0 && s.Free < c.Bond }

// Seat finds the seat that a key owns.
func (l *Ledger) Seat(key chain.Key) (Seat, bool) {
	account, ok := l.accounts.find(key)
	if !ok {
		return Seat{}, false
	}
	return l.seatAt(account)
}

func (l *Ledger) seatAt(a chain.Account) (Seat, bool) {
	seat, ok := l.seats[a]
	return seat, ok
}

// Seated reports whether a key owns a seat.
func (l *Ledger) Seated(key chain.Key) bool {
	_, ok := l.Seat(key)
	return ok
}

// Seats lists the seats in the order of their accounts.
func (l *Ledger) Seats() []Seat {
	return slices.SortedFunc(maps.Values(l.seats), func(a, b Seat) int { return cmp.Compare(a.Account, b.Account) })
}

// putSeat stores a seat. On an hourly chain one that is leaving is vacated at once, and on any other by ageSeats.
func (d *Draft) putSeat(seat Seat) {
	if d.l.leaving(seat) && !d.l.constants.Continuous() {
		d.vacate(seat)
		return
	}
	seat.Inherited = min(seat.Inherited, seat.places(d.l.Played()))
	rememberEntry(d, d.l.seats, seat.Account)
	d.l.seats[seat.Account] = seat
}

func (d *Draft) vacate(seat Seat) {
	rememberEntry(d, d.l.seats, seat.Account)
	delete(d.l.seats, seat.Account)
	if d.l.constants.Has(chain.SeparateUnbonding) {
		d.unbondApart(seat.Account, seat.Free)
	} else {
		d.unbond(seat.Account, seat.Free)
	}
}

// leaving reports whether a seat holds a bond neither by the terms of the open epoch, nor by those of the closed ones.
func (l *Ledger) leaving(s Seat) bool { return s.Leaving(l.constants) && s.Leaving(l.Played()) }

func checkStake(v view, t *terms, amount uint64) chain.Reason {
	switch _, seated := v.Seat(t.sender.Key); {
	case amount == 0:
		return chain.Malformed
	case !seated && amount < v.Constants().Bond:
		return chain.Unbonded
	case !seated && !v.seatFor(t.sender.Key):
		return chain.SeatsFull
	}
	t.amount, t.staked = amount, min(amount, v.Unbonding(t.sender.Index).Amount)
	return chain.OK
}

// checkUnstake lets the fee come out of the stake that leaves, so that a
// validator with an empty account can still leave. No fee can come out of a locked bond, so resigning with one has none.
func checkUnstake(v view, t *terms, amount uint64) chain.Reason {
	switch seat, seated := v.Seat(t.sender.Key); {
	case amount == 0:
		return chain.Malformed
	case !seated:
		return chain.Unbonded
	case amount == chain.WholeStake && v.Constants().MayResign() && !seat.Resigned:
		if amount = seat.Free; seat.Claims > 0 {
			t.fee = 0
		}
	case amount > seat.Free && seat.Claims > 0:
		return chain.Locked
	case amount > seat.Free:
		return chain.NoFunds
	}
	t.staked = amount
	return chain.OK
}

// disarms reports whether an unstake would leave a seat with the bond in force, and yet unable to claim in a pending game of older terms.
// Stored blocks may hold such an unstake, so only Estimate asks.
func (l *Ledger) disarms(owner chain.Key, amount uint64) bool {
	before, _ := l.Seat(owner)
	after := before
	after.Free -= amount
	return l.Game() != nil && !before.Leaving(l.Played()) && after.Leaving(l.Played()) && !after.Leaving(l.constants)
}

// checkRekey charges no fee for a seat's first in each period, so that an owner
// with an empty account can still shut out a thief.
func checkRekey(v view, t *terms, key chain.Key) chain.Reason {
	switch seat, seated := v.Seat(t.sender.Key); {
	case !seated:
		return chain.Unbonded
	case key.SmallOrder():
		return chain.UnsafeKey
	case seat.Rekeyed < v.Period():
		t.fee, t.free = 0, true
	}
	return chain.OK
}

func (d *Draft) stake(t terms) {
	owner := t.sender
	seat, seated := d.l.seats[owner.Index]
	if !seated {
		seat = Seat{Account: owner.Index, Key: owner.Key, Playing: owner.Key, Voter: d.l.newVoter(t.staked)}
	}
	seat.Free += t.amount
	seat.Resigned = seat.Resigned && d.l.leaving(seat)
	d.rebond(owner.Index, t.staked)
	d.putSeat(seat)
}

func (d *Draft) unstake(t terms, whole bool) {
	seat := d.l.seats[t.sender.Index]
	seat.Free -= t.staked
	d.unbond(seat.Account, t.staked-min(t.staked, t.fee))
	// What is left can back no claim. It goes now, since a quiet chain may not vacate the seat for a long time.
	if d.l.constants.Has(chain.RemainderUnbonds) && d.l.leaving(seat) {
		d.unbond(seat.Account, seat.Free)
		seat.Free = 0
	}
	seat.Resigned = d.l.constants.MayResign() && (whole || d.l.leaving(seat))
	d.putSeat(seat)
}

func (d *Draft) rekey(owner chain.Account, key chain.Key) {
	seat := d.l.seats[owner]
	if d.l.constants.Has(chain.KeyShares) && key != seat.Playing {
		seat.Inherited = seat.places(d.l.Played())
	}
	seat.Playing, seat.Rekeyed = key, d.l.period
	seat.setEnds("", d.l.OpenEpoch()-1) // A thief may have given those votes.
	d.putSeat(seat)
}
