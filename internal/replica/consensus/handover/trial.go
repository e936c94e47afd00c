package handover

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower's messages go only to its leader, so it cannot tell how it would fare as leader itself. A trial finds out.
// It is a message that travels as an entry would, from a follower to each peer, which answers and stores nothing.
// Trials settle three questions of yield.go, and so they too only choose when to hold an election.
//
// Which heir has good links? And could any heir use a replica that is silent to the leader? Each follower sends an empty
// trial once in an election timeout. It tells its leader how soon a majority answers, and who does not answer at all.
//
// Does a record still hold? A follower that has one sends a series of ever larger trials, up to the size of the recent
// entries. It stops at the first that a majority does not answer quickly, so it takes little from a link that is still thin.
// If the last is answered quickly too, it drops the record, and a slow leader has lost that excuse.

const (
	// A series of trials begins once in seriesTicks at most.
	seriesTicks = 6 * ElectionTicks
	// Each trial of a series is trialGrowth times as large as the last. The first is the smallest that has leastTrialBytes.
	trialGrowth, leastTrialBytes = 4, 4 << 10
	// The last trial is as large as the largest of so many entries at the end of the log.
	recentEntries = 4
	// mostRefutations bounds the wait before a trial may drop another record. It is then about as long as a record lasts.
	mostRefutations = 4
)

// TrialAnswer answers the trial that was sent at SentAt, on its sender's clock.
type TrialAnswer struct {
	SentAt  uint64
	Storing uint32 // This is as in [fitness].
}

// trials is what a follower knows of its own links. Times are in ticks.
type trials struct {
	nextSeries uint64
	// sizes is what is left of the series, starting with the trial that is on its way. It is empty between series.
	sizes  []int
	sentAt uint64
	// That trial went to so many peers, and those in quick have answered it quickly.
	asked int
	quick []ID
	// silentSince has the time of the first trial that each peer has left unanswered, unless it has answered one since.
	silentSince map[ID]uint64
	took        map[ID]uint64 // This is how long each peer's last answer took.
	// Trials may be quick where entries are not. So each record that they refute, with no
	// prompt leader since, puts off trustedAt further. Until then they refute no other.
	refutations int
	trustedAt   uint64
}

// NewTrial makes an append without a term, which Raft never sends and is never shown.
func NewTrial(sentAt uint64, padding []byte) *pb.Message {
	return &pb.Message{Type: pb.MsgApp.Enum(), Index: new(sentAt), Entries: []*pb.Entry{{Data: padding}}}
}

// IsTrial tells a trial from the messages of Raft.
func IsTrial(message *pb.Message) bool {
	return message.GetType() == pb.MsgApp && message.GetTerm() == 0
}

// trialSizes lists the sizes of a series, given the entries at the end of the log.
func trialSizes(recent []*pb.Entry) []int {
	sizes := []int{0}
	for _, e := range recent {
		sizes[0] = max(sizes[0], len(e.Data))
	}
	for sizes[0]/trialGrowth >= leastTrialBytes {
		sizes = append([]int{sizes[0] / trialGrowth}, sizes...)
	}
	return sizes
}

func (m *Monitor) tickTrials() {
	t := &m.trials
	switch {
	case m.leads() || m.replica.Hangs():
		t.sizes = nil
	case len(t.sizes) > 0:
		m.judgeTrial()
	case m.mayRefute() && m.now() >= t.nextSeries:
		last := m.replica.Last().Index
		t.sizes, t.nextSeries = trialSizes(m.replica.Entries(max(last, recentEntries)-recentEntries, last)), m.now()+seriesTicks
		// A peer that answers nothing may need all of a thin link to pass its gate.
		m.nextInSeries(slices.DeleteFunc(slices.Clone(m.peers), func(id ID) bool { return m.unreached()>>id&1 == 1 }))
	case (m.now()+uint64(m.id))%ElectionTicks == 0: // Replicas that began together take turns.
		m.sendTrial(m.peers, nil)
	}
}

func (m *Monitor) mayRefute() bool { return m.pace.record > 0 && m.now() >= m.trials.trustedAt }

func (m *Monitor) nextInSeries(peers []ID) {
	t := &m.trials
	t.sentAt, t.asked, t.quick = m.now(), len(peers), nil
	m.sendTrial(peers, make([]byte, t.sizes[0]))
}

func (m *Monitor) sendTrial(peers []ID, padding []byte) {
	for _, id := range peers {
		m.trials.silentSince[id] = cmp.Or(m.trials.silentSince[id], m.now())
		m.replica.Send(id, NewTrial(m.now(), padding))
	}
}

// trialLimit is how long the trial that is on its way may take. One that has a larger behind it gets half the leeway.
func (m *Monitor) trialLimit() uint64 {
	leeway := uint64(m.leeway)
	if len(m.trials.sizes) > 1 {
		return leeway / 2
	}
	return leeway
}

// judgeTrial goes on with the series, or ends it, once no more quick answers can come.
func (m *Monitor) judgeTrial() {
	t := &m.trials
	switch {
	case len(t.quick) < t.asked && m.now() <= t.sentAt+m.trialLimit():
	case !m.mayRefute() || len(t.quick)+1 < m.quorum():
		t.sizes = nil
	case len(t.sizes) > 1:
		t.sizes = t.sizes[1:]
		m.nextInSeries(t.quick)
	default:
		m.logger.Info("this replica would now lead more quickly than when it gave way")
		t.sizes, t.refutations, m.pace.record = nil, min(t.refutations+1, mostRefutations), 0
		t.trustedAt = m.now() + seriesTicks<<(2*t.refutations)
	}
}

// AnswerTrial stays silent behind the gate, where a replica is of no use to any leader.
func (m *Monitor) AnswerTrial(from ID, trial *pb.Message) {
	if m.raft() != nil {
		m.replica.Send(from, TrialAnswer{SentAt: trial.GetIndex(), Storing: uint32(m.pace.storing.value())})
	}
}

// TakeTrialAnswer counts an answer as quick if an entry, with its storing and applying, would now take clearly less time than the record.
func (m *Monitor) TakeTrialAnswer(from ID, a TrialAnswer) {
	t := &m.trials
	if a.SentAt > m.now() {
		return // It answers an earlier boot.
	}
	delete(t.silentSince, from)
	t.took[from] = m.now() - a.SentAt
	if len(t.sizes) == 0 || a.SentAt != t.sentAt || m.now() > t.sentAt+m.trialLimit() {
		return
	}
	entry := int(m.now()-t.sentAt) + max(int(a.Storing), m.pace.storing.value()) + m.pace.applying.value()
	if aboutAs(entry) < m.pace.record && !slices.Contains(t.quick, from) {
		t.quick = append(t.quick, from)
	}
}

// reach is how long it takes until enough peers for a majority have answered a trial.
func (m *Monitor) reach() int {
	times := make([]int, 0, len(m.peers))
	for _, id := range m.peers {
		waiting := m.now() - cmp.Or(m.trials.silentSince[id], m.now())
		times = append(times, int(min(max(m.trials.took[id], waiting), mostLeeway)))
	}
	return nthGreatest(times, len(times)+2-m.quorum())
}

// unreached has a bit for each peer that has answered no trial for an election timeout.
func (m *Monitor) unreached() (peers uint64) {
	for id, since := range m.trials.silentSince {
		if m.now() > since+ElectionTicks {
			peers |= 1 << id
		}
	}
	return peers
}

// dropRecord is called when some leader is prompt. That ends every excuse, and any doubt about trials.
func (m *Monitor) dropRecord() {
	m.pace.record, m.trials.refutations, m.trials.trustedAt = 0, 0, 0
}
