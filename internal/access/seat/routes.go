package seat

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

const (
	// leastPatience keeps quick blocks from making a busy machine look like a dead link.
	leastPatience = 400 * time.Millisecond
	// standbyPatiences is how many patiences of silence end a connection that has not joined.
	standbyPatiences = 8
	// sparePatiences is the most patiences that a spare connection has before another
	// is tried. The first has two, and each later one more, since the link may be slow.
	sparePatiences = 8
	// refusedPause is how long a key without a seat waits before it asks a replica again.
	refusedPause = time.Second
	// maxWays bounds the connections that are joined or on their way to the leader.
	maxWays = 2
)

// link is what is known of one connection, from the moment that it is dialled.
type link struct {
	door int // which of Config.Doors was dialled
	// A spare is an extra way to the leader. Unless passTo is 0, the replica at
	// the door passes it on to that one.
	spare  bool
	passTo uint64

	began, heard time.Time
	status       door.Status // the newest; zero until the first
	dropped      bool        // it is being closed

	joined  bool
	next    uint64    // the height of the next block that it will bring
	behind  time.Time // since when the replica has had that block, or zero
	unheard bool      // the last block came without receipts for offers made in good time

	offers
	offerMore bool
	outbox    []door.Frame // a Join, and a Seen for each block that arrived during one write
	wake      chan struct{}
	hangUp    func()
}

func (l *link) open() bool { return l.status.Replica != 0 && !l.dropped }

// routes decides which connections to have. It holds one link for each door,
// and maxWays spares at most.
type routes struct {
	blockTime  time.Duration
	leaderOnly bool

	links   []*link // the oldest first
	ended   []time.Time
	refused []time.Time // when each door last said that the key has no seat; zero once it has let it in

	cutOffSince time.Time // since when there has been a leader and no working way to it, or zero
	spares      int       // how many have been opened since a link worked, so that each takes another way
	distrusted  uint64    // the last term in which a direct connection stalled and a spare did not
}

func newRoutes(doors int, blockTime time.Duration, leaderOnly bool) routes {
	return routes{blockTime: blockTime, leaderOnly: leaderOnly, ended: make([]time.Time, doors), refused: make([]time.Time, doors)}
}

// patience is how long a connection may be silent before another way is sought.
// That is early enough to get the block elsewhere, and still answer it in the next.
// A process that plays many seats waits a little longer, since they all dial at
// once, but not so long that an election would be over before they have.
func (r *routes) patience() time.Duration {
	if r.leaderOnly {
		return max(r.blockTime/4, leastPatience*3/2)
	}
	return max(r.blockTime/4, leastPatience)
}

// pace is how often the routes are reviewed, and a replica that is down is dialled.
func (r *routes) pace() time.Duration {
	return min(max(r.blockTime/10, 25*time.Millisecond), r.patience()/4)
}

func (r *routes) live(l *link, now time.Time) bool {
	return l.open() && now.Sub(l.heard) <= r.patience()
}

// working reports whether a link is joined, and both of its directions pass.
func (r *routes) working(l *link, now time.Time) bool {
	waitsForBlock := !l.behind.IsZero() && now.Sub(l.behind) > r.patience()
	return l.joined && l.status.Leading && r.live(l, now) && !l.unheard && !waitsForBlock
}

// served reports whether a link works to the leader of a term, or of a later one.
func (r *routes) served(term uint64, now time.Time) bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.status.Term >= term && r.working(l, now) })
}

func (r *routes) anyJoined() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.joined && !l.dropped })
}

func (r *routes) anyOpen() bool { return slices.ContainsFunc(r.links, (*link).open) }

// refusedSince reports whether most replicas have said since a time that the
// key has no seat, and none lets it in. One alone may merely be behind.
func (r *routes) refusedSince(t time.Time) bool {
	refusals := 0
	for _, at := range r.refused {
		if at.After(t) {
			refusals++
		}
	}
	return 2*refusals > len(r.refused) && !r.anyJoined()
}

// heardStatus takes a heartbeat, and reports whether the link should now join.
func (r *routes) heardStatus(l *link, s door.Status, now time.Time) (join bool) {
	// A leader that wakes from a pause may learn of its successor before it stops taking joins.
	s.Leading = s.Leading && (s.Leader == 0 || s.Leader == s.Replica)
	l.status, r.refused[l.door] = s, time.Time{}
	if l.joined && s.Head >= l.next && l.behind.IsZero() {
		l.behind = now
	}
	takesOver := !l.spare && s.Term > r.distrusted // from a spare, which depends on one more replica
	return s.Leading && !l.joined && (takesOver || !r.served(s.Term, now))
}

