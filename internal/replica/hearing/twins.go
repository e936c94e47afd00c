package hearing

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// A twin that freezes, or loses its network, shows no sign until it has missed a turn. If it had the turn at every replica,
// that round would be a tick without the seat's moves. So while both twins are known to work, the replicas with odd places
// prefer one and the others its twin. No seat gets another turn or more credit by this. See journal/two-validators.md.

// forgiveRounds must pass before a validator whose turn has failed is preferred again.
const forgiveRounds = 30

// shareTurns comes before a seat's turn is dealt. It acts only if both twins have just sent votes that go equally far.
func (h *Hearer) shareTurns(s *Seat) {
	if !s.rebacked || len(s.lines) < 2 {
		return
	}
	s.rebacked = false
	first := s.lines[0]
	i := slices.IndexFunc(s.lines, func(l *Line) bool { return l.process != first.process && l.hasBacked })
	if i < 0 {
		return
	}
	twin := s.lines[i]
	if first.lastVote() == 0 || first.lastVote() != twin.lastVote() || max(first.backedIn-twin.backedIn, twin.backedIn-first.backedIn) > 1 {
		return
	}
	if odd := h.Own.Place%2 == 1; odd == (twin.process < first.process) {
		twin.goFirst()
	}
	// Nothing is forgiven while any claim stands, so a twin whose path someone holds still costs a game one turn at most.
	claimed := slices.ContainsFunc(h.call.Games, func(g worklist.Game) bool { return len(g.Claims) > 0 })
	if !claimed && h.round.number-s.failedIn > forgiveRounds {
		s.failed = nil
	}
}

// Validators counts the seat's processes that are connected, and keep up with its votes. One that has hung may stay connected for long.
func (s *Seat) Validators() int {
	const slack = 2 // epochs
	var furthest uint64
	for _, l := range s.lines {
		furthest = max(furthest, l.lastVote())
	}
	var processes []uint32
	for _, l := range s.lines {
		if l.lastVote()+slack >= furthest && !slices.Contains(processes, l.process) {
			processes = append(processes, l.process)
		}
	}
	return len(processes)
}

// lastVote is the newest epoch in the line's vote, or 0.
func (l *Line) lastVote() uint64 {
	if !l.backing.Vote.Valid() {
		return 0
	}
	return l.backing.Vote.Last()
}
