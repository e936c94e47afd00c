package query

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

// timeline is the ledger's history up to its head. It has the time of each block from the floor on, and the runs of the older ones too.
type timeline struct {
	floor, head uint64
	runs        api.Lineage // It is empty while the head is the genesis.
	blockTime   time.Duration
	timeOf      func(height uint64) (unixMillis uint64, _ error)
	pruned      func() error // It makes the error for an answer that lies below the floor.
}

func (t timeline) eraAt(height uint64) uint64 {
	if len(t.runs) == 0 {
		return 0
	}
	return t.runs.RunAt(height).Era
}

// stretches has the eras of the kept blocks.
func (t timeline) stretches() []*api.Stretch {
	all := []*api.Stretch{{First: t.floor, Era: t.eraAt(t.floor)}}
	for _, r := range t.runs {
		if r.First > t.floor && r.Era != all[len(all)-1].Era {
			all = append(all, &api.Stretch{First: r.First, Era: r.Era})
		}
	}
	return all
}

func (t timeline) blockTag(height uint64) (api.BlockTag, error) {
	if height == 0 {
		return api.BlockTag{}, nil
	}
	at, err := t.timeOf(height)
	return api.BlockTag{Time: at, Era: t.eraAt(height)}, err
}

// endOf is the cursor of a block's end.
func (t timeline) endOf(height uint64) (string, error) {
	blockTag, err := t.blockTag(height)
	return blockTag.Cursor(api.Position{Height: height, Index: api.EndOfBlock}), err
}

// check returns two nils if a cursor's block is the ledger's. If it cannot tell, it fails.
func (t timeline) check(at api.Position, theirs api.BlockTag) (*api.Undone, error) {
	standing, bare := t.runs.Has(api.BlockName{Height: at.Height, BlockTag: theirs}), theirs == api.BlockTag{}
	switch {
	case standing == api.Unknown && bare:
		return nil, t.unplaced(at)
	case standing == api.Unknown && at.Height < t.floor:
		return nil, t.pruned()
	case standing == api.Stands && !bare && at.Height >= t.floor:
		// The block itself also shows a restore that was too quick to end a run, or across which the clocks went back.
		ours, err := t.blockTag(at.Height)
		if err != nil || ours == theirs {
			return nil, err
		}
	case standing == api.Stands:
		return nil, nil //nolint:nilnil // Nothing is undone.
	}
	shared := t.sharedWith(at.Height, theirs.Time)
	backTo, err := t.backTo(shared)
	if err != nil {
		return nil, err
	}
	return &api.Undone{BackTo: backTo, Height: api.PositionOf(backTo).Height, Shared: shared}, nil
}

// backTo is the cursor of a block's end, or that of the genesis if the block is pruned.
func (t timeline) backTo(height uint64) (string, error) {
	if height < t.floor {
		return "0", nil
	}
	return t.endOf(height)
}

// unplaced is the error for a bare position that may be of any history.
func (t timeline) unplaced(at api.Position) error {
	if t.runs.Unbroken() == t.head {
		return badCursor() // The chain has had only one history, which is not that long.
	}
	backTo, err := t.backTo(t.runs.Unbroken())
	refusal := &api.Unplaced{BackTo: backTo, Height: t.runs.Unbroken()}
	if err == nil && t.floor <= at.Height && at.Height <= t.head {
		var now api.BlockTag
		now, err = t.blockTag(at.Height)
		refusal.Cursor = now.Cursor(at)
	}
	if err != nil {
		return err
	}
	return refusal.Refusal()
}

// sharedWith is a height up to which the history of a lost block was the ledger's. Nothing of that history is left, so this
// is a lower bound: it made its own blocks only while the ledger stood still, and no faster than the schedule.
// The bound says only how much a client reads again. It never decides whether a cursor is good.
func (t timeline) sharedWith(height, unixMillis uint64) (shared uint64) {
	var unshared uint64
	until := unixMillis
	for _, r := range slices.Backward(t.runs) {
		switch {
		case r.Began > unixMillis:
			continue
		case r.Ended >= until:
			return 0 // Both ran at once, so a clock has gone back, and times bound nothing.
		}
		unshared += t.mostBlocks(until - r.Ended)
		if least := height - min(height, unshared); least <= r.Last {
			shared = least
		}
		until = r.Began
	}
	return shared
}

// mostBlocks is more than any ledger makes in some time, since missed blocks are not made up.
// The slack is for new leaders, which may start early, and for their clocks.
func (t timeline) mostBlocks(millis uint64) uint64 {
	scheduled := min(millis, 1<<48) / uint64(max(t.blockTime.Milliseconds(), 1))
	return scheduled + scheduled/16 + 2
}
