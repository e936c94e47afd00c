package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft answers a failed election with another random timeout, and two of those leave too long a gap between blocks.
// So a replica stands again at once in the two cases in which healthy replicas fail:
//
//   - It asked for pre-votes a moment before the others gave up on the old leader, so they ignored it.
//   - The vote is split. Each candidate hears its rivals' requests, and only the best of them stands again.
//
// Raft allows a replica to stand at any time, and the pre-vote keeps it from disturbing a rival that has won after all.

// retryTicks is how long a replica first waits for the answers that may still come.
const retryTicks = 3

// election is what a replica remembers of its own candidacy.
type election struct {
	stoodAt uint64 // It last asked for pre-votes in this tick.
	retryAt uint64 // It stands again in this tick, if it is still in the state and the term below.
	state   raft.StateType
	term    uint64
	// outrankedIn is the last term in which it was a candidate beside a better one.
	outrankedIn uint64
	hadLeader   bool   // It has known a leader since it last stood.
	run         uint64 // This is Outages of its term at the last tick.
}

// stood notes a request for pre-votes. Only the first after the loss of a leader can have come too soon.
func (c *core) stood() {
	e := &c.election
	if e.stoodAt = c.now; e.hadLeader {
		e.hadLeader = false
		c.retryAfter(retryTicks)
	}
}

func (c *core) streamBegan(from ID) { c.streamsFrom[from]++ }

// streamEnded forgets a leader whose last stream has ended.
//
// When a process dies its kernel ends its streams, so its followers need not wait out the timeout. They stand in the order of their
// places after the leader's, two ticks apart, and so seldom split the vote. If the leader lives after all, those who still
// hear it refuse the pre-vote, and its next heartbeat puts this replica right.
func (c *core) streamEnded(from ID) {
	if c.streamsFrom[from]--; c.streamsFrom[from] > 0 || c.view().Leader != from {
		return
	}
	c.out.err = c.raft.ForgetLeader()
	places := uint64(len(c.peers) + 1)
	after := (uint64(c.id) + places - uint64(from)) % places
	c.retryAfter(2*after - 1)
}

func (c *core) retryAfter(ticks uint64) {
	s := c.raft.BasicStatus()
	c.election.retryAt, c.election.state, c.election.term = c.now+ticks, s.RaftState, s.GetTerm()
}

// noteRival takes a request for a vote.
func (c *core) noteRival(m *pb.Message) {
	switch s := c.raft.BasicStatus(); {
	case s.RaftState != raft.StateCandidate || m.GetTerm() != s.GetTerm():
	case !c.outranks(m):
		c.election.outrankedIn, c.election.retryAt = s.GetTerm(), 0
	case c.election.outrankedIn != s.GetTerm():
		// On slow links the votes, and the news that a rival has won, take as long again as all that came before.
		c.retryAfter(max(retryTicks, 2*(c.now-c.election.stoodAt)))
	}
}

// outranks compares this replica with one that asks for a vote: by their logs, and then by their places.
func (c *core) outranks(m *pb.Message) bool {
	theirs := Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	return theirs.Behind(c.log.last()) || theirs == c.log.last() && ID(m.GetFrom()) > c.id
}

// winsTie reports whether a request for a pre-vote comes from a higher place that stands in the same tick, with the same log. If each granted the other's,
// they would split the vote. The request made at boot wins no tie, since shut gates may have lost it.
func (c *core) winsTie(m *pb.Message) bool {
	s := c.raft.BasicStatus()
	return s.RaftState == raft.StatePreCandidate && c.election.stoodAt == c.now && c.now > c.openedAt && m.GetTerm() == s.GetTerm()+1 &&
		ID(m.GetFrom()) > c.id && c.log.last() == Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}

func (c *core) tickElection() {
	s, e := c.raft.BasicStatus(), &c.election
	if run := (Position{Term: s.GetTerm()}).Outages(); run != e.run {
		e.run = run
		c.monitor.Opened(s.GetTerm())
	}
	switch {
	case s.Lead != raft.None:
		e.hadLeader = true
	case c.now == e.retryAt && s.RaftState == e.state && s.GetTerm() == e.term:
		c.out.err = c.raft.Campaign()
	}
}
