package handover

import (
	"errors"
)

// Raft asks of a leader only that its heartbeats arrive. But followers must also be able to forward moves
// to it, and it must be able to ask them who holds a state. Each of those takes other connections.
//
// So at every tick each follower sends its leader an account, on the control stream. A leader fails in a duty when it and the followers with
// which that works are no majority. It then hands over, after StallTicks. Blocks go on meanwhile, so if every replica has the
// same fault the ledger lacks only what that takes away. Raft never hears of any of this, except as an offer of the lead.

// rememberTicks is how long a replica that has resigned is the last choice of an heir.
const rememberTicks = 750 * ElectionTicks

// Account is what a follower tells its leader.
type Account struct {
	Term          uint64
	CannotForward bool
}

// Duties is what a replica knows, in one term, of the work between itself and each peer. It reads no clock.
type Duties struct {
	Term  uint64
	peers map[ID]*peerDuties
	// These are what this replica has found of its own work.
	CannotForward, CannotFetch bool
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

// NewDuties gives every peer the benefit of the doubt, until its first account is overdue.
func NewDuties(term uint64, peers []ID) *Duties {
	d := &Duties{Term: term, peers: make(map[ID]*peerDuties)}
	for _, id := range peers {
		d.peers[id] = new(peerDuties)
	}
	return d
}

// Hear takes a follower's account.
func (d *Duties) Hear(from ID, a Account) {
	if p := d.peers[from]; p != nil && a.Term == d.Term {
		*p = peerDuties{cannotForward: a.CannotForward}
	}
}

// tick returns why the lead should be handed over now, or nil.
func (d *Duties) tick(leading bool) error {
	if leading {
		for _, p := range d.peers {
			p.silent = min(p.silent+1, ElectionTicks)
		}
	}
	why := d.Unfit()
	if !leading || why == nil {
		d.unfitTicks = 0
		return nil
	}
	d.unfitTicks++
	if d.unfitTicks < StallTicks {
		return nil
	}
	return why
}

// Unfit says in which duty this replica fails, if it leads. A peer that is silent does not count, or a path could hide its report.
func (d *Duties) Unfit() error {
	forwarding := 1
	for _, p := range d.peers {
		if p.silent < ElectionTicks && !p.cannotForward {
			forwarding++
		}
	}
	switch {
	case forwarding <= (1+len(d.peers))/2:
		return errUnforwardable
	case d.CannotFetch:
		return errCannotFetch
	}
	return nil
}

// resign hands over, and has later leaders try every other heir before this one.
func (m *Monitor) resign(why string) {
	m.pace.unfitUntil = m.now() + rememberTicks
	m.handOver(why)
}

// Ask has the lead handed over, for an election timeout from now.
func (d *Duties) Ask(why string) { d.asked, d.askedTicks = why, ElectionTicks }

// TickDuties sends a follower's account, and has a leader hand over if need be.
func (m *Monitor) TickDuties(d *Duties, leader ID) {
	leading := leader == m.id
	if leader != 0 && !leading {
		m.replica.Send(leader, Account{d.Term, d.CannotForward})
	}
	if why := d.tick(leading); why != nil {
		m.resign(why.Error())
	} else if d.askedTicks > 0 && leading {
		m.resign(d.asked)
	}
	d.askedTicks = max(d.askedTicks-1, 0)
}
