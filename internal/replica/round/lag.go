package round

import "time"

// A relayed line crosses the leader's link in a tunnel, and whoever holds that link can slow it or delay it by as little as he likes.
// So while such a line has a turn to finish, the leader times its tunnel, with a marker in each sweep, which the follower sends back behind
// whatever the seat has sent. Neither the seat's distance nor its silence shows in that.
//
// The round is then longer by what the tunnel may have cost the turn. If that passes a limit, the tunnel has failed instead, and counts against
// its follower's way. So a delay is either given back or reported. Lag is measured on the round's clock, which does not move while the leader
// is slow or its link is full, so liars cannot make it by loading the leader.
//
// A turn is timed in flights. A flight is all that the seat owes at some moment, and the next begins when the seat itself has answered that.
// Whatever other seats do, a flight crosses the tunnel once each way, so a seat that does not answer is given back the lag of only one.
const (
	// leastLagLimit is the limit for each trip, unless a block's grace is longer. A tunnel's lag does not depend on the block time.
	// It is two round trips to the farthest follower that will do, since a seat chooses how much it sends, and TCP is slow to start.
	leastLagLimit = time.Second
	// mostLagLimits is how many trips add to the limit. A path that needs more than that for a lane is too slow, whatever the reason.
	mostLagLimits = 4
	// seatRate is the link of an honest seat, in bytes a second. The limit grows by the time that it would
	// need for all answers that come meanwhile, so liars who fill one follower's link cannot have its tunnels fail.
	seatRate = 12.5e6
	// tripTime is an honest seat's round trip of 100 ms, and as much again for the sweeps at the follower and the leader, which no marker times.
	tripTime = 200 * time.Millisecond
)

// lag is what a turn's tunnel has cost it.
type lag struct {
	begun  bool
	looked time.Duration // Once it has begun, the round's clock stood at this in the last sweep.
	// sent has the round's clock for each marker of this turn that is away, oldest first. A tunnel that keeps them long fails, which bounds it.
	sent []time.Duration
	// The oldest marker has been away for waited, and some marker has been away for total.
	waited, total time.Duration
	// quickest is the time of the quickest that is back, if any is. The turn's first has none of its answers before it, so no seat can raise this.
	quickest time.Duration
	anyBack  bool

	flights int           // So many have begun, and never more than the turn's trips.
	awaited int           // The current flight lacks so many answers.
	flown   time.Duration // It began this long ago.
	// No marker has been away for more than longest of the current flight. The sum of that for the flights before is earlier.
	longest, earlier time.Duration

	backlog int           // When the turn began, the line still owed so many bytes to the one before.
	excused time.Duration // The limit has grown by this much.
	failed  bool
}

// Timed reports whether a line's tunnel, if it has one, is to be timed now. No clock runs on parts.
func (r *Rounds) Timed(l *Line) bool {
	t := &l.seat.turn
	return r.phase == listening && t.line == l && r.waitsFor(t)
}

func (r *Rounds) waitsFor(t *turn) bool {
	return t.round == r.number && t.line != nil && t.left+t.owed > 0 && !t.Questions[0].ForPart() && !t.lag.failed
}

// Marked is called in each sweep for each line that is Timed, when a marker has been sent behind its questions. It is told how many
// earlier ones are still away, and how many bytes of answers the sweep has read from all seats. It reports whether the tunnel has now failed.
//
// If only one were away at a time, a path could hold an answer from just after one had passed until the next was due.
func (r *Rounds) Marked(l *Line, away, answerBytes int) (failed bool) {
	g := &l.seat.turn.lag
	if back := len(g.sent) - away; back > 0 {
		g.noteBack(g.looked - g.sent[back-1])
		g.sent = g.sent[back:]
	}
	if len(g.sent) > 0 {
		g.waited = max(g.looked-g.sent[0], 0)
	}
	g.sent = append(g.sent, r.clock)
	return r.Lagged(l, away > 0, answerBytes)
}

