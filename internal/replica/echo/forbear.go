package echo

import "time"

const (
	// leastBorne is longer than memory, so that one burst never moves the lead.
	leastBorne, mostBorne = 8 * time.Second, 2 * time.Minute
	// forgiven is the time after which a replica that has left the lead is as impatient as at first.
	forgiven = 10 * time.Minute
)

// Jammed reports whether rounds are void, or too slow for each block to be a tick.
func (v Verdict) Jammed() bool { return v.Pace < 0.75 }

// Forbearance decides when a leader has borne a jam for long enough. A flood can follow each
// leader, so one that has lately had to leave bears it for twice as long. It reads no clock.
type Forbearance struct {
	first, last time.Time     // The present jam was first and last seen then. They are zero if there is none.
	borne       time.Duration // It bears a jam for this long, or for leastBorne if that is more.
	spent       time.Time     // It last found that it had borne enough then.
	leaving     bool          // That was in this term.
}

// Spent takes one look at the link of a leader, and reports whether it should hand over.
func (f *Forbearance) Spent(now time.Time, jammed bool, blockTime time.Duration) bool {
	// One moment of jam spoils a round, so a jam is over only when a whole round has had none.
	if now.Sub(f.last) > blockTime+time.Second {
		f.first = time.Time{}
	}
	if now.Sub(f.spent) > forgiven {
		f.borne = 0
	}
	if !jammed {
		return false
	}
	if f.first.IsZero() {
		f.first = now
	}
	f.last = now
	if now.Sub(f.first) < max(f.borne, leastBorne) {
		return false
	}
	f.spent, f.leaving = now, true
	return true
}

// Follow says that the replica does not lead.
func (f *Forbearance) Follow() {
	if f.leaving {
		f.borne = min(2*max(f.borne, leastBorne), mostBorne)
	}
	f.first, f.leaving = time.Time{}, false
}
