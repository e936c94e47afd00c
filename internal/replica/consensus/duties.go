package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus/handover"
)

// Unfit says in which duty this replica fails as leader. It is nil if there is none, or if the replica does not lead.
func (m *Member) Unfit() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.seen.view.Leader != m.id {
		return nil
	}
	return m.currentDuties().Unfit()
}

// Patience is the silence after which a connection to a peer counts as dead. An election takes less.
func (m *Member) Patience() time.Duration { return m.patience }

// HandOver offers the lead to a follower, if this replica leads. Call it again and again for as long as the reason holds.
func (m *Member) HandOver(why string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.currentDuties().Ask(why)
}

// SetForwarding says whether this follower can forward moves to the leader of a term.
func (m *Member) SetForwarding(term uint64, works bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.currentDuties(); d.Term == term {
		d.CannotForward = !works
	}
}

// SetFetching says whether enough peers answer the requests that this replica makes as the leader of a term.
func (m *Member) SetFetching(term uint64, works bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.currentDuties(); d.Term == term {
		d.CannotFetch = !works
	}
}

// currentDuties forgets the last term once another has begun. It is called with the lock held.
func (m *Member) currentDuties() *handover.Duties {
	if m.duties == nil || m.duties.Term != m.seen.view.Term {
		m.duties = handover.NewDuties(m.seen.view.Term, m.core.peers)
	}
	return m.duties
}

// monitored is a core as a [handover.Replica].
type monitored struct{ *core }

func (c monitored) Now() uint64                               { return c.now }
func (c monitored) Raft() *raft.RawNode                       { return c.raft }
func (c monitored) Hangs() bool                               { return c.hang != nil }
func (c monitored) Applied() handover.Position                { return handover.Position(c.done) }
func (c monitored) Last() handover.Position                   { return handover.Position(c.log.last()) }
func (c monitored) Entries(after, through uint64) []*pb.Entry { return c.log.between(after, through) }
func (c monitored) Send(to ID, m message)                     { c.send(to, m) }
