package echo

import "time"

// A leader's probes take a megabit a second of each follower's link, which may be all that one has. But the leader needs
// only a majority. So a follower whose probes meet a queue is rested while enough of the others' do not: it is probed seldom.
//
// A flood could hide between so few probes. So a follower that rests counts as lost, and goes on doing so until it has
// been probed often for as long as a probe is remembered. To rest one can therefore slow the clock, and never hasten it.

const (
	// reviewEvery is how often a replica decides which peers rest.
	reviewEvery = 50 * time.Millisecond
	// A rest lasts at least as long as the memory of the probes. One that soon follows another lasts four times as long, up to longestRest.
	longestRest = 2 * time.Minute
)

// rest says whether a peer is spared. The zero value is that of a peer which never was.
type rest struct {
	resting bool
	since   time.Time     // It began or ceased to rest then.
	lasts   time.Duration // Its last rest was to last so long.
}

func (r rest) begin(now time.Time) rest {
	if now.Sub(r.since) > longestRest {
		r.lasts = 0
	}
	return rest{resting: true, since: now, lasts: min(max(4*r.lasts, memory), longestRest)}
}

// counts reports whether the peer has not rested within the memory of the probes.
func (r rest) counts(now time.Time) bool { return !r.resting && now.Sub(r.since) >= memory }

// reading is what is known of one peer at some moment.
type reading struct {
	trip    time.Duration
	crowded bool
	near    bool
	rest    rest
}

// judgeRested is judge, with the pace taken only from the peers that count.
func judgeRested(peers []reading, now time.Time) Verdict {
	var all, counted []time.Duration
	for _, p := range peers {
		trip := p.trip
		all = append(all, trip)
		if !p.rest.counts(now) {
			trip = lostAfter
		}
		counted = append(counted, trip)
	}
	return Verdict{Pace: judge(counted).Pace, Sound: judge(all).Sound}
}

// planRests returns each peer's rest from now on. One whose rest is over and whose link is free is tried again, so that
// it is ready if another fails. They all are as soon as the clock slows, since any of them may then be needed.
func planRests(peers []reading, mayRest bool, now time.Time) []rest {
	free := 0
	for _, p := range peers {
		if !p.crowded && p.rest.counts(now) {
			free++
		}
	}
	allNeeded := !mayRest || judgeRested(peers, now).Pace < 1
	rests := make([]rest, len(peers))
	for i, p := range peers {
		rests[i] = p.rest
		switch {
		case p.rest.resting && (allNeeded || !p.crowded && now.Sub(p.rest.since) >= p.rest.lasts):
			rests[i] = rest{since: now, lasts: p.rest.lasts}
		case !p.rest.resting && !allNeeded && p.crowded && free >= needed(len(peers)):
			rests[i] = p.rest.begin(now)
		}
	}
	return rests
}

// needed is how many of so many peers make a majority with this replica.
func needed(peers int) int { return (peers + 1) / 2 }
