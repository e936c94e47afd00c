package echo

import (
	"cmp"
	"errors"
	"time"
)

var errLost = errors.New("probes to most replicas are lost; is the link flooded, or is UDP between the seats' ports dropped? " +
	"If only a private network joins those, set beacons")

// NeedsEverySeat reports whether the probes show no flood but could have missed one, since no beacon is named or they
// have lately been few. The seats can then vouch for a round, but only all together.
func (v Verdict) NeedsEverySeat() bool {
	return errors.Is(v.Lacks, ErrNoBeacon) || v.sparse && v.Pace > 0
}

// Halt says why the probes void every round of a replica with this verdict. It is nil if they do not.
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

// stallLasts leaves a replica that has just started the time to read its peers' cards.
const stallLasts = 3 * askEvery

// Look takes one look at the link, and returns why no tick can be made, or nil. A replica's
// own link stops nothing while others can hear the seats.
func (s *Stall) Look(now time.Time, v Verdict, anotherIsPrompt bool) error {
	if v.Halt() == nil || anotherIsPrompt {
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
