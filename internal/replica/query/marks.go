package query

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
)

// A cursor with no stamp may have the mark of its run; see api.Mark. That shows a restore of which the replicas were not told.

// checkForHistory is check for a cursor that may have a mark. It passes only what cannot be of another history.
func (t timeline) checkForHistory(height uint64, stamp api.Stamp, mark api.Mark) (*api.Undone, error) {
	switch {
	case t.belies(mark, height):
		shared := min(t.sharedWithAny(height), t.beforeOutages(height, t.head)) // Their block may be older than ours, or younger.
		if shared == height {
			shared = 0 // No other history had the time, so a clock has gone back.
		}
		return t.backTo(shared, false)
	case t.singlesOut(mark, height) && !t.runOf(height).AfterOutage(): // Images that are put back twice begin two runs of one number.
		return nil, nil //nolint:nilnil // Nothing is undone.
	}
	return t.check(height, stamp)
}

// checkForFeed also passes what only a restore with no flag can have lost, if that looks just like a power cut.
func (t timeline) checkForFeed(height uint64, stamp api.Stamp, mark api.Mark) (*api.Undone, error) {
	if stamp == (api.Stamp{}) && !t.belies(mark, height) && (t.singlesOut(mark, height) || t.clearOfRestores(height)) {
		return nil, nil //nolint:nilnil // Nothing is undone.
	}
	return t.checkForHistory(height, stamp, mark)
}

// markAt is zero unless the timeline knows the run of a height.
func (t timeline) markAt(height uint64) api.Mark {
	if height < t.runs[0].First || height > t.head {
		return api.Mark{}
	}
	return stretchFrom(height, t.runOf(height)).Mark()
}

// belies reports whether a height is of another run than its mark says. On a chain that has had only one, zeros are mere padding.
func (t timeline) belies(mark api.Mark, height uint64) bool {
	ours := t.markAt(height)
	return mark != api.Mark{} && ours != api.Mark{} && mark != ours && t.runOf(t.head).Outages() > 0
}

// singlesOut reports whether a mark is that of a height's run, and of none that the timeline knows in an earlier era.
func (t timeline) singlesOut(mark api.Mark, height uint64) bool {
	era := t.runOf(height).Era()
	return mark != api.Mark{} && mark == t.markAt(height) &&
		!slices.ContainsFunc(t.stretches(), func(s *api.Stretch) bool { return s.Era < era && s.Mark() == mark })
}
