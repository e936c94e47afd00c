package echo

import (
	"slices"
	"time"
)

// A burst is a run of lost probes that is too long for its peer to count as sound. It has ended once a later probe has an echo.
// Like any loss it counts for as long as it is remembered, unless it is forgiven. recall.go says when it may be.
type burst struct {
	first, end uint64    // It has the probes from the first number up to the second.
	from, to   time.Time // The first and the last of them were sent then.
}

// silentAfter is how long an echo may be overdue before the clock stands. With the trip that a cut may take
// to show, it is within the 340 ms that a round has to spare. So no round ends in a cut that began during a seat's turn.
const silentAfter = 150 * time.Millisecond

const (
	// leastBurst is more probes than a peer loses in a row to a queue that they fill themselves.
	leastBurst = 15
	// longestCut is how long a peer may be silent before its probes back off.
	longestCut = 1200 * time.Millisecond
)

// bursts lists those that have ended and are not forgiven. Probes that back off are too few to tell a burst from other losses.
func (t *tally) bursts(now time.Time) []burst {
	if t.backedOff(now) {
		return nil
	}
	return t.runs()
}

// runs lists what would be bursts if the probes had not backed off.
func (t *tally) runs() (found []burst) {
	allowed, start := max(t.allowed(), leastBurst), 0
	for i, p := range t.probes {
		if p.echoes == 0 && !p.forgiven {
			continue
		}
		if i-start > allowed && p.echoes > 0 {
			found = append(found, burst{t.first + uint64(start), t.first + uint64(i), t.probes[start].sent, t.probes[i-1].sent})
		}
		start = i + 1
	}
	return found
}

func (t *tally) forgive(b burst) {
	for number := max(b.first, t.first); number < b.end; number++ {
		t.probes[number-t.first].forgiven = true
	}
}

// justCut reports whether the newest losses look like a short cut, which is no congestion. If they counted as that, cuts that
// come every few seconds would keep the probes backed off for good. Only a replica that recalls its seats tells them apart.
func (t *tally) justCut(now time.Time) bool {
	if !t.recalls {
		return false
	}
	if newest := t.newestEchoed(); t.silent(now) {
		return newest >= 0 && now.Sub(t.probes[newest+1].sent) < longestCut
	}
	recent := func(at time.Time) bool { return now.Sub(at) < prompt+congestionWindow }
	return slices.ContainsFunc(t.runs(), func(b burst) bool { return recent(b.to) }) ||
		slices.ContainsFunc(t.probes, func(p probe) bool { return p.forgiven && recent(p.sent) })
}

// tripIfForgiven is what trip would be without the bursts.
func (t *tally) tripIfForgiven(now time.Time) time.Duration {
	other := *t
	other.probes = slices.Clone(t.probes)
	for _, b := range t.bursts(now) {
		other.forgive(b)
	}
	return other.trip(now)
}

// sound counts a burst against the peer as soon as it has ended, which is before its probes count as lost.
func (t *tally) sound(now time.Time) bool { return len(t.bursts(now)) == 0 && t.trip(now) < lostAfter }

// silent reports whether the echoes have stopped coming. It goes by the newest, so a long path is not silent for its length.
func (t *tally) silent(now time.Time) bool {
	i := t.newestEchoed()
	return i < 0 || i+1 < len(t.probes) && now.Sub(t.probes[i+1].sent)-t.probes[i].trip >= silentAfter
}

// newestEchoed returns the index of the newest probe that has an echo, or -1.
func (t *tally) newestEchoed() int {
	i := len(t.probes) - 1
	for i >= 0 && t.probes[i].echoes == 0 {
		i--
	}
	return i
}

// vouches reports whether the peer was probed in full between two times, and hardly any of those probes was lost or late.
// One whose echo is not yet due counts as sound.
func (t *tally) vouches(from, to, now time.Time) bool {
	if len(t.probes) == 0 || t.probes[0].sent.After(from) || t.backedOff(now) {
		return false
	}
	bad := 0
	for _, p := range t.probes {
		if !p.sent.Before(from) && !p.sent.After(to) && (p.tripAt(now) > prompt || p.echoes > 1) {
			bad++
		}
	}
	return bad <= leastLosses
}
