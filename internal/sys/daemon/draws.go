package daemon

import (
	"math"
	"time"
)

// Heavy callers are served cheapest first, so a user is never served while enough hosts are cheaper, and no
// ranking by address can tell him from them. So while the port is swamped, it turns away at once those whom it
// would not reach, and lets a few of them in by lot. A user who keeps trying then waits for a time that grows
// only with the flood's calls a second, however many hosts they come from.

const (
	// The port is swamped once heavy callers have been waiting, without a break, for swampedAfter.
	swampedAfter = time.Second
	// It then looks through the whole queue once in betweenSweeps.
	betweenSweeps = swampedAfter / 4

	// The winner of a draw goes before every other heavy caller until it has spent prizeCost, which is about two
	// withdrawals. Winners take at most an eighth of the time, which is half of the heavy callers' share and none of the light ones'.
	prizeCost    = 10 * time.Millisecond
	betweenDraws = 8 * prizeCost
	drawnRank    = math.MinInt64
)

// backlog is what the schedule knows of how its queue of heavy callers moves.
type backlog struct {
	since time.Duration // when the queue was last empty

	// reached is the lightAt of the dearest host that it has served of late, and reachedAt is when it did.
	reached, reachedAt time.Duration

	nextDraw, nextSweep time.Duration
}

// serve notes that a heavy caller has got a turn by its host's rank.
func (b *backlog) serve(now time.Duration, h *host) {
	if h.lightAt >= b.reached || now-b.reachedAt > swampedAfter {
		b.reached, b.reachedAt = h.lightAt, now
	}
}

func (s *schedule) swamped(now time.Duration) bool {
	return len(s.heavy) > 0 && now-s.backlog.since >= swampedAfter
}

// hasHope reports whether a newcomer could expect a turn soon. One that cannot is better off trying again, here or at another replica.
// Call rerank first, or a host could be judged dearer than its own waiting calls.
func (s *schedule) hasHope(now time.Duration, c *caller) bool {
	if c.fresh {
		return s.fresh < min(maxFresh*s.turns, maxPlaces/2)
	}
	// The head of the queue counts by its rank and not by its host, since the winner of a draw may be dearer than anyone.
	return !s.swamped(now) || c.host.lightAt <= max(s.backlog.reached, s.heavy[0].rank)+rankLag
}

// dropHopeless puts out those who were let in on a hope that proved false, unless they have got as far as a request.
// A flood can raise such hopes at will, by pausing. Whoever waits on one takes part in no draw until his client gives up.
func (s *schedule) dropHopeless(now time.Duration) {
	if !s.swamped(now) || now < s.backlog.nextSweep {
		return
	}
	s.backlog.nextSweep = now + betweenSweeps
	s.rerank()
	var hopeless []*caller
	for _, c := range s.heavy {
		if c.began == c.came && now-c.since >= swampedAfter && !c.drawn() && !s.hasHope(now, c) {
			hopeless = append(hopeless, c)
		}
	}
	for _, c := range hopeless {
		s.evict(c)
	}
}

// draw reports whether a newcomer who was to be turned away has won a draw, and has room.
func (s *schedule) draw(now time.Duration, c *caller) bool {
	if !s.swamped(now) || now < s.backlog.nextDraw {
		return false
	}
	stranger := &host{came: now - betweenStays} // The winner may put out whomever a host that is new could.
	stranger.setCost(now, 0)
	if !s.makeRoom(now, 1, stranger) {
		return false
	}
	// The time of the next draw is secret, so that nobody can call just then.
	s.backlog.nextDraw = now + betweenDraws/2 + time.Duration(s.random.Int64N(int64(betweenDraws)))
	c.prize, c.fresh = prizeCost, false
	return true
}

// drawn reports whether a caller is spending its prize. A dear call could cost far more than that in one turn.
func (c *caller) drawn() bool { return c.prize > 0 && !c.dear }
