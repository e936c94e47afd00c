package partclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Outstanding is the most calls that a downloader has outstanding at one source.
const Outstanding = 4

const (
	// A part counts as unasked again once this many others have arrived since it was
	// asked for. Otherwise a replica that hangs with an inbox's first part would keep
	// every message from being executed until the last had been downloaded.
	overtakenBy = 100

	// A source that lacks a part is asked for it again after lackPause, and a
	// millisecond more for each part that is wanted. So it hears of one part ten
	// times a second, and never gets more than a thousand such questions in a second.
	lackPause = 100 * time.Millisecond

	// A source whose call has failed is asked for nothing during failurePause.
	failurePause = 200 * time.Millisecond
)

// schedule decides which source is asked for which part. It does no I/O, and
// it is told the time, which it uses only to ask again and never to give up.
type schedule struct {
	outstanding int // A source may have so many calls.

	sources []sourceState
	wants   []*want // These have not arrived, and are in order of need.
	arrived uint64  // This counts the parts that have.
}

type sourceState struct {
	calls     int // This many have not returned.
	restUntil time.Time
}

// want is a part that one download needs.
type want struct {
	id      parts.ID
	owing   int    // This many sources have been asked for it, and have not answered.
	askedAt uint64 // This is the schedule's count of arrivals when it was last asked for.
	at      []dealings
}

// dealings are what has passed between one source and one want.
type dealings struct {
	owes      bool
	last      reply
	declined  int // The source has lacked the part, or sent a false one, this many times.
	notBefore time.Time
}

// reply is how a call ended.
type reply int

const (
	failed reply = iota
	lacked
	lied
	supplied
)

// turn puts inboxes after all else, and older ones before newer. That is the order in which they can be used:
// none can be executed without the state, and the epoch headers of all that were confirmed after it.
func (w *want) turn() uint64 {
	if w.id.Kind != parts.OfInbox {
		return 0
	}
	return w.id.Epoch
}

// add wants some parts.
func (s *schedule) add(ids []parts.ID) []*want {
	added := make([]*want, len(ids))
	for i, id := range ids {
		added[i] = &want{id: id, at: make([]dealings, len(s.sources))}
	}
	s.wants = append(s.wants, added...)
	slices.SortStableFunc(s.wants, func(a, b *want) int { return cmp.Compare(a.turn(), b.turn()) })
	return added
}

// drop stops wanting some parts. Calls for them count until they return.
func (s *schedule) drop(unwanted func(*want) bool) { s.wants = slices.DeleteFunc(s.wants, unwanted) }

// ask chooses the next part to ask of a source, if it may be asked for any.
//
// It takes the most needed part that no source owes. If there is none, it takes one
// that the fewest owe, so that no source can hold a download up by hanging. What this
// source has declined comes last, so that parts which nobody has cannot crowd out the rest.
func (s *schedule) ask(source int, now time.Time) (*want, bool) {
	if state := s.sources[source]; state.calls == s.outstanding || now.Before(state.restUntil) {
		return nil, false
	}
	busy := s.sources[source].calls >= Outstanding // Its further calls are not spent on copies.
	var best *want
	for _, w := range s.wants {
		if d := w.at[source]; d.owes || now.Before(d.notBefore) || busy && s.awaited(w) > 0 {
			continue
		}
		if best == nil || cmp.Or(w.at[source].declined-best.at[source].declined, s.awaited(w)-s.awaited(best)) < 0 {
			best = w
		}
	}
	if best == nil {
		return nil, false
	}
	s.sources[source].calls++
	best.owing++
	best.at[source].owes, best.askedAt = true, s.arrived
	return best, true
}

// awaited is how many sources can still be expected to send a part.
func (s *schedule) awaited(w *want) int {
	if s.arrived-w.askedAt >= overtakenBy {
		return 0
	}
	return w.owing
}

// abandoned ends a call for a part that is no longer wanted, however it went.
func (s *schedule) abandoned(source int) { s.sources[source].calls-- }

// answered ends any other call. Unless the source supplied the part, it returns how long
// it will be before that source may be asked for it again.
func (s *schedule) answered(source int, w *want, how reply, now time.Time) (pause time.Duration) {
	d := &w.at[source]
	s.sources[source].calls--
	w.owing--
	d.owes, d.last = false, how
	switch how {
	case supplied:
		s.arrived++
		s.drop(func(other *want) bool { return other == w })
		return 0
	case lacked:
		d.declined++
		pause = lackPause + time.Duration(len(s.wants))*time.Millisecond
		d.notBefore = now.Add(pause)
		return pause
	case lied:
		d.declined++
	}
	s.sources[source].restUntil = now.Add(failurePause)
	return failurePause
}

// lacking counts the sources whose last answer about a part was that they lack it.
func (w *want) lacking() (sources int) {
	for _, d := range w.at {
		if d.last == lacked {
			sources++
		}
	}
	return sources
}
