package echo

import (
	"math"
	"slices"
	"time"
)

// Probes and echoes take 8 Mbit/s of each of five replicas' links, which may be more than one has. So they back off, as TCP does:
// they drop to a trickle whenever the path is congested, and then double until they are at their full rate again.
// They stay at a trickle while their trains show the path too narrow to count.
//
// A flood could hide between so few probes. So the peer counts as lost until it has been probed in full for as long as a probe is
// remembered. And backing off begins only for a peer that counts as lost already, so a queue that passes never stops the clock.

const (
	// These are the average times between two probes to a peer, at the full rate and at the least.
	often, seldom = 10 * time.Millisecond, often << doublings
	doublings     = 6
	// Each rise that ends in congestion makes the next one slower.
	quickestDoubling, slowestDoubling = 300 * time.Millisecond, 2400 * time.Millisecond
	// Congestion is judged by the probes that were sent in so long a time.
	congestionWindow = 400 * time.Millisecond
)

// backOff sets the rate of the probes from now on.
func (t *tally) backOff(now time.Time) {
	if !t.backedOff(now) {
		t.doublesIn = quickestDoubling
	}
	if t.congested(now) && !t.justCut(now) {
		if t.backedOff(now) && t.halvings < doublings-1 { // Their rise may be the cause.
			t.doublesIn = min(2*t.doublesIn, slowestDoubling)
		}
		t.fullRateAt = now.Add(doublings * t.doublesIn)
	}
	t.halvings = max(t.fullRateAt.Sub(now), 0).Seconds() / t.doublesIn.Seconds()
}

// every is the average time between two probes.
func (t *tally) every() time.Duration {
	every := time.Duration(float64(often) * math.Exp2(t.halvings))
	if t.idle {
		return max(every, idleEvery)
	}
	return every
}

// backedOff reports whether any probe that is remembered was sent at less than the full rate.
func (t *tally) backedOff(now time.Time) bool { return now.Sub(t.fullRateAt) < memory }

// congested goes by the newest probes whose echoes are due. A long path is not congested for its length.
//
// A quarter of them is enough while too many are lost. After that it takes three quarters, which is as long a
// burst as would stop a clock that runs. Otherwise far shorter bursts could keep one from ever starting again.
func (t *tally) congested(now time.Time) bool {
	limit, sent, late := max(prompt, t.quickest.trip+prompt/2), 0, 0
	for _, p := range slices.Backward(t.probes) {
		age := now.Sub(p.sent)
		if sent > 0 && age > limit+congestionWindow {
			break
		}
		if age > limit {
			sent++
			if p.echoes == 0 || p.trip > limit {
				late++
			}
		}
	}
	return 4*late > sent && t.measuredTrip(now) == lostAfter || 4*late > 3*sent && t.backedOff(now) || t.narrowTrip() == lostAfter
}

// noteQuickest keeps the path's length for a minute, so that a queue which stands does not pass for it.
func (t *tally) noteQuickest(p probe) {
	if p.trip <= t.quickest.trip || p.sent.Sub(t.quickest.sent) > time.Minute {
		t.quickest = p
	}
}
