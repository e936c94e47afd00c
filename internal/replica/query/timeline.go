package query

import (
	"cmp"
	"sort"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

// A restore undoes the ledger's last blocks, and others take their heights. Nothing of the undone
// blocks is left, so all that can be said of a cursor follows from its stamp and from the blocks that stand.
// journal/cursors.md has the arguments.

// era is a stretch of blocks between two restores that the replicas were told of.
type era struct{ first, number uint64 }

// timeline is the stamps of the blocks from floor to head.
type timeline struct {
	floor, head uint64
	eras        []era // The oldest comes first, and begins at or below the floor.
	blockTime   time.Duration
	timeOf      func(height uint64) (unixMillis uint64, _ error)
}

func (t timeline) stamp(height uint64) (api.Stamp, error) {
	if height == 0 {
		return api.Stamp{}, nil
	}
	at, err := t.timeOf(height)
	return api.Stamp{Time: at, Era: t.eraOf(height)}, err
}

func (t timeline) eraOf(height uint64) uint64 {
	later := sort.Search(len(t.eras), func(i int) bool { return t.eras[i].first > height })
	return t.eras[max(later-1, 0)].number
}

// endOf is the cursor of a block's end.
func (t timeline) endOf(height uint64) (string, error) {
	stamp, err := t.stamp(height)
	return stamp.Cursor(api.Position{Height: height, Index: api.EndOfBlock}), err
}

// check says where to go back to, unless a cursor's block is one of the timeline's.
func (t timeline) check(height uint64, theirs api.Stamp) (undone *api.Undone, err error) {
	bare := theirs == api.Stamp{}
	shared := height
	if !bare {
		shared, err = t.sharedWith(height, theirs)
	} else if height > 0 && t.eraOf(height) > 0 {
		shared, err = t.sharedWithAny(height)
	}
	switch {
	case err != nil:
	case shared < height:
		undone = &api.Undone{Height: shared, Doubtful: bare}
		undone.BackTo, err = t.endOf(shared)
	case height > t.head:
		err = badCursor()
	}
	return undone, err
}

// sharedWith is a height up to which the history of a block is the timeline's. It is 0 if no kept block is known to be in both.
func (t timeline) sharedWith(height uint64, theirs api.Stamp) (uint64, error) {
	if height <= t.head {
		ours, err := t.stamp(height)
		if err != nil || ours.Time == theirs.Time && (ours.Era == theirs.Era || height < t.eras[0].first) {
			return height, err
		}
		if ours.Era == theirs.Era && ours.Time < theirs.Time {
			return 0, nil // Ours did not replace theirs, so times do not show where they part.
		}
	}
	// A block of their era that is older than theirs came before it, and whatever replaced them is younger.
	var failure error
	older := sort.Search(int(max(min(height, t.head+1), t.floor)-t.floor), func(i int) bool {
		ours, err := t.stamp(t.floor + uint64(i))
		failure = cmp.Or(failure, err)
		return cmp.Or(cmp.Compare(ours.Era, theirs.Era), cmp.Compare(ours.Time, theirs.Time)) >= 0
	})
	if failure != nil || older == 0 {
		return 0, failure
	}
	if last := t.floor + uint64(older) - 1; t.eraOf(last) == theirs.Era {
		return last, nil
	}
	// Their whole era is gone. If it left the first era below where ours does, it has made all its own blocks since that time.
	end, endedAt, err := t.endOfFirstEra()
	if shared := min(end, height-min(height, t.mostBlocks(endedAt, theirs.Time))); shared >= t.floor {
		return shared, err
	}
	return 0, err
}

// sharedWithAny is sharedWith for a bare height above the first restore. That may be of any history which could grow so high before the last.
func (t timeline) sharedWithAny(height uint64) (uint64, error) {
	end, endedAt, err := t.endOfFirstEra()
	if err != nil || end == 0 {
		return 0, err
	}
	restoredAt, err := t.timeOf(t.eras[len(t.eras)-1].first)
	if height-end > t.mostBlocks(endedAt, restoredAt) {
		return height, err
	}
	return end, err
}

// endOfFirstEra is the last block that no restore came before, and its time. Both are 0 if that block is pruned.
func (t timeline) endOfFirstEra() (height, unixMillis uint64, _ error) {
	height = t.head
	if len(t.eras) > 1 {
		height = t.eras[1].first - 1
	}
	if t.eras[0].number > 0 || height < t.floor {
		return 0, 0, nil
	}
	at, err := t.timeOf(height)
	return height, at, err
}

// mostBlocks is more than any ledger makes between two times. Blocks keep a schedule, and missed ones are not made up.
// The slack is for new leaders, which may start early, and for their clocks. One that has gone back bounds nothing.
func (t timeline) mostBlocks(from, to uint64) uint64 {
	if to <= from {
		return 1 << 63
	}
	scheduled := min(to-from, 1<<62) / uint64(max(t.blockTime.Milliseconds(), 1))
	return scheduled + scheduled/16 + 2
}
