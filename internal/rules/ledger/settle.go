package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// An epoch may be settled once every elector has voted for one end. A prompt honest seat is an elector, since its bucket
// outlasts its budgets, and it signs only what it has executed. The leader waits for slow seats too; see awaited.go.
//
// A settlement confirms an end, and never a claim, because a false history can have the true end. It never
// overrules a claim either, and so burns no bond. Only pages and more settlements may follow it in its block,
// so it sees the seats, the keys and the claims of the block's end.

// Elector reports whether no epoch is settled without the seat's vote. That is so however new it is, and whether or not it is leaving.
func (s Seat) Elector(b chain.WaitBucket) bool { return b.Tokens(s.Spent) > 0 }

// Settlement returns the one that the rules would take next, if there is one.
func (l *Ledger) Settlement() (m chain.Settlement, due bool) {
	m.Epoch = l.ConfirmedEpoch() + 1
	if !l.Played().Voting() || m.Epoch == l.OpenEpoch() || l.wary > 0 {
		return m, false
	}
	bucket, electors, bonded := l.Played().WaitBucket(), 0, false
	for _, seat := range l.seats {
		if !seat.Elector(bucket) {
			continue
		}
		end, voted := seat.NextEnd()
		if !voted || electors > 0 && end != m.End {
			return m, false
		}
		m.End, electors, bonded = end, electors+1, bonded || !l.leaving(seat)
	}
	claims := l.oldestClaims()
	return m, bonded && (len(claims) == 0 || len(claims) == 1 && claims[0].end == m.End)
}

// oldestClaims are those on the oldest pending epoch. It has no game if the epoch before was confirmed in this block with a new claim, or none.
func (l *Ledger) oldestClaims() []claimed {
	if g := l.gameByID[l.rootID()]; g != nil {
		return g.claims
	}
	return nil
}

func checkSettlement(v view, m chain.Settlement) (effect, chain.Reason) {
	switch next, due := v.Settlement(); {
	case m.Epoch < next.Epoch:
		return nil, chain.Late
	case !due, m != next:
		return nil, chain.Early
	}
	return func(d *Draft) { d.settle(m) }, chain.OK
}

func (d *Draft) settle(m chain.Settlement) {
	l, e := d.l, d.remember(m.Epoch)
	d.passedOver = append(d.passedOver, l.passedOverBy(m)...)
	serial := e.serials // No claim has this one, so no game builds on it.
	if claims := l.oldestClaims(); len(claims) == 1 {
		e.Claims, serial = 1, uint64(claims[0].serial) // The games that build on that claim start from the true end, and go on.
		d.freeBond(claimAt{l.rootID(), 0})
	}
	d.used.settled, e.End = true, m.End
	if d.confirmEnd(e, serial); d.used.appendix { // The block has dealt with its records already.
		l.superseded = slices.DeleteFunc(slices.Clone(l.superseded), d.isAbandoned)
	}
}

// Settled reports whether votes confirmed the epoch. It then has no span and no claimant.
func (e Epoch) Settled() bool { return e.ConfirmedAt > 0 && e.Span == chain.Span{} }

// ConfirmedState is the end of the newest confirmed epoch.
func (l *Ledger) ConfirmedState() chain.StateRoot { return l.state }

// RoomInLane reports whether the block could take a game move, and still be a tick.
func (d *Draft) RoomInLane(m chain.Move) bool {
	return !d.l.constants.LaneFull(d.used.laneMoves+1, d.used.laneBytes+uint64(chain.Size(m)))
}
