package consensus

import (
	"errors"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// Raft asks of a leader only that its heartbeats arrive. But followers must also be able to relay seats to it
// and to forward moves to it, and it must be able to ask them who holds a state. Each of those takes other connections.
//
// So at every tick a leader and each follower send each other an account, on the control stream. It says how many bytes
// the sender has put into each tunnel between them, so the receiver knows when the path holds some back. A follower's
// also says what has failed. Only real tunnels are judged, since a path could let a probe pass and stop the rest.
// A seat that is kept out puts every follower's way to that test, whichever of them it can reach; see detour.go.
//
// A leader fails in a duty when it and the followers with which that works are no majority. It then hands over, after
// stallTicks. Blocks go on meanwhile, so if every replica has the same fault the ledger lacks only what that takes away.
// Raft never hears of any of this, except as an offer of the lead.
const (
	// overdueTicks is how long a tunnel's bytes may lag behind the account that tells of them. That is a third of a round.
	overdueTicks = 6
	// tunnelShares divides the link among tunnels that are behind. It is ten times the seats, so that each
	// tunnel can have its share though every seat sends at once, and liars cannot make one seem held up.
	tunnelShares = 2000
	// staleTicks is how old the leader's last account may be while a follower has a tunnel to it. That is longer than any election's timeout.
	staleTicks = 2 * electionTicks
	// rememberTicks is how long a tunnel's failure counts, within one term. A later tunnel that works does not make up for it,
	// since that may be a liar's, or may work only until a move is due.
	rememberTicks = 750 * electionTicks
)

// account is what a leader and a follower tell each other at every tick.
type account struct {
	accountHeader
	tunnels []tunnelAccount
}

type accountHeader struct {
	Term  uint64
	Nonce nonce // It changes when the sender restarts.
	// Stamp is the sender's count of ticks in this term, and Echo the last that it has had from the receiver. So a leader can tell how old an account is.
	Stamp, Echo uint64
	// The rest is a follower's. It has seen so many failures of tunnels in this term, it may be unable to forward now, and its ledger may be out of date.
	Failures              uint64
	CannotForward, Behind bool
}

type tunnelAccount struct {
	ID   tunnelID
	Sent uint64
}

// arrivals judges whether the bytes that a peer has put into one tunnel are coming out of it.
type arrivals struct {
	told uint64 // The peer has said that it sent so many bytes.
	// For the last waited ticks, this end has been waiting for the count to go from since to due.
	since, due uint64
	waited     int
}

// tick reports whether the tunnel is held up: for overdueTicks, it has brought neither all that was due nor the least that is enough.
func (a *arrivals) tick(received, enough uint64) (heldUp bool) {
	if received >= a.due || received-a.since >= max(enough, 1) {
		a.since, a.due, a.waited = received, a.told, 0
		return false
	}
	a.waited++
	return a.waited >= overdueTicks
}

// leastShare is how many bytes are enough in overdueTicks, on a link that carries so many in a second.
func leastShare(linkRate float64, tickEvery time.Duration) uint64 {
	return uint64(linkRate * (overdueTicks * tickEvery).Seconds() / tunnelShares)
}

// duties is what a replica knows, in one term, of the work between itself and each peer. It reads no clock.
type duties struct {
	term     uint64
	now      uint64 // So many ticks have passed in this term.
	leader   ID     // It is zero until the term's leader is known, and stays though that falls silent.
	ledSince uint64 // The leader became known at this tick.
	peers    map[ID]*peerDuties
	// failures counts those of this follower's tunnels to its leader.
	failures uint64
	route    route
	// hearsay tells of a leader that this replica has not heard itself. It is believed for so many more ticks.
	hearsay     hearsay
	hearsayLeft int
	teller      place.Certificate // The hearsay is this holder's word.
	// alarmed says that a tunnel to this leader has failed, and that no majority has been able to relay since. Old failures do not
	// raise it, even if other followers then die: a seat that is kept out calls again and again, and so brings new ones.
	alarmed bool
	// These are what the member's user has said; see [Member.SetForwarding] and [Member.SetFetching].
	cannotForward, cannotFetch bool
	unfitTicks                 int // This leader has failed in some duty for so many ticks in a row.
	// The user has asked for a hand-over for this reason, and that holds for so many more ticks.
	asked      string
	askedTicks int
}

type peerDuties struct {
	last   accountHeader
	silent int // No account has come to this leader for so many ticks.
	failed int // The last failure of a tunnel from this follower counts for so many more ticks.
}

var (
	errUnrelayable   = errors.New("too few followers can relay seats to it")
	errUnforwardable = errors.New("too few followers can forward moves to it")
	errHeldUp        = errors.New("bytes that the peer put into a tunnel have not come out of it in time")
	errUnaccounted   = errors.New("the peer's accounts of a tunnel do not come in time")
	errUnanswered    = errors.New("a new tunnel has not been answered in time")
	errToldOfFailure = errors.New("the other end says that a tunnel has failed")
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

func (d *duties) hear(from ID, h accountHeader) {
	p := d.peers[from]
	if p == nil || h.Term != d.term {
		return
	}
	if p.last.Nonce != 0 && p.last.Nonce != h.Nonce {
		*p = peerDuties{} // The tunnels broke because the peer stopped.
	}
	if h.Failures > p.last.Failures {
		d.tunnelFailed(from, false)
	}
	p.last, p.silent = h, 0
}

// tunnelFailed notes the failure of a tunnel that this replica dialled, or else took as leader. It reports whether that is news.
// One that it dialled to an earlier leader says nothing of that peer as a follower.
func (d *duties) tunnelFailed(peer ID, dialled bool) (news bool) {
	p := d.peers[peer]
	switch {
	case p == nil || dialled && peer != d.leader:
		return false
	case dialled:
		d.failures++
		return d.failures == 1
	}
	news = p.failed == 0
	p.failed, d.alarmed = rememberTicks, true
	return news
}

// tick returns why the lead should be handed over now, or nil.
func (d *duties) tick(leading bool) error {
	d.now++
	d.route.tick()
	d.hearsayLeft = max(d.hearsayLeft-1, 0)
	for _, p := range d.peers {
		p.failed = max(p.failed-1, 0)
		if leading {
			p.silent = min(p.silent+1, electionTicks)
		}
	}
	d.alarmed = d.alarmed && !d.relayable()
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

// owesAccounts reports whether a peer is this follower's leader, for all that it has been told. A follower that no call reaches
// stays in its term. Its old leader may then be its only detour, and has no more accounts of that term to send.
func (d *duties) owesAccounts(peer ID) bool { return peer == d.leader && d.news().Term <= d.term }

// unaccounted reports whether a peer is this follower's leader, and its word is too old to judge a tunnel by. That counts as a failure
// of the tunnel. Otherwise a path could hold back both its bytes and the accounts of them, and the follower would never take a detour.
func (d *duties) unaccounted(peer ID) bool {
	return d.owesAccounts(peer) && d.now > max(d.peers[peer].last.Echo, d.ledSince)+staleTicks
}

// unfit says in which duty this replica fails, if it leads.
func (d *duties) unfit() error {
	switch {
	case !d.relayable():
		return errUnrelayable
	case !d.majority(func(p *peerDuties) bool { return !p.last.CannotForward }):
		return errUnforwardable
	case d.cannotFetch:
		return errCannotFetch
	}
	return nil
}

func (d *duties) relayable() bool {
	return d.majority(func(p *peerDuties) bool { return !d.alarmed || d.vouches(p) })
}

// vouches reports whether a follower's word shows that a seat could be relayed through it. That it tells of no failure is not enough.
// If it is behind, it may not know the seat's key, and so would never try. If its account is old, the path may be holding back the next.
func (d *duties) vouches(p *peerDuties) bool {
	return p.failed == 0 && !p.last.Behind && d.now <= p.last.Echo+overdueTicks
}

// majority counts this replica, and the peers for which something works. One that is silent does not count, or a path could hide its word.
func (d *duties) majority(works func(*peerDuties) bool) bool {
	count := 1
	for _, p := range d.peers {
		if p.silent < electionTicks && works(p) {
			count++
		}
	}
	return count > (1+len(d.peers))/2
}

// resign hands over, and has later leaders try every other heir before this one.
func (c *core) resign(why string) {
	c.pace.unfitUntil = c.now + rememberTicks
	c.handOver(why)
}

// The rest is the shell.

// Relayable reports whether enough followers can relay seats to this leader. If not, a seat
// that cannot reach it directly may have no way to be heard, so no block may be a tick.
func (m *Member) Relayable() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.currentDuties().relayable()
}

// LeaderOf returns the leader of a term, even if it has since fallen silent. It is zero if none has been heard, or if the term is not the current one.
// A follower sends accounts only to this leader. So if it offers seats a relay to this one, no path can have it vouch and yet be passed over.
func (m *Member) LeaderOf(term uint64) ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	d := m.currentDuties()
	if d.term != term {
		return 0
	}
	return d.leader
}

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
func (m *Member) Patience() time.Duration { return m.transport.patience }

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

// SetBehind says whether this replica's ledger may be out of date.
func (m *Member) SetBehind(behind bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.behind = behind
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
	if m.duties.leader == 0 {
		m.duties.leader, m.duties.ledSince = m.seen.view.Leader, m.duties.now
	}
	if m.core.log.roster.Refuses(m.duties.teller) {
		m.duties.hearsayLeft = 0
	}
	return &m.duties
}

// tunnelFailed is called with the lock held. A tunnel to a leader that has since been deposed counts against nobody.
func (m *Member) tunnelFailed(peer ID, dialled bool, why error) {
	d := m.currentDuties()
	if m.life.Err() == nil && (dialled || d.leader == m.id) && d.tunnelFailed(peer, dialled) {
		m.logger.Warn("seats cannot be relayed between this replica and a peer", "peer", peer, "error", why)
	}
}

// takeAccount is called with the lock held.
func (m *Member) takeAccount(from ID, a account) {
	if a.Term == 0 {
		m.takeAside(from, a)
	} else {
		m.currentDuties().hear(from, a.accountHeader)
	}
	for _, told := range a.tunnels {
		if t := m.tunnels[told.ID]; t != nil && t.peer == from {
			t.arrivals.told = max(t.arrivals.told, told.Sent)
		}
	}
}

// tickDuties judges the tunnels, sends the accounts, and hands over if need be. It is called with the lock held.
func (m *Member) tickDuties(c *core) {
	view, d := m.seen.view, m.currentDuties()
	enough := leastShare(m.linkRate, m.tickEvery)
	leading := view.Leader == m.id
	accounted := func(peer ID) bool { return leading || d.owesAccounts(peer) }
	sent := make(map[ID][]tunnelAccount)
	for _, t := range m.tunnels {
		sent[t.peer] = append(sent[t.peer], tunnelAccount{t.id, t.sent.Load()})
		if !t.delivering.Load() && t.arrivals.tick(t.received.Load(), enough) {
			m.fail(t, errHeldUp)
		}
		if p := d.peers[t.peer]; p != nil {
			age := min(d.now-min(p.last.Echo, d.now), c.now-m.asides[t.peer].echo)
			t.echoAge.Store(int64(age) * int64(m.tickEvery))
		}
		if t.tooSlow.Swap(false) {
			m.fail(t, errTooSlow)
		}
		if !t.failed && t.dialled && (d.unaccounted(t.peer) || !accounted(t.peer) && m.unechoed(t)) {
			m.fail(t, errUnaccounted)
		}
	}
	for _, id := range c.peers {
		if leading || id == view.Leader {
			c.send(id, account{accountHeader{
				Term: d.term, Nonce: c.nonce, Stamp: d.now, Echo: d.peers[id].last.Stamp,
				Failures: d.failures, CannotForward: d.cannotForward, Behind: m.behind,
			}, sent[id]})
		}
		if accounted(id) {
			sent[id] = nil
		}
		m.sendAside(id, sent[id])
		if view.Leader != 0 && id != view.Leader && d.now%electionTicks == 0 && (!leading || d.peers[id].silent >= electionTicks) {
			c.send(id, hearsay{d.term, view.Leader})
		}
	}
	if why := d.tick(leading); why != nil {
		c.resign(why.Error())
	} else if d.askedTicks > 0 && leading {
		c.resign(d.asked)
	}
	d.askedTicks = max(d.askedTicks-1, 0)
}
