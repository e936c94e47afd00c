// Package handover decides when a leader gives up the lead, and to whom. It does no I/O, and reads no clock.
//
// Raft keeps a leader for as long as its heartbeats are answered. These rules make one give way that cannot commit,
// or is slow to, whether the fault lies in its disk or in its links. They only choose when to hold an election,
// which is safe at any moment.
//
// A leader answers for the time from a proposal until it has applied the entry. It is excused what no heir could
// save: the time that the quickest follower takes to apply, and that a majority takes to store. Followers say
// that with each answer to a heartbeat. They cannot know how good their own links would be, so those are tried.
// A replica that has given way says how slow it was, and once a majority has been slow, the leader is allowed
// as much as the best of those. Those records are dropped as soon as any leader proves prompt, or once a trial refutes them; see trial.go.
package handover

import (
	"cmp"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
)

const (
	// ElectionTicks is the election timeout. A leader sends heartbeats at every tick.
	ElectionTicks = 10
	// StallTicks is how long a call to the disk may take before the disk is said to hang,
	// and how long a leader may be late in all before it hands over.
	StallTicks = 5 * ElectionTicks
)

// ID names a replica.
type ID = peerport.ID

// Position names an entry of the log.
type Position struct{ Term, Index uint64 }

// Replica is all that a [Monitor] can see and do. It can neither write to the log nor open the boot gate.
type Replica interface {
	Now() uint64         // in ticks
	Raft() *raft.RawNode // It is nil behind the boot gate.
	Hangs() bool         // A call to the disk is overdue.
	Applied() Position
	Last() Position
	Entries(after, through uint64) []*pb.Entry
	Send(to ID, message any)
}

// Monitor measures one replica and, while that leads, judges it against its followers.
type Monitor struct {
	replica Replica
	id      ID
	peers   []ID
	leeway  int
	logger  *slog.Logger

	pace    pace
	leading leaderState
	trials  trials
}

// New takes the other replicas in order. The leeway is how many ticks an entry may take until it is applied, or zero for the default.
func New(replica Replica, id ID, peers []ID, leeway int, logger *slog.Logger) *Monitor {
	return &Monitor{
		replica: replica, id: id, peers: peers, leeway: cmp.Or(leeway, defaultLeeway), logger: logger,
		trials: trials{silentSince: make(map[ID]uint64), took: make(map[ID]uint64)},
	}
}

func (m *Monitor) now() uint64         { return m.replica.Now() }
func (m *Monitor) raft() *raft.RawNode { return m.replica.Raft() }
func (m *Monitor) quorum() int         { return (len(m.peers)+1)/2 + 1 }

// Opened says that Raft has started in a term, or that another replica's gate has raised it to that. No election has failed on the way.
func (m *Monitor) Opened(term uint64) { m.pace.ledTerm = term }

// Tick lets time pass, for Raft too. A replica whose log is full of unfinished writes stands for no election.
func (m *Monitor) Tick(full bool) {
	m.tickRaft(full)
	m.tickPace()
	m.tickTrials()
	m.yieldIfLate()
}

// Storing says that a write to the log has been asked for.
func (m *Monitor) Storing() { m.pace.queuedAt = append(m.pace.queuedAt, m.now()) }

// Stored says that the oldest n writes are durable.
func (m *Monitor) Stored(n int) {
	m.pace.queuedAt, m.pace.storedAt = slices.Delete(m.pace.queuedAt, 0, n), m.now()
}

// AppliedAll says that no committed entry waits to be applied.
func (m *Monitor) AppliedAll() { m.pace.behind = 0 }

// Abstains reports whether this replica has just given way, and so must not ask for votes.
func (m *Monitor) Abstains() bool { return m.now() < m.pace.shyUntil }
