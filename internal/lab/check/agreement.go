package check

import (
	"encoding/binary"
	"slices"

	"github.com/hdevalence/ed25519consensus"

	"github.com/kestrel-bridge/kestrel/chain"
)

// This file has rules 1 to 8 of "Continuous settlement": rolls, silence, agreements and leaving.

// lead applies an entry that only the leader makes.
func (m *model) lead(e chain.Entry) *breach {
	hold, holds := e.Move.(chain.Hold)
	switch {
	case m.CloseBlocks == 0 && !holds, m.played().CloseBlocks == 0 && e.Move.Kind() == chain.KindAgreement:
		return broke(IllegalMove, "the chain is hourly")
	case e.Sender != chain.Key{} || e.Expiry|e.Salt|e.Tip != 0:
		return broke(IllegalMove, "it has a sender, an expiry, a salt or a tip")
	case holds:
		return m.hold(hold)
	case e.Move.Kind().Witnessing():
		return m.witness(e.Move)
	case m.votes():
		return m.leadVoting(e.Move)
	case e.Move.Kind() == chain.KindTally, e.Move.Kind() == chain.KindSettlement, e.Move.Kind() == chain.KindAppendix:
		return broke(IllegalMove, "the chain has no votes")
	}
	if roll, ok := e.Move.(chain.Roll); ok {
		return m.roll(roll)
	}
	return m.agree(e.Move.(chain.Agreement))
}

func (m *model) seatsByAccount() map[chain.Account]*seat {
	seats := map[chain.Account]*seat{}
	for key, s := range m.seats {
		seats[m.accounts[key]] = s
	}
	return seats
}

func (m *model) roll(move chain.Roll) *breach {
	switch {
	case m.taken > 0:
		return broke(WrongRoll, "it is not the block's first entry")
	case move.Height != m.height:
		return broke(WrongRoll, "it is for block %d", move.Height)
	case move.Restored == (len(move.Absent) > 0):
		return broke(WrongRoll, "it must either list seats or say restored")
	}
	seats := m.seatsByAccount()
	for i, account := range move.Absent {
		if seats[account] == nil || i > 0 && account <= move.Absent[i-1] {
			return broke(WrongRoll, "account %d has no seat, or is out of order", account)
		}
	}
	for _, account := range move.Absent {
		seats[account].listed = true
	}
	if m.rolledAt = m.height; move.Restored && m.hasWitnesses() {
		m.restoredAt = m.height
		m.beginWait()
	} else if move.Restored {
		m.wary = max(m.Window, m.played().Window) + 1
	}
	return nil
}

func (m *model) agree(move chain.Agreement) *breach {
	g := m.oldest()
	if g == nil || g.epoch != move.Epoch {
		return broke(WrongAgreement, "epoch %d is not the oldest that is pending", move.Epoch)
	}
	index := slices.IndexFunc(g.claims, func(c *claim) bool { return c.Span == move.Span })
	switch {
	case index < 0:
		return broke(WrongAgreement, "nobody has claimed span %s", move.Span)
	case len(move.Signers) == 0:
		return broke(WrongAgreement, "nobody has signed it")
	case m.wary > 0:
		return broke(WrongAgreement, "the ledger was restored, and %d counted ticks are still to pass", m.wary)
	}

	statement := binary.LittleEndian.AppendUint64(slices.Concat([]byte("kestrel endorsement\x00"), m.id[:]), g.epoch)
	name := m.termsName(g.epoch)
	statement = slices.Concat(statement, name[:], g.inputs.Start[:], g.inputs.Inbox[:], move.Span[:])
	missing := m.seatsByAccount()
	for i, signer := range move.Signers {
		switch s := missing[signer.Seat]; {
		case s == nil || i > 0 && signer.Seat <= move.Signers[i-1].Seat:
			return broke(WrongAgreement, "account %d has no seat, or is out of order", signer.Seat)
		case !ed25519consensus.Verify(s.playing[:], statement, signer.Signature[:]):
			return broke(WrongAgreement, "the playing key of account %d did not sign that", signer.Seat)
		}
		delete(missing, signer.Seat)
	}
	for account, s := range missing {
		if !s.listed || s.silence <= m.played().DormantTicks {
			return broke(WrongAgreement, "the seat of account %d is awake, with a silence of %d, and has not signed", account, s.silence)
		}
	}
	g.agreed = g.claims[index]
	if g.epoch > m.closedAtRecord {
		m.signedSinceAt = m.height
	}
	return nil
}

// endSeats runs the seats' counters, and vacates those that have left.
func (m *model) endSeats(counted bool) {
	var step uint64
	if counted {
		step = 1
	}
	count := func(counter *uint64, runs bool) {
		if *counter += step; !runs {
			*counter = 0
		}
	}
	m.endWait(step)
	for key, s := range m.seats {
		if !m.votes() {
			if s.listed || counted && s.silence == 0 {
				count(&s.absence, s.listed)
			}
			count(&s.silence, s.listed)
		}
		count(&s.leavingFor, m.short(s))
		s.listed, s.resigned = false, s.resigned && (s.claims > 0 || m.short(s))
		if m.Rules >= fourthEdition && m.played().Rules < fourthEdition {
			s.inherited = s.claims + m.lostPlaces(s)
		}
		s.movedInto = slices.DeleteFunc(s.movedInto, func(epoch uint64) bool { return epoch <= m.confirmed })
		waited := m.CloseBlocks == 0 || s.leavingFor > max(m.Window, m.played().Window) && m.lostPlaces(s) == 0
		if m.short(s) && waited || m.lapsed(s) {
			m.vacate(key)
		}
	}
	m.endResigned()
}

// endResigned vacates the resigned seats that have nothing locked, and nothing unbonding after this block.
func (m *model) endResigned() {
	for key, s := range m.seats {
		waits := !s.resigned || s.claims > 0
		for began, sum := range m.leaving[m.accounts[key]].since {
			waits = waits || sum > 0 && began+m.UnbondBlocks > m.height
		}
		if waits {
			continue
		}
		quiet := !m.unpaidAtStart && len(m.open.chunks) == 0
		if !quiet && m.lostPlaces(s) > 0 {
			continue
		}
		m.vacate(key)
		for _, other := range m.seats {
			if !m.votes() {
				other.silence = 0
			}
			if quiet {
				other.burntIn, other.repeatedIn = nil, nil
			}
		}
	}
}
