package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// On a continuous chain a claim is confirmed at once if every seat that is awake has signed it. The
// honest seat is among those: a seat is dormant only after more ticks of silence than the budgets
// allow, and any block that does not list it as absent wakes it.
//
// The leader adds two entries for this, which take no slot. The roll is its word, as a tick is.
// The agreement is not, since the rules check its signatures.

// Lead adds one of the leader's own entries to the block, or says why not. Try takes none of them, so nobody can send one.
func (d *Draft) Lead(m chain.Move) chain.Reason {
	apply, reason := checkLeaders(d.l, d.used, m)
	if reason != chain.OK {
		return reason
	}
	e := chain.Entry{Move: m}
	if !d.payBytes(&e) {
		return chain.Busy
	}
	apply(d)
	d.entries = append(d.entries, e)
	return chain.OK
}

func checkLeaders(v view, used usage, move chain.Move) (effect, chain.Reason) {
	if used.appendix {
		if reason := checkAppended(v, used, move); reason != chain.OK {
			return nil, reason
		}
	}
	if v.Played().Voting() {
		switch m := move.(type) {
		case chain.Appendix:
			return checkAppendix(v, m)
		case chain.Tally:
			return checkTally(v, used, m)
		case chain.Settlement:
			return checkSettlement(v, m)
		}
	}
	if used.agreed != nil || used.settled {
		return nil, chain.Malformed
	}
	if move.Kind().Witnessing() {
		return checkWitnessing(v, used, move)
	}
	if m, ok := move.(chain.Hold); ok {
		return checkHold(v, used, m)
	}
	if v.Constants().Continuous() {
		switch m := move.(type) {
		case chain.Roll:
			return checkRoll(v, used, m)
		case chain.Agreement:
			return checkAgreement(v, used, m)
		}
	}
	return nil, chain.Malformed
}

// checkRoll takes only seats that the last block left, so one that is taken in this block is awake.
func checkRoll(v view, used usage, m chain.Roll) (effect, chain.Reason) {
	if used.pastRoll() || used.roll.Height > 0 || m.Height != v.Height()+1 {
		return nil, chain.Malformed
	}
	if m.Restored == (len(m.Absent) > 0) || !m.Restored && v.Played().Voting() {
		return nil, chain.Malformed
	}
	for i, a := range m.Absent {
		if _, seated := v.seatAt(a); !seated || i > 0 && a <= m.Absent[i-1] {
			return nil, chain.Malformed
		}
	}
	return func(d *Draft) {
		d.used.roll = m
		if m.Restored && d.l.constants.Witnessed() {
			d.beginWait()
		} else if m.Restored {
			d.l.wary = d.l.longerWindow() + 1 // This block's own tick is no part of the window.
			d.fillBuckets()
		}
	}, chain.OK
}

// WaryTicks is for how many more ticks no agreement is taken, because the ledger may have been restored.
// No seat can end that wait sooner (journal/bugs/bug-2420-a-thief-vouched.md). From edition 5 on, witnesses can.
func (l *Ledger) WaryTicks() uint64 { return l.wary }

// pastRoll reports whether the block has any entry but a roll.
func (u usage) pastRoll() bool {
	return u.moves > 0 || u.amended || u.held || len(u.voters) > 0 || u.witnessing != nil
}

func (u usage) absent(a chain.Account) bool {
	_, listed := slices.BinarySearch(u.roll.Absent, a)
	return listed
}

// Dormant reports whether the seat has been silent for so long that no agreement waits for it, unless the next block wakes it.
func (s Seat) Dormant(c chain.Constants) bool { return s.Silent > c.DormantTicks }

// Awake lists the seats whose signatures an agreement needs, if it is the draft's next entry.
func (d *Draft) Awake() []Seat { return awake(d.l, d.used) }

func awake(v view, used usage) []Seat {
	return slices.DeleteFunc(v.Seats(), func(s Seat) bool { return s.Dormant(v.Played()) && used.absent(s.Account) })
}

// Endorsement is what the seats must sign to confirm a claim of the oldest pending epoch. There must be one.
//
// Its inputs are the ledger's own, and its start is confirmed. So a signature can confirm nothing
// but what its signer executed, whoever replays it, and whatever its signer took to be confirmed.
func (l *Ledger) Endorsement(span chain.Span) chain.Endorsement {
	e := l.epoch(l.ConfirmedEpoch() + 1)
	terms := l.EnactmentOf(e.Number).Name(l.id)
	return chain.Endorsement{Chain: l.id, Epoch: e.Number, Terms: terms, Start: e.Start, Inbox: e.Inbox, Span: span}
}

