package consensus

import (
	"cmp"
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// A follower that has no failure to tell of vouches for its leader. That is sound only if a seat which is kept out comes to try that
// follower's way, and a seat may be unable to reach it. So a follower whose own tunnels fail takes a detour: it opens a tunnel to another
// follower, which joins that to one of its own to the leader. When a detour fails, it tries the next follower.
//
// So a seat that reaches any one follower either gets through, or has every follower's way fail in turn. Seats have no say in the route, which
// changes only when a tunnel has really failed. A failure between two followers counts against neither of them, and not against the leader.

// hearsay is what a follower tells the other followers once in each election's timeout. The leader's link may keep
// one of them from ever hearing of that leader, and it must still be able to take a detour there.
// The leader tells it too, to a follower that sends no accounts. That one may reach nobody else, and behind its gate it takes no word of Raft's.
//
// It counts behind the gate too, since that link can also keep a gate shut. The roster may then be old, and the teller a thief.
// But any true hearsay brings a roster which refuses that teller, and what it said is then forgotten.
type hearsay struct {
	Term   uint64
	Leader ID
}

// hearsayTicks is how long hearsay is believed unless it is repeated.
const hearsayTicks = 3 * electionTicks

func (d *duties) hearOfLeader(h hearsay) (believed bool) { return d.believe(h, hearsayTicks) }

// believe takes hearsay for so many ticks, unless what it holds is of a later term, or of the same and will last longer.
func (d *duties) believe(h hearsay, ticks int) (believed bool) {
	outranks := d.hearsayLeft == 0 || h.Term > d.hearsay.Term || h.Term == d.hearsay.Term && ticks >= d.hearsayLeft
	believed = d.peers[h.Leader] != nil && ticks > 0 && outranks
	if believed {
		d.hearsay, d.hearsayLeft = h, ticks
	}
	return believed
}

// news returns what other replicas say of the leader, or zero unless that is more than this replica knows.
func (d *duties) news() hearsay {
	if d.hearsayLeft > 0 && (d.hearsay.Term > d.term || d.leader == 0) {
		return d.hearsay
	}
	return hearsay{}
}

// Hearsay returns a leader that this replica has only been told of, and its term. They are zero if there is none.
// It is good for relaying seats to, and for nothing else. The roster is of the same moment, so it shows a seat whether the teller may be a thief.
func (m *Member) Hearsay() (leader ID, term uint64, roster place.Roster) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := m.currentDuties().news()
	return h.Leader, h.Term, m.core.log.roster
}

// via returns the peer to dial for a tunnel to the leader. Each follower begins its detours at the place after its own, which spreads them.
// If the leader is known only by hearsay, its link is the likely cause, so the follower's own way comes last.
func (d *duties) via(own, leader ID) ID {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(d.peers)), func(id ID) bool { return id == leader })
	next, _ := slices.BinarySearch(others, own)
	ways := slices.Concat(others[next:], others[:next])
	if d.news().Leader == leader {
		ways = append(ways, leader)
	} else {
		ways = append(slices.Repeat([]ID{leader}, ownTries), ways...)
	}
	return ways[d.route.step%len(ways)]
}

// ownTries is how often a follower's own way may fail before it takes a detour. One mishap should not lengthen every later relay.
const ownTries = 2

// route is how far a follower has gone through the ways to its leader.
type route struct {
	step int // The route has moved on so many times.
	left int // After so many more ticks without a failure, it begins again with the follower's own way.
}

// failed notes the failure of a tunnel that was opened at some step. Only the first of each step moves the route on,
// or a path could keep old tunnels in reserve, and break them so that the route passed over the ways that work.
func (r *route) failed(step int) {
	if step == r.step {
		r.step, r.left = step+1, rememberTicks
	}
}

func (r *route) tick() {
	r.left = max(r.left-1, 0)
	if r.left == 0 {
		r.step = 0
	}
}

// detourAnswer is how much longer a detour may take to be answered, so that the follower in the middle gives up first.
const detourAnswer = time.Second

// serveDetour joins a follower's tunnel to one of this replica's own. That one is judged like any other, and its failure is passed back.
//
// The caller is answered before the leader is dialled. Otherwise a leader's link could delay that call until the
// caller had given up, and then let it succeed, so that this replica was passed over and still had no failure to tell of.
func (m *Member) serveDetour(from place.Certificate, conn net.Conn) {
	to := make([]byte, 1)
	if _, err := io.ReadFull(deadlined(conn, m.transport.patience), to); err != nil {
		return
	}
	_ = conn.SetDeadline(time.Time{}) // The next write sees any failure.
	m.acceptCall(from, conn, func(t *tunnel, near net.Conn) {
		m.passOn(near, ID(to[0]), t.oweFailed)
	})
}

// passOn is the second leg of a detour.
func (m *Member) passOn(near net.Conn, leader ID, onFailure func()) {
	m.mu.Lock()
	d := m.currentDuties()
	known := leader != 0 && (d.leader == leader || d.news().Leader == leader)
	m.mu.Unlock()
	if !known {
		// This replica does not vouch, and may be passed over.
		onFailure()
		return
	}
	// The second leg is timed from its dial. That waits for the first bytes, so that a slow first leg cannot count against this follower.
	first := make([]byte, 4<<10)
	_ = near.SetReadDeadline(time.Now().Add(tunnelPatiences * m.transport.patience)) // The read sees any failure.
	n, err := near.Read(first)
	if err != nil {
		return
	}
	_ = near.SetReadDeadline(time.Time{}) // The next read sees any failure.
	ctx, cancel := context.WithTimeout(m.life, cmp.Or(m.tunnelAnswer, m.transport.patience))
	defer cancel()
	far, err := m.dialTunnel(ctx, leader, leader, onFailure)
	if err == nil {
		_, _ = far.Write(first[:n]) // The copy sees any failure.
		join(near, far)
	}
}

// join copies each of two connections to the other until either hangs up, and closes both.
func join(a, b net.Conn) {
	var copying sync.WaitGroup
	for _, pair := range [][2]net.Conn{{a, b}, {b, a}} {
		copying.Go(func() {
			// Each tunnel judges its own end, so no error here says anything. The wrapper keeps the system from
			// splicing, which would take two more files for each direction.
			_, _ = io.Copy(struct{ io.Writer }{pair[0]}, struct{ io.Reader }{pair[1]})
			_ = pair[0].Close()
		})
	}
	copying.Wait()
}
