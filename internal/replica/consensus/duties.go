package consensus

import (
	"errors"
	"time"
)

// Raft asks of a leader only that its heartbeats arrive. But followers must also be able to forward moves
// to it, and it must be able to ask them who holds a state. Each of those takes other connections.
//
// So at every tick each follower sends its leader an account, on the control stream. A leader fails in a duty when it and the followers with
// which that works are no majority. It then hands over, after stallTicks. Blocks go on meanwhile, so if every replica has the
// same fault the ledger lacks only what that takes away. Raft never hears of any of this, except as an offer of the lead.

// rememberTicks is how long a replica that has resigned is the last choice of an heir.
const rememberTicks = 750 * electionTicks

// account is what a follower tells its leader.
type account struct {
	Term          uint64
	CannotForward bool
}

// duties is what a replica knows, in one term, of the work between itself and each peer. It reads no clock.
type duties struct {
	term  uint64
	peers map[ID]*peerDuties
	// These are what the member's user has said; see [Member.SetForwarding] and [Member.SetFetching].
	cannotForward, cannotFetch bool
	unfitTicks                 int // This leader has failed in some duty for so many ticks in a row.
	// The user has asked for a hand-over for this reason, and that holds for so many more ticks.
	asked      string
	askedTicks int
}

type peerDuties struct {
	cannotForward bool
	silent        int // No account has come to this leader for so many ticks.
}

var (
	errUnforwardable = errors.New("too few followers can forward moves to it")
	errCannotFetch   = errors.New("too few peers answer its requests")
)

// newDuties gives every peer the benefit of the doubt, until its first account is overdue.
func newDuties(term uint64, peers []ID) duties {
	d := duties{term: term, peers: make(map[ID]*peerDuties)}
	for _, id := range peers {
		d.peers[id] = new(peerDuties)
	}
	return d
}

func (d *duties) hear(from ID, a account) {
	if p := d.peers[from]; p != nil && a.Term == d.term {
		*p = peerDuties{cannotForward: a.CannotForward}
	}
}

// tick returns why the lead should be handed over now, or nil.
func (d *duties) tick(leading bool) error {
	if leading {
		for _, p := range d.peers {
			p.silent = min(p.silent+1, electionTicks)
		}
	}
	why := d.unfit()
	if !leading || why == nil {
		d.unfitTicks = 0
		return nil
	}
	d.unfitTicks++
	if d.unfitTicks < stallTicks {
		return nil
	}
	return why
}

// unfit says in which duty this replica fails, if it leads. A peer that is silent does not count, or a path could hide its report.
func (d *duties) unfit() error {
	forwarding := 1
	for _, p := range d.peers {
		if p.silent < electionTicks && !p.cannotForward {
			forwarding++
		}
	}
	switch {
	case forwarding <= (1+len(d.peers))/2:
		return errUnforwardable
	case d.cannotFetch:
		return errCannotFetch
	}
	return nil
}

// resign hands over, and has later leaders try every other heir before this one.
func (c *core) resign(why string) {
	c.pace.unfitUntil = c.now + rememberTicks
	c.handOver(why)
}

// The rest is the shell.

// Unfit says in which duty this replica fails as leader. It is nil if there is none, or if the replica does not lead.
func (m *Member) Unfit() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.seen.view.Leader != m.id {
		return nil
	}
	return m.currentDuties().unfit()
}

// Patience is the silence after which a connection to a peer counts as dead. An election takes less.
func (m *Member) Patience() time.Duration { return m.patience }

// HandOver offers the lead to a follower, if this replica leads. Call it again and again for as long as the reason holds.
func (m *Member) HandOver(why string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	d := m.currentDuties()
	d.asked, d.askedTicks = why, electionTicks
}

// SetForwarding says whether this follower can forward moves to the leader of a term.
func (m *Member) SetForwarding(term uint64, works bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.currentDuties(); d.term == term {
		d.cannotForward = !works
	}
}

// SetFetching says whether enough peers answer the requests that this replica makes as the leader of a term.
func (m *Member) SetFetching(term uint64, works bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.currentDuties(); d.term == term {
		d.cannotFetch = !works
	}
}

// currentDuties forgets the last term once another has begun. It is called with the lock held.
func (m *Member) currentDuties() *duties {
	if m.duties.peers == nil || m.duties.term != m.seen.view.Term {
		m.duties = newDuties(m.seen.view.Term, m.core.peers)
	}
	return &m.duties
}

// tickDuties sends a follower's account, and has a leader hand over if need be. It is called with the lock held.
func (m *Member) tickDuties(c *core) {
	leader, d := m.seen.view.Leader, m.currentDuties()
	leading := leader == m.id
	if leader != 0 && !leading {
		c.send(leader, account{d.term, d.cannotForward})
	}
	if why := d.tick(leading); why != nil {
		c.resign(why.Error())
	} else if d.askedTicks > 0 && leading {
		c.resign(d.asked)
	}
	d.askedTicks = max(d.askedTicks-1, 0)
}