// checkAgreement sees the seats and the keys of the block's end, since no entry may follow it.
func checkAgreement(v view, used usage, m chain.Agreement) (effect, chain.Reason) {
	switch oldest := v.ConfirmedEpoch() + 1; {
	case len(m.Signers) == 0, !v.Played().Continuous(), v.Played().Voting():
		return nil, chain.Malformed
	case m.Epoch < oldest:
		return nil, chain.Late
	case m.Epoch > oldest, oldest == v.OpenEpoch(), v.WaryTicks() > 0:
		return nil, chain.Early
	}
	claim, claimed := v.oldestClaim(m.Span)
	if !claimed {
		return nil, chain.UnknownNode
	}
	signed := map[chain.Account]bool{}
	for i, s := range m.Signers {
		if i > 0 && s.Seat <= m.Signers[i-1].Seat {
			return nil, chain.Malformed
		}
		signed[s.Seat] = true
	}
	if slices.ContainsFunc(awake(v, used), func(s Seat) bool { return !signed[s.Account] }) {
		return nil, chain.Early
	}
	statement := v.Endorsement(m.Span)
	for _, s := range m.Signers {
		if seat, seated := v.seatAt(s.Seat); !seated || !statement.Verify(seat.Playing, s.Signature) {
			return nil, chain.BadSignature
		}
	}
	return func(d *Draft) { d.used.agreed = &claim }, chain.OK
}

// ageSeats ends a block for the seats. heard is 1 if the block is a tick that the budgets cover, and else 0.
//
// A seat that is left without a bond stays for a window, and an agreement waits for it as for any other.
// If it went at once, the last honest seat that is awake could leave just before a dormant one came back.
// It also stays while it has lost places, which a newcomer to its seat would otherwise get afresh.
func (d *Draft) ageSeats(heard uint64) {
	l := d.l
	d.countWait(heard)
	for _, was := range l.seats {
		seat := was
		seat.Unbonded = 0
		if !l.Played().Voting() { // Otherwise chargeSeats has counted these.
			seat.Silent, seat.Absent = 0, was.absence(d.used.absent(seat.Account), heard)
		}
		if d.used.absent(seat.Account) {
			seat.Silent = was.Silent + heard
		}
		if l.leaving(seat) {
			seat.Unbonded = was.Unbonded + heard
		} else if seat.Claims == 0 {
			seat.Resigned = false // An amendment has made a bond of what it holds.
		}
		if l.sharesBegin() {
			seat.Inherited = seat.places(l.Played())
		}
		if (seat.Unbonded > l.longerWindow() || l.lapsed(seat)) && !seat.hasLostPlaces() {
			d.vacate(seat)
		} else if seat != was {
			d.putSeat(seat)
		}
	}
	d.vacateResigned()
}

// vacateResigned ends each seat whose owner has all its stake back by this block's end, however few ticks have passed.
// All silence is then forgotten, so any other honest seat has as long to come back as if this one had stayed.
func (d *Draft) vacateResigned() {
	l := d.l
	for a, seat := range l.seats {
		if !seat.Resigned || seat.Claims > 0 || l.Unbonding(a).Due > d.height {
			continue
		}
		if !d.unpaid && l.open().Messages == 0 {
			d.returnPlaces(l.open()) // No request is waiting, and so no epoch will be paid.
		}
		if l.seats[a].hasLostPlaces() {
			continue
		}
		if d.vacate(seat); l.Played().Voting() {
			continue // A seat's bucket decides whether it is waited for.
		}
		for _, other := range l.seats {
			other.Silent = 0
			d.putSeat(other)
		}
	}
}

// wakeSeats forgets silence as the games begin to go by another DormantTicks. Silence that the old terms allowed must not make a seat dormant.
func (d *Draft) wakeSeats() {
	for _, seat := range d.l.seats {
		rememberEntry(d, d.l.seats, seat.Account)
		seat.Silent, seat.Absent = 0, min(seat.Absent, 1)
		d.l.seats[seat.Account] = seat
	}
}
