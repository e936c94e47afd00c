package ledger

// Timeliness is how a seat's votes stand, as operators and users are shown it. No rule reads it.
type Timeliness struct {
	Voted uint64 // the newest epoch on which it has a vote that counts
	// OwedTicks have ended since the close of the epoch after that one. The ledger counts only as far as the grace.
	OwedTicks uint64
	// OwedBlocks have ended since that close, or since the oldest that the ledger keeps. They are never fewer than the ticks.
	OwedBlocks uint64
	Awaited    bool
	LateTicks  uint64 // the counted ticks since the last in which it was not late
	Tokens     uint64 // the whole ones in its bucket
}

// Timeliness returns a function that describes any seat. It holds until the ledger changes, and the played terms must have votes.
func (l *Ledger) Timeliness() func(Seat) Timeliness {
	reach, awaited, bucket := l.Reaches(), l.Awaited(), l.Played().WaitBucket()
	return func(s Seat) Timeliness {
		t := Timeliness{Voted: reach(s.Voter), Awaited: awaited(s), LateTicks: s.Silent, Tokens: bucket.Tokens(s.Spent)}
		if owed := l.epoch(max(t.Voted+1, l.epochs[0].Number)); owed.ClosedAt > 0 {
			t.OwedBlocks = l.Height() - owed.ClosedAt
		}
		for t.OwedTicks < bucket.Grace && l.overdue(t.OwedTicks+1) > t.Voted {
			t.OwedTicks++
		}
		return t
	}
}
