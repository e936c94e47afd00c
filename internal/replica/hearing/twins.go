package hearing

import "slices"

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
