package check

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// This file says when epochs close and are recorded: rules 9 and 13 to 20 of "Continuous settlement".

const (
	mostUnpaid   = 32
	targetBytes  = 16 << 20
	guardBytes   = 48 << 20
	reserveBytes = 64 << 20
)

// burden is the load of some messages: what a wiped validator must fetch and execute.
type burden struct{ bytes, weight, steps uint64 }

func (b burden) plus(more burden) burden {
	return burden{b.bytes + more.bytes, b.weight + more.weight, b.steps + more.steps}
}

func (m *model) burdenOf(message chain.Message) burden {
	switch steps := uint64(message.Allowance); {
	case m.rolls():
		return burden{weight: weightOf(message), steps: steps}
	case message.Type() == abi.Withdraw:
		return burden{bytes: 16, steps: steps}
	default:
		return burden{bytes: 32, steps: steps}
	}
}

// unrecorded is the load of the unrecorded epochs, up to one that has closed.
func (m *model) unrecorded(through uint64) (sum burden) {
	for _, out := range m.outboxes[m.recorded:through] {
		sum = sum.plus(out.burden)
	}
	return sum
}

// load is what the guard counts: the open epoch, and the unrecorded ones before it. In a drain only edition 5 counts those, and not their steps.
func (m *model) load() burden {
	if m.rolls() && m.terms.drained(m.open.epoch) {
		old := m.unrecorded(m.open.epoch - 1) // Each epoch has either a weight or bytes.
		return m.open.plus(burden{weight: old.weight + 8*old.bytes})
	}
	if m.RecordEpochs == 0 || m.terms.drained(m.open.epoch) {
		return m.open.burden
	}
	return m.open.plus(m.unrecorded(m.open.epoch - 1))
}

// guard refuses a message that would leave too much unrecorded.
func (m *model) guard(message chain.Message) *breach {
	if m.RecordEpochs == 0 {
		return nil
	}
	if m.rolls() {
		return m.guardByWeight(message)
	}
	limit := burden{bytes: guardBytes, steps: m.EpochSteps() / 4 * 3}
	if earlier := uint64(m.open.withdrawals - m.outcome.FirstWithdrawal); message.Type() == abi.Withdraw && earlier < m.BlockReserve()/abi.BasicAllowance {
		limit = burden{bytes: reserveBytes, steps: m.EpochSteps()}
	}
	sum := m.load().plus(m.burdenOf(message))
	if sum.bytes > limit.bytes || sum.steps > limit.steps {
		return broke(Overfull, "it brings the unrecorded load to %+v, past the guard's %+v", sum, limit)
	}
	return nil
}

// paid is the newest epoch that is paid.
func (m *model) paid() uint64 {
	for m.knownPaid < m.confirmed && m.outboxes[m.knownPaid].settled() {
		m.knownPaid++
	}
	return m.knownPaid
}

// record takes the next header's word on which state the replicas hold, and
// reports false if no leader could have said that.
func (m *model) record(epoch uint64) bool {
	allowed := epoch == m.target && (m.rolls() || m.ticks >= m.keptUntil || m.oldTermsPaid())
	if m.RecordEpochs == 0 {
		allowed = epoch == m.paid()
	}
	if epoch != m.recorded && !allowed {
		return false
	}
	m.recording = epoch
	return true
}

func (m *model) oldTermsPaid() bool {
	return m.terms.drained(m.open.epoch) && m.paid() == m.open.epoch-1
}

// endRecords makes the header's record, and then picks the next target.
func (m *model) endRecords() {
	if m.rolls() {
		m.rollRecords()
		return
	}
	if m.Rules >= fourthEdition && m.signedSinceAt == m.height && m.target != m.recorded && m.height-m.recordedAt >= max(m.Window, m.played().Window) {
		m.keptUntil = 0
	}
	if m.recording != m.recorded && m.RecordEpochs > 0 {
		m.recordedAt = m.height
		m.keptUntil = m.ticks + max(m.Window, m.played().Window)
		if m.Rules >= thirdEdition && m.recording == m.open.epoch-1 {
			m.keptUntil = m.ticks + m.Window
		}
	}
	if m.recording != m.recorded {
		m.keptRecord = m.recorded
	}
	m.recorded = m.recording
	if m.ticks >= m.keptUntil {
		m.keptRecord = m.recorded
	}
	if m.RecordEpochs == 0 || m.target != m.recorded {
		return
	}
	if sum := m.unrecorded(m.paid()); m.oldTermsPaid() || sum.bytes >= targetBytes || sum.steps >= m.EpochSteps()/4 || m.paid()-m.recorded >= m.RecordEpochs {
		m.target = m.paid()
	}
}

