package consensus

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
	seriesTicks = 6 * electionTicks
	// Each trial of a series is trialGrowth times as large as the last. The first is the smallest that has leastTrialBytes.
	trialGrowth, leastTrialBytes = 4, 4 << 10
	// The last trial is as large as the largest of so many entries at the end of the log.
	recentEntries = 4
	// mostRefutations bounds the wait before a trial may drop another record. It is then about as long as a record lasts.
	mostRefutations = 4
)

// trialAnswer answers the trial that was sent at Stamp, on its sender's clock.
type trialAnswer struct {
	Stamp   uint64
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

// newTrial makes an append without a term, which Raft never sends and is never shown.
func newTrial(stamp uint64, padding []byte) *pb.Message {
	return &pb.Message{Type: pb.MsgApp.Enum(), Index: new(stamp), Entries: []*pb.Entry{{Data: padding}}}
}

func isTrial(m *pb.Message) bool { return m.GetType() == pb.MsgApp && m.GetTerm() == 0 }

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

func (c *core) tickTrials() {
	t := &c.trials
	switch {
	case c.leads() || c.hang != nil:
		t.sizes = nil
	case len(t.sizes) > 0:
		c.judgeTrial()
	case c.mayRefute() && c.now >= t.nextSeries:
		last := c.log.last().Index
		t.sizes, t.nextSeries = trialSizes(c.log.between(max(last, recentEntries)-recentEntries, last)), c.now+seriesTicks
		// A peer that answers nothing may need all of a thin link to pass its gate.
		c.nextInSeries(slices.DeleteFunc(slices.Clone(c.peers), func(id ID) bool { return c.unreached()>>id&1 == 1 }))
	case (c.now+uint64(c.id))%electionTicks == 0: // Replicas that began together take turns.
		c.sendTrial(c.peers, nil)
	}
}

func (c *core) mayRefute() bool { return c.pace.record > 0 && c.now >= c.trials.trustedAt }

func (c *core) nextInSeries(peers []ID) {
	t := &c.trials
	t.sentAt, t.asked, t.quick = c.now, len(peers), nil
	c.sendTrial(peers, make([]byte, t.sizes[0]))
}

func (c *core) sendTrial(peers []ID, padding []byte) {
	for _, id := range peers {
		c.trials.silentSince[id] = cmp.Or(c.trials.silentSince[id], c.now)
		c.send(id, newTrial(c.now, padding))
	}
}

// trialLimit is how long the trial that is on its way may take. One that has a larger behind it gets half the leeway.
func (c *core) trialLimit() uint64 {
	leeway := uint64(cmp.Or(c.leeway, defaultLeeway))
	if len(c.trials.sizes) > 1 {
		return leeway / 2
	}
	return leeway
}

// judgeTrial goes on with the series, or ends it, once no more quick answers can come.
func (c *core) judgeTrial() {
	t := &c.trials
	switch {
	case len(t.quick) < t.asked && c.now <= t.sentAt+c.trialLimit():
	case !c.mayRefute() || len(t.quick)+1 < c.quorum():
		t.sizes = nil
	case len(t.sizes) > 1:
		t.sizes = t.sizes[1:]
		c.nextInSeries(t.quick)
	default:
		c.logger.Info("this replica would now lead more quickly than when it gave way")
		t.sizes, t.refutations, c.pace.record = nil, min(t.refutations+1, mostRefutations), 0
		t.trustedAt = c.now + seriesTicks<<(2*t.refutations)
	}
}

// answerTrial stays silent behind the gate, where a replica is of no use to any leader.
func (c *core) answerTrial(from ID, trial *pb.Message) {
	if c.raft != nil {
		c.send(from, trialAnswer{Stamp: trial.GetIndex(), Storing: uint32(c.pace.storing.value())})
	}
}

// takeTrialAnswer counts an answer as quick if an entry, with its storing and applying, would now take clearly less time than the record.
func (c *core) takeTrialAnswer(from ID, a trialAnswer) {
	t := &c.trials
	if a.Stamp > c.now {
		return // It answers an earlier boot.
	}
	delete(t.silentSince, from)
	t.took[from] = c.now - a.Stamp
	if len(t.sizes) == 0 || a.Stamp != t.sentAt || c.now > t.sentAt+c.trialLimit() {
		return
	}
	entry := int(c.now-t.sentAt) + max(int(a.Storing), c.pace.storing.value()) + c.pace.applying.value()
	if aboutAs(entry) < c.pace.record && !slices.Contains(t.quick, from) {
		t.quick = append(t.quick, from)
	}
}

// reach is how long it takes until enough peers for a majority have answered a trial.
func (c *core) reach() int {
	var times []int
	for _, id := range c.peers {
		waiting := c.now - cmp.Or(c.trials.silentSince[id], c.now)
		times = append(times, int(min(max(c.trials.took[id], waiting), mostLeeway)))
	}
	return nthGreatest(times, len(times)+2-c.quorum())
}

// unreached has a bit for each peer that has answered no trial for an election timeout.
func (c *core) unreached() (peers uint64) {
	for id, since := range c.trials.silentSince {
		if c.now > since+electionTicks {
			peers |= 1 << id
		}
	}
	return peers
}

// dropRecord is called when some leader is prompt. That ends every excuse, and any doubt about trials.
func (c *core) dropRecord() {
	c.pace.record, c.trials.refutations, c.trials.trustedAt = 0, 0, 0
}
