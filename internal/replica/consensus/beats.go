package consensus

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Each read barrier, at any replica, has Raft send every follower a heartbeat. Those could fill a thin link, though that follower has
// no client. But a barrier needs only a majority. So a follower that falls behind with its answers is spared, while enough others
// keep up: it is sent one heartbeat in each tick. That is safe, since Raft takes the rest for lost, and a later one confirms them all.

const (
	// mostUnanswered is how many barriers a follower may be behind. Each replica waits for one at a time,
	// so a follower can be this far behind only if the barriers pass without it.
	mostUnanswered = 16
	// sparedTicks is how long it is then spared.
	sparedTicks = 10 * electionTicks
)

// beats is what a leader remembers of the heartbeats to one peer. Times are in ticks.
type beats struct {
	sentAt      uint64
	sparedUntil uint64
	unanswered  [][]byte // These are the contexts of those that carried a barrier, oldest first, and at most mostUnanswered.
}

// mayBeat reports whether a heartbeat is to be sent, and notes it if so. A peer that does not answer at
// all gets only one in each tick too. It can confirm no barrier, and may need all of a slow link to pass its gate.
func (c *core) mayBeat(m *pb.Message) bool {
	peer := ID(m.GetTo())
	b := &c.probers[peer].beats
	silent := c.monitor.SilentFor(peer) > electionTicks
	if b.sentAt == c.now && (silent || c.now < b.sparedUntil && c.othersKeepUp()) {
		return false
	}
	if silent { // It may be away rather than slow, so it is judged afresh when it returns.
		*b = beats{}
	}
	b.sentAt = c.now
	if len(b.unanswered) == mostUnanswered {
		b.sparedUntil, b.unanswered = c.now+sparedTicks, nil
	}
	if len(m.Context) > 0 {
		b.unanswered = append(b.unanswered, m.Context)
	}
	return true
}

// othersKeepUp reports whether the followers that are not spared, and have just answered, make a majority with the leader.
func (c *core) othersKeepUp() bool {
	const lately = 2
	count := 1
	for _, peer := range c.peers {
		if c.now >= c.probers[peer].beats.sparedUntil && c.monitor.SilentFor(peer) <= lately {
			count++
		}
	}
	return 2*count > len(c.peers)+1
}

// answered takes the context of an answer, which stands for all the heartbeats before it too.
func (b *beats) answered(context []byte) {
	i := slices.IndexFunc(b.unanswered, func(sent []byte) bool { return bytes.Equal(sent, context) })
	b.unanswered = b.unanswered[i+1:]
}