// heardBlock notes that a link has brought its next block. If that shows it to
// work, the other ways that it makes needless are dropped.
func (r *routes) heardBlock(l *link, height uint64, now time.Time) {
	l.next, l.behind = height+1, time.Time{}
	l.unheard = l.madeBefore(now.Add(-max(r.blockTime/2, leastPatience)))
	if !r.working(l, now) || l.next <= l.status.Head {
		return
	}
	r.spares = 0
	for _, other := range r.links {
		sameTerm := other.status.Term == l.status.Term
		switch {
		case other == l, !other.joined && !other.spare, other.status.Term > l.status.Term:
		case other.spare || !sameTerm:
			other.dropped = true
		case !r.working(other, now):
			other.dropped, r.distrusted = true, l.status.Term
		}
	}
}

// end forgets a link whose connection is closed.
func (r *routes) end(l *link, refused bool, now time.Time) {
	r.links = slices.DeleteFunc(r.links, func(other *link) bool { return other == l })
	if !l.spare && (!l.open() || now.Sub(l.began) < r.pace()) && !l.dropped {
		r.ended[l.door] = now
	}
	if refused {
		r.refused[l.door] = now
	}
}

// review drops the links that are of no more use, and returns those to dial.
// Submitting says that a caller is waiting for receipts.
func (r *routes) review(now time.Time, submitting bool) (fresh []*link) {
	settled := r.leaderOnly && r.served(0, now)
	for _, l := range r.links {
		silent := l.open() && now.Sub(l.heard) > standbyPatiences*r.patience()
		if !l.joined && (silent || settled) {
			l.dropped = true
		}
	}
	for i, refused := range r.refused {
		switch {
		case settled, now.Sub(r.ended[i]) < r.pace()/2:
		case !refused.IsZero() && (now.Sub(refused) < refusedPause || r.leaderOnly && !submitting):
		case !slices.ContainsFunc(r.links, func(l *link) bool { return l.door == i && !l.spare }):
			fresh = append(fresh, &link{door: i, began: now})
		}
	}
	if spare, ok := r.spare(now); ok {
		fresh = append(fresh, spare)
	}
	r.links = append(r.links, fresh...)
	return fresh
}

// spare returns another way to the leader, if one is needed now.
func (r *routes) spare(now time.Time) (*link, bool) {
	ways := r.waysToLeader(now)
	switch {
	case len(ways) == 0:
		r.cutOffSince = time.Time{}
		return nil, false
	case r.cutOffSince.IsZero():
		r.cutOffSince = now
	}
	if now.Sub(r.cutOffSince) < r.patience()/4 { // the direct handshake may be about to finish
		return nil, false
	}
	var spares []*link
	inUse := 0
	for _, l := range r.links {
		if l.spare && !l.dropped {
			spares = append(spares, l)
		}
		if (l.spare || l.joined) && !l.dropped {
			inUse++
		}
	}
	allowed := time.Duration(min(1+r.spares, sparePatiences)) * r.patience()
	if len(spares) > 0 && now.Sub(spares[len(spares)-1].began) < allowed {
		return nil, false
	}
	if len(spares) > 0 && inUse >= maxWays {
		spares[0].dropped = true
	}
	way := ways[r.spares%len(ways)]
	way.began, r.spares, r.cutOffSince = now, r.spares+1, now
	return way, true
}

// waysToLeader lists the spares that could be opened. It is empty if the link
// to the newest leader works, or is about to.
func (r *routes) waysToLeader(now time.Time) (ways []*link) {
	var newest door.Status
	for _, l := range r.links {
		if r.live(l, now) && l.status.Leader != 0 && l.status.Term >= newest.Term {
			newest = l.status
		}
	}
	if r.leaderOnly || r.served(newest.Term, now) {
		return nil
	}
	var redials []*link
	for _, l := range r.links {
		switch live := r.live(l, now); {
		case live && !l.joined && l.status.Replica == newest.Leader:
			return nil // it has won the election, and is getting ready
		case l.spare || l.dropped:
		case l.joined && l.status.Term >= newest.Term:
			redials = append(redials, &link{door: l.door, spare: true}) // the fault may be this connection's alone
		case live && l.status.Leader == newest.Leader && newest.Leader != 0:
			ways = append(ways, &link{door: l.door, spare: true, passTo: newest.Leader})
		}
	}
	slices.SortFunc(ways, func(a, b *link) int { return a.door - b.door })
	return append(ways, redials...)
}
