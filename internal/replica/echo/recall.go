package echo

import (
	"slices"
	"time"
)

// A burst harms a connection for long after it has ended, since TCP backs off. So no such connection is trusted to recover.
// The replica recalls its seats: it hangs up on all of them, and counts no round until each has had the time to call again.
// The burst then says nothing about any connection that is left, and is forgiven.
//
// A burst on the way to one peer needs no recall, if other peers vouch for the same time. Any other loss counts as it always does.
// proofs/recall is the model, and journal/recalls.md has the reasons.

// Recall decides when a replica hangs up on its seats, and how long it waits for them. It reads no clock. One goroutine owns it.
type Recall struct {
	// Takes is how long a seat may need to be back, while nothing is lost.
	Takes time.Duration

	hungUp time.Time // The replica last hung up then.
	began  time.Time // The last wait began then, at a hang-up or a start.
	// The probes have been clean since cleanFrom, and the wait ends at until if they stay so.
	cleanFrom, until time.Time
}

// Advice is what a look at the probes asks of the seats' port.
type Advice struct {
	HangUp bool // Every playing connection must be reset now.
	Stand  bool // The link may be cut at this moment, or has been and is yet to be recalled. The round's clock must stand.
}

// Begin starts a wait. A replica that has just begun to admit seats needs one too.
func (r *Recall) Begin(now time.Time) { r.began, r.cleanFrom, r.until = now, now, now.Add(r.Takes) }

// Waits reports whether a seat may have yet to call.
func (r *Recall) Waits(now time.Time) bool { return now.Before(r.until) }

// AfterBurst reports whether the last wait began with a hang-up.
func (r *Recall) AfterBurst() bool { return r.began.Equal(r.hungUp) }

// Stalled takes out of the wait some time up to now, in which the replica served nobody.
func (r *Recall) Stalled(now time.Time, lasted time.Duration) {
	if lasted = min(lasted, now.Sub(r.began)); r.Waits(now.Add(-lasted)) {
		r.until = r.until.Add(lasted)
	}
}

// Shut starts the wait afresh at a time when no seat could connect. That may be known only just after the wait has ended.
func (r *Recall) Shut(now time.Time) {
	if r.Waits(now.Add(-prompt)) {
		r.cleanFrom, r.until = now, now.Add(r.Takes)
	}
}

// Hindered does the same at a time when calls were slow. It gives up once the seats have had as long as a loss is remembered.
func (r *Recall) Hindered(now time.Time) {
	if now.Sub(r.began) <= memory {
		r.Shut(now)
	}
}

// Look forgives the bursts that may be forgiven, and begins a recall if that would let rounds count again.
// A wait is never cut short by another recall, or frequent bursts would let no seat connect at all.
func (r *Recall) Look(p *Prober, now time.Time) (a Advice) {
	for _, peer := range p.targets {
		peer.mu.Lock()
		peer.tally.recalls = true
		peer.mu.Unlock()
	}
	r.keepClean(p, now)
	if !r.Waits(now) && p.needsRecall(now) {
		r.hungUp, a.HangUp = now, true
		r.Begin(now)
	}
	p.forgive(now, r.hungUp)
	a.Stand = !p.shows(func(t *tally) bool { return !t.silent(now) && t.sound(now) })
	return a
}

// keepClean starts the wait afresh after losses that are far too few to void a round, since they may have been aimed at the calls.
// The last of the wait's probes are judged just after it has ended. It gives up when Hindered does.
func (r *Recall) keepClean(p *Prober, now time.Time) {
	judged := now.Add(-prompt)
	if !r.Waits(judged) || judged.Before(r.cleanFrom) || now.Sub(r.began) > memory || p.vouched(r.cleanFrom, r.until, now) {
		return
	}
	r.cleanFrom, r.until = judged, judged.Add(r.Takes)
}

// needsRecall reports whether bursts are all that keeps the link from counting as sound.
func (p *Prober) needsRecall(now time.Time) bool {
	return slices.ContainsFunc(p.targets, func(peer *peer) bool { return len(peer.bursts(now)) > 0 }) &&
		!p.shows(func(t *tally) bool { return t.sound(now) }) &&
		p.verdictBy(func(t *tally) time.Duration { return t.tripIfForgiven(now) }).Pace > 0
}

// forgive takes out each burst unless some of it came after the last hang-up, at a time for which too few peers vouch.
func (p *Prober) forgive(now, hungUp time.Time) {
	for _, peer := range p.targets {
		for _, b := range peer.bursts(now) {
			if b.from.Before(hungUp) {
				b.from = hungUp
			}
			if b.to.Before(hungUp) || now.Sub(b.to) > prompt && p.vouched(b.from, b.to, now) {
				peer.mu.Lock()
				peer.tally.forgive(b)
				peer.mu.Unlock()
			}
		}
	}
}

func (p *peer) bursts(now time.Time) []burst {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tally.bursts(now)
}

func (p *Prober) vouched(from, to, now time.Time) bool {
	return p.shows(func(t *tally) bool { return t.vouches(from, to, now) })
}

// shows reports whether the peers and beacons that pass a test are enough to speak for the link.
func (p *Prober) shows(sound func(*tally) bool) bool {
	trip := func(t *tally) time.Duration {
		if sound(t) {
			return prompt
		}
		return lostAfter
	}
	v := judgePeers(readBy(p.peers, trip))
	if len(p.beacons) > 0 {
		v = withBeacons(v, p.readBeacons(trip))
	}
	return v.Pace > 0
}
