package round

import "time"

// A relayed line crosses the leader's link in a tunnel, and whoever holds that link can slow it or delay it by as little as he likes.
// So while such a line has a turn to finish, the leader times its tunnel, with one marker after another that the follower sends back behind
// whatever the seat has sent. Neither the seat's distance nor its silence shows in that.
//
// The round is then longer by what the tunnel may have cost the turn. If that passes a limit, the tunnel has failed instead, and counts against
// its follower's way. So a delay is either given back or reported. Lag is measured on the round's clock, which does not move while the leader
// is slow or its link is full, so liars cannot make it by loading the leader.
const (
	// leastLagLimit is the limit unless a block's grace is longer. A tunnel's lag does not depend on the block time.
	leastLagLimit = time.Second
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
	// The current marker has been away for waited. All of the turn's have been for total, and none for more than longest.
	waited, total, longest time.Duration
	excused                time.Duration // The limit has grown by this much.
	failed                 bool
}

// Timed reports whether a line's tunnel, if it has one, is to be timed now. No clock runs on parts.
func (r *Rounds) Timed(l *Line) bool {
	t := &l.seat.turn
	return r.phase == listening && t.line == l && r.waitsFor(t)
}

func (r *Rounds) waitsFor(t *turn) bool {
	return t.round == r.number && t.line != nil && t.left+t.owed > 0 && !t.Questions[0].ForPart() && !t.lag.failed
}

// Lagged is called in each sweep for each line that is Timed. It is told whether the tunnel's marker is still
// away, and how many bytes of answers the sweep has read from all seats. It reports whether the tunnel has now failed.
func (r *Rounds) Lagged(l *Line, away bool, answerBytes int) (failed bool) {
	t := &l.seat.turn
	g := &t.lag
	passed := max(r.clock-g.looked, 0)
	g.looked = r.clock
	if !away || !g.begun {
		g.waited, passed, g.begun = 0, 0, true
	}
	g.waited += passed
	g.total += passed
	g.longest = max(g.longest, g.waited)
	g.excused += time.Duration(float64(answerBytes) / seatRate * float64(time.Second))
	// Even a turn of one trip counts as two here, so that no liar can have every round wait long for one follower.
	g.failed = g.over(max(t.trips(), 2)) > max(r.timing.Grace, leastLagLimit)+g.excused
	return g.failed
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

// over is the most that the tunnel has cost in so many crossings.
func (g *lag) over(crossings int) time.Duration {
	return min(g.total, time.Duration(crossings)*g.longest)
}

// trips is how many round trips it takes to be asked as much as this turn has been. So only real moves and their copies earn a liar more than one.
func (t *turn) trips() int {
	trips := 1
	for asked, credit := largestMove, largestMove; asked < t.asked; asked += credit {
		trips, credit = trips+1, credit*growth
	}
	return trips
}

// longestLag is how much longer the round must be, for the turns that are not finished. A path can hold up
// a question behind one marker and its answer behind the next, so each trip counts as two crossings.
func (r *Rounds) longestLag(seats []*Seat) (longest time.Duration) {
	for _, s := range seats {
		if t := &s.turn; r.waitsFor(t) {
			longest = max(longest, t.lag.over(2*t.trips())-r.spare(t))
		}
	}
	return longest
}

// spare is the lag that a turn can bear without a longer round. A round has room for a lane, and a turn that has been asked for less needs
// only its trips and its share of that time. Half of the rest is spare, and the other half is left to the seat. So silence gains a liar little.
func (r *Rounds) spare(t *turn) time.Duration {
	share := float64(t.asked) / float64(r.constants.LaneBytes)
	needed := time.Duration(t.trips())*tripTime + time.Duration(share*float64(r.timing.Round))
	return max(r.timing.Round-needed, 0) / 2
}
