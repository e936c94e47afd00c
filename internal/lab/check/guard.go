package check

import (
	mathbits "math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file is docs/guard.md: what edition 5 admits, and when it records. Weights are in bits.

const (
	bitsInMiB    = 8 << 20
	wholeGuard   = 96 * bitsInMiB
	commonGuard  = 88 * bitsInMiB
	fullBucket   = 12 * bitsInMiB
	targetWeight = 4 * bitsInMiB
	mostKept     = 12
)

type rolling struct {
	kept         []keptState
	targetedAt   uint64
	firstSettled uint64 // the first epoch that the last block with a settlement confirmed

	lacking uint64 // The guard's bucket lacked so much when the block began,
	begun   uint64 // and the open epoch then had this weight.

	heldInDrain uint64 // The block may not take so many places.

	// These are as the move that is being applied found them.
	found         burden
	foundTokens   uint64
	foundMessages int
}

type keptState struct{ epoch, supersededAt, untilTick uint64 }

func (m *model) rolls() bool { return m.Rules >= 5 && m.CloseBlocks > 0 }

func weightOf(message chain.Message) uint64 {
	number := func(n uint64) uint64 { return 6 + uint64(max(mathbits.Len64(n), 2)) - 1 }
	var length uint64
	switch kind := message.Kind; {
	case kind != abi.Deposit && kind != abi.Transfer && kind != abi.Withdraw:
		length = 2
		for _, field := range []uint64{uint64(kind), uint64(message.Allowance), uint64(message.From), uint64(message.To), message.Amount, message.Seed} {
			length += number(field)
		}
	case message.From == message.To:
		length = 26 + number(message.Amount)
	default:
		length = 49 + number(message.Amount)
	}
	if message.Type() == abi.Transfer {
		return max(80, length+4)
	}
	return max(48, length+4, roundUp(uint64(message.Allowance), 8))
}

func isFuelled(message chain.Message) bool {
	return message.Type() >= abi.Call && message.Type() <= abi.Room
}

func less(all, taken uint64) uint64 { return all - min(all, taken) }

func (m *model) guardTokens() uint64 { return less(fullBucket, m.lacking+m.open.weight-m.begun) }

func (m *model) beginMove() {
	if m.rolls() {
		m.found, m.foundTokens, m.foundMessages = m.load(), m.guardTokens(), len(m.open.chunks)
	}
}

// guardByWeight judges one message of a move, after that move's earlier ones have been appended.
func (m *model) guardByWeight(message chain.Message) *breach {
	nth := uint64(len(m.open.chunks)-m.foundMessages) + 1
	steps := m.load().steps + uint64(message.Allowance)
	earlier := uint64(m.open.withdrawals - m.outcome.FirstWithdrawal)
	switch {
	case message.Type() == abi.Withdraw && earlier+nth <= m.BlockReserve()/abi.BasicAllowance &&
		m.found.weight+128*nth <= wholeGuard && steps <= m.EpochSteps():
		return nil
	case m.foundTokens <= 128*(nth-1):
		return broke(Overfull, "the guard's bucket held %d bits, which is too few for a move of %d messages", m.foundTokens, nth)
	case steps > m.EpochSteps()/4*3:
		return broke(Overfull, "it brings the unrecorded steps to %d", steps)
	case isFuelled(message) && steps-m.found.steps > 8*less(commonGuard, m.found.weight):
		return broke(Overfull, "its steps weigh more than the guard has left")
	case message.Type() == abi.Deposit && len(m.open.deposits) >= 1<<19:
		return broke(Overfull, "the epoch has all the deposits that it may")
	}
	return nil
}

// refillGuard is the last thing that a block does.
func (m *model) refillGuard() {
	if !m.rolls() {
		return
	}
	weight := m.open.weight
	if m.outcome.Closed != nil {
		weight = m.outboxes[m.open.epoch-2].weight
	}
	load := m.load().weight
	room := less(commonGuard, load)
	tokens := less(fullBucket, m.lacking+weight-m.begun) + min(64*bitsInMiB/m.Window, roundUp(room, 64))
	m.lacking, m.begun = fullBucket-min(max(tokens, less(fullBucket, load)), fullBucket, room), m.open.weight
	m.heldInDrain = m.placesToHold()
	m.beginMove() // A notice asks whether the next block has room for a withdrawal.
}

// placesToHold is "Places in a drain".
func (m *model) placesToHold() uint64 {
	closed := m.open.epoch - 1
	if !m.terms.drained(m.open.epoch) || m.recorded == closed {
		return 0
	}
	v := m.played().Window
	u := roundUp(v, 3)
	h := u
	if m.confirmed < closed && m.height-m.outboxes[m.confirmed].closed >= v/30 {
		h += less(v, m.ticks-m.ticksAtClose)
	}
	c := m.EpochMessages() - m.EpochBlocks*m.PlacesReserve()
	p := less(m.EpochMessages(), uint64(len(m.open.chunks))+max(less(m.scheduledClose(), m.height), 1)*m.PlacesReserve())
	return min(c*h/(v+u), p*(h-1)/h)
}

func (m *model) letGo() {
	m.kept = slices.DeleteFunc(m.kept, func(s keptState) bool {
		votedSince := m.settledAt == m.height && m.outboxes[m.firstSettled-1].closed > s.supersededAt
		return m.ticks >= s.untilTick || votedSince && m.height >= s.supersededAt+max(m.Window, m.played().Window)
	})
}

func (m *model) noteOldestKept() {
	if m.keptRecord = m.recorded; len(m.kept) > 0 {
		m.keptRecord = m.kept[0].epoch
	}
}

// rollRecords lets go of old states, makes the header's record, and picks the next target.
func (m *model) rollRecords() {
	window := max(m.Window, m.played().Window)
	if m.keptUntil > 0 && m.keptRecord != m.recorded { // An earlier edition kept it.
		m.kept = append(m.kept, keptState{m.keptRecord, m.recordedAt, m.keptUntil})
	}
	m.keptUntil = 0
	m.letGo()
	if m.recording != m.recorded {
		m.kept = append(m.kept, keptState{m.recorded, m.height, m.ticks + window})
		m.recorded, m.recordedAt = m.recording, m.height
	}
	if len(m.kept) > mostKept {
		m.kept = m.kept[1:]
	}
	m.noteOldestKept()
	if m.target != m.recorded || m.paid() == m.recorded {
		return
	}
	sum := m.unrecorded(m.paid())
	due := sum.weight >= targetWeight || sum.steps >= m.EpochSteps()/16 || m.paid()-m.recorded >= m.RecordEpochs
	spaced := m.targetedAt == 0 || m.height-m.targetedAt >= roundUp(m.Window, 10)
	if m.oldTermsPaid() || due && spaced && len(m.kept) < mostKept {
		m.target, m.targetedAt = m.paid(), m.height
	}
}
