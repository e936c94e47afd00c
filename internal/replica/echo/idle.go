package echo

import (
	"sync"
	"time"
)

// While nothing is disputed or unpaid, no round ends and a tick counts for nothing. Probes then only serve the operator's alerts,
// so an idle replica sends a tenth of them. A flood could hide between so few. So until every probe that is remembered has
// been sent at the full rate, a round counts only if every seat has finished its turn. journal/idle-probes.md has the options.

const (
	// idleEvery is the average time between an idle replica's probes to a peer. It leaves enough for leastLosses to be one in lossShare.
	idleEvery = memory / (leastLosses * lossShare)
	// idleAfter keeps the full rate on a chain that has work every few blocks.
	idleAfter = 30 * time.Second
	// wakesIn is how long the prober may be asleep at the idle rate.
	wakesIn = 2 * idleEvery

	// RampUp is how long rounds need every seat, once an idle replica has work again.
	RampUp = wakesIn + memory
)

// idleness says whether the probes are at their idle rate, and when they last were.
type idleness struct {
	mu     sync.Mutex
	idle   bool
	busyAt time.Time // The replica last had work then, or first looked.
	fullAt time.Time // The probes have been at their full rate since then. It is zero if they have always been.
}

// NoteWork is told at each sweep whether a round may have to end, and sets the rate of the probes.
func (p *Prober) NoteWork(now time.Time, busy bool) {
	s := &p.idleness
	s.mu.Lock()
	defer s.mu.Unlock()
	if busy || s.busyAt.IsZero() {
		s.busyAt = now
	}
	idle := now.Sub(s.busyAt) >= idleAfter
	if idle == s.idle {
		return
	}
	s.idle, s.fullAt = idle, now.Add(wakesIn)
	for _, peer := range p.targets {
		peer.mu.Lock()
		peer.tally.idle = idle
		peer.mu.Unlock()
	}
}

// sparse reports whether any probe that is remembered may have been sent at the idle rate.
func (s *idleness) sparse(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idle || now.Sub(s.fullAt) < memory
}
