package echo

import (
	"cmp"
	"errors"
	"time"
)

const (
	// leastBorne is longer than memory, so that one burst never moves the lead.
	leastBorne, mostBorne = 8 * time.Second, 2 * time.Minute
	// forgiven is the time after which a replica that has left the lead is as impatient as at first.
	forgiven = 10 * time.Minute
)

// Jammed reports whether rounds are void, or too slow for each block to be a tick.
func (v Verdict) Jammed() bool { return v.Pace < 0.75 }

var errLost = errors.New("probes to most replicas are lost; is the link flooded, or is UDP between the seats' ports dropped? " +
	"If only a private network joins those, set beacons")

// NeedsEverySeat reports whether the pace is 0 only because no beacon is named. The seats can then vouch for a round, but only all together.
func (v Verdict) NeedsEverySeat() bool { return errors.Is(v.Lacks, ErrNoBeacon) }

// Halt says why the probes allow a leader with this verdict no tick at all. It is nil if they do allow some.
func (v Verdict) Halt() error {
	if v.Pace > 0 {
		return nil
	}
	return cmp.Or(v.Lacks, errLost)
}

// Stall decides when a replica is to say that the game stands still. It reads no clock.
type Stall struct {
	since time.Time // It has seemed so since then. It is zero if it does not.
}

// stallLasts leaves a replica that has just started the time to read its peers' cards, and a leader's successor the time to say that it is prompt.
const stallLasts = 3 * askEvery

// Look takes one look at the link, and returns why no tick can be made, or nil. A follower's
// own link stops nothing, unless no other replica could do better, so that its leader cannot either.
func (s *Stall) Look(now time.Time, v Verdict, leading, anotherIsPrompt bool) error {
	if v.Halt() == nil || !leading && anotherIsPrompt {
		s.since = time.Time{}
		return nil
	}
	if s.since.IsZero() {
		s.since = now
	}
	if now.Sub(s.since) < stallLasts {
		return nil
	}
	return v.Halt()
}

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