// Lagged is Marked once the oldest marker is known. It is told whether that is still away.
func (r *Rounds) Lagged(l *Line, away bool, answerBytes int) (failed bool) {
	t := &l.seat.turn
	g := &t.lag
	passed := max(r.clock-g.looked, 0)
	g.looked = r.clock
	switch {
	case !g.begun:
		g.begun, g.backlog, passed = true, l.owedBefore(t.round), 0
	case away:
		g.waited += passed
		g.total += passed
	default:
		g.noteBack(g.waited)
		g.waited = 0
	}
	g.flown += passed
	g.longest = max(g.longest, min(g.waited, g.flown))
	if g.awaited == 0 && g.flights < tripsFor(t.asked) {
		g.flights, g.awaited, g.flown = g.flights+1, t.owed, 0
		g.longest, g.earlier = 0, g.earlier+g.longest
	}
	g.excused += time.Duration(float64(answerBytes) / seatRate * float64(time.Second))
	g.failed = r.tooFar(t) || r.tooSlow(t)
	return g.failed
}

func (g *lag) noteBack(took time.Duration) {
	if !g.anyBack || took < g.quickest {
		g.quickest, g.anyBack = took, true
	}
}

func (l *Line) owedBefore(round int) (bytes int) {
	for _, d := range l.debts {
		if d.round < round {
			bytes += d.question.MaxSize()
		}
	}
	return bytes
}

func (r *Rounds) lagLimit() time.Duration { return max(r.timing.Grace, leastLagLimit) }

// tooFar keeps a liar from having every round wait long for one follower, at no cost in moves.
// It is blind while a marker may be behind a large turn's late answers.
func (r *Rounds) tooFar(t *turn) bool {
	g := &t.lag
	return g.backlog <= largestMove && min(g.total, 2*g.quickest) > r.lagLimit()+g.excused
}

// tooSlow has a limit that grows with what the tunnel is asked to carry. Otherwise a seat's moves could have a sound one fail.
func (r *Rounds) tooSlow(t *turn) bool {
	limits := min(tripsFor(max(t.asked, t.lag.backlog)), mostLagLimits)
	return t.lag.over(1) > time.Duration(limits)*r.lagLimit()+t.lag.excused
}

// Unheard follows Lagged, and is told how old the last word is that the tunnel's follower has echoed. It reports whether the tunnel has now failed.
//
// Where blocks are quick, the limit on lag is many blocks long, and a follower that has been cut off would stop the ticks for all of them.
// So two blocks are enough if the follower answers neither the marker nor anything else. That is reported like any other failure.
func (r *Rounds) Unheard(l *Line, age time.Duration) (failed bool) {
	g := &l.seat.turn.lag
	g.failed = g.failed || min(g.waited-g.excused, age) >= 2*r.timing.Block
	return g.failed
}

// over is the most that the tunnel has cost, if each flight was held up so many times.
func (g *lag) over(crossings int) time.Duration {
	return min(g.total, time.Duration(crossings)*(g.earlier+g.longest))
}

// tripsFor is how many round trips it takes to be asked for so many bytes. So only real moves and their copies earn a liar more than one.
func tripsFor(bytes int) int {
	trips := 1
	for asked, credit := largestMove, largestMove; asked < bytes; asked += credit {
		trips, credit = trips+1, credit*growth
	}
	return trips
}

// longestLag is how much longer the round must be, for the turns that are not finished. A path can hold up
// a question behind one marker and its answer behind the next, so each flight counts as two crossings.
func (r *Rounds) longestLag(seats []*Seat) (longest time.Duration) {
	for _, s := range seats {
		if t := &s.turn; r.waitsFor(t) {
			longest = max(longest, t.lag.over(2)-r.spare(t))
		}
	}
	return longest
}

// spare is the lag that a turn can bear without a longer round. A round has room for a lane, and a turn that has been asked for less needs
// only its trips and its share of that time. Half of the rest is spare, and the other half is left to the seat. So silence gains a liar little.
func (r *Rounds) spare(t *turn) time.Duration {
	share := float64(t.asked) / float64(r.constants.LaneBytes)
	needed := time.Duration(tripsFor(t.asked))*tripTime + time.Duration(share*float64(r.timing.Round))
	return max(r.timing.Round-needed, 0) / 2
}