func (m *model) closes() bool {
	blocks, messages, closed := m.EpochBlocks, uint64(len(m.open.chunks)), m.open.epoch-1
	if m.CloseBlocks > 0 {
		blocks = m.CloseBlocks
	}
	due := m.height+1 >= m.open.opened+blocks || messages+m.BlockMoves > largestInbox
	switch unrecorded := closed - m.recorded; {
	case !due || messages == 0:
		return false
	case m.RecordEpochs == 0 || m.terms.drained(m.open.epoch):
		return unrecorded == 0
	case m.Rules >= fourthEdition && m.escrowIsShort() && m.announced != nil && m.notice == 0 && len(m.announced.Image) > 0:
		return closed == m.confirmed || m.PipelineTicks > 0 && m.ticks >= m.ticksAtClose+m.PipelineTicks
	case closed-m.paid() >= mostUnpaid || unrecorded >= m.mostUnrecorded():
		return false
	case closed-m.paid() == mostUnpaid-1 && m.Rules >= thirdEdition && m.escrowIsShort() && (m.announced == nil || m.notice > 0):
		return false
	case m.PipelineTicks == 0:
		return closed == m.confirmed
	default:
		amongLast := m.mostUnrecorded()-unrecorded <= 2*(roundUp(m.Window, m.PipelineTicks)+1)
		return closed == m.confirmed && !amongLast || m.ticks >= m.ticksAtClose+m.PipelineTicks
	}
}

func (m *model) mostUnrecorded() uint64 {
	if m.rolls() {
		return m.RecordEpochs + min(m.RecordEpochs, 128)
	}
	if m.Rules >= fourthEdition && m.PipelineTicks == 0 {
		return 2 * max(m.RecordEpochs, roundUp(m.Window, m.CloseBlocks)+mostUnpaid)
	}
	return 2 * m.RecordEpochs
}

func (m *model) escrowIsShort() bool {
	oldest := m.paid() + 1
	return !m.keepsDebts() && oldest <= m.confirmed && m.uncovered(oldest) > m.outcome.Escrow-m.depositedAfter(oldest, 0)
}

// uncovered sums up the pages of a confirmed epoch that wait for the escrow.
func (m *model) uncovered(epoch uint64) (owed uint64) {
	for _, amount := range m.outboxes[epoch-1].uncovered {
		owed = saturatingSum(owed, amount)
	}
	return owed
}

// standing is what a node needs to catch up after this block.
func (m *model) standing() chain.Standing {
	for _, chunk := range m.open.chunks[m.open.tree.Len:] {
		m.open.tree.Append(chunk)
	}
	s := chain.Standing{State: m.first, Open: chain.Inbox{Epoch: m.open.epoch, Messages: uint32(len(m.open.chunks)), Root: m.open.tree.Root(trace.InboxHeight)}}
	if m.recorded > 0 {
		s.State = m.outboxes[m.recorded-1].end
	}
	if m.recorded == m.open.epoch-1 {
		return s
	}
	next := m.outboxes[m.recorded]
	s.Closed, s.Withdrawals, s.End = next.inbox, next.withdrawals, next.end
	switch m.recorded {
	case m.confirmed:
		s.Stage = chain.Disputing
	case m.paid():
		s.Stage = chain.Paying
	default:
		s.Stage = chain.Recording
	}
	return s
}

func (m *model) progress() chain.Progress {
	if m.RecordEpochs == 0 {
		return chain.Progress{}
	}
	var inboxes []chain.Inbox
	for _, out := range m.outboxes[m.recorded:] {
		inboxes = append(inboxes, out.inbox)
	}
	return chain.Progress{Confirmed: m.confirmed, Paid: m.paid(), Target: m.target, Inboxes: chain.InboxesDigest(inboxes)}
}
