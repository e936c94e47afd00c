package query

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
)

// A cursor with no stamp may have the mark of its run; see api.Mark. That shows a restore of which the replicas were not told.

// checkForHistory is check for a cursor that may have a mark. It passes only what cannot be of another history.
func (t timeline) checkForHistory(height uint64, stamp api.Stamp, mark api.Mark) (*api.Undone, error) {
	ours, err := t.markAt(height)
	switch {
	case err != nil && mark != api.Mark{}:
		return nil, err
	case t.belies(mark, ours):
		shared := min(t.sharedWithAny(height), t.beforeOutages(height, t.head)) // Their block may be older than ours, or younger.
		if shared == height {
			shared = 0 // No other history had the time, so a clock has gone back.
		}
		return t.backTo(shared, false)
	case mark.Fits(ours) && t.singlesOut(mark, height) && !t.runOf(height).AfterOutage(): // A later run may share a mark with a lost one.
		return nil, nil //nolint:nilnil // Nothing is undone.
	}
	return t.check(height, stamp)
}

// checkForFeed also passes what only a restore with no flag can have lost, if that looks just like a power cut.
func (t timeline) checkForFeed(height uint64, stamp api.Stamp, mark api.Mark) (*api.Undone, error) {
	ours, err := t.markAt(height)
	if err != nil && mark != (api.Mark{}) {
		return nil, err
	}
	if stamp == (api.Stamp{}) && !t.belies(mark, ours) && (mark.Fits(ours) && t.singlesOut(mark, height) || t.clearOfRestores(height)) {
		return nil, nil //nolint:nilnil // Nothing is undone.
	}
	return t.checkForHistory(height, stamp, mark)
}

// markAt is zero unless the timeline has a block.
func (t timeline) markAt(height uint64) (api.Mark, error) {
	if height < t.floor || height > t.head {
		return api.Mark{}, nil
	}
	at, err := t.timeOf(height)
	return stretchFrom(height, t.runOf(height)).Mark(at), err
}

// belies reports whether a block is of another run than a cursor says. On a chain that has had only one, zeros are mere padding.
func (t timeline) belies(mark, ours api.Mark) bool {
	return mark != api.Mark{} && ours != api.Mark{} && !mark.Fits(ours) && t.runOf(t.head).Outages() > 0
}

// singlesOut reports whether a block's mark is that of no run which the timeline knows in an earlier era.
func (t timeline) singlesOut(mark api.Mark, height uint64) bool {
	era := t.runOf(height).Era()
	return mark != api.Mark{} && !slices.ContainsFunc(t.stretches(), func(s *api.Stretch) bool { return s.Era < era && s.MayHave(mark) })
}
