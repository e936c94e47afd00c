package query

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

// A restore undoes the ledger's last blocks, and others take their heights. Nothing of the undone
// blocks is left, so all that can be said of a cursor follows from its stamp and from the blocks that stand.
// journal/cursors.md has the arguments.

// timeline is the stamps of the blocks from floor to head.
type timeline struct {
	floor, head uint64
	runs        []run // The oldest comes first, and begins at or below the floor.
	resuming    bool  // The next run has begun, and has yet to make a block.
	asking      bool  // A peer may yet tell where the oldest run began.
	blockTime   time.Duration
	timeOf      func(height uint64) (unixMillis uint64, _ error)
}

func (t timeline) stamp(height uint64) (api.Stamp, error) {
	if height == 0 {
		return api.Stamp{}, nil
	}
	at, err := t.timeOf(height)
	return stretchFrom(height, t.runOf(height)).Stamp(at), err
}

func (t timeline) runOf(height uint64) consensus.Position {
	later := sort.Search(len(t.runs), func(i int) bool { return t.runs[i].First > height })
	return t.runs[max(later-1, 0)].position()
}

// reaches has, for each run, the highest block that any history can have had before that began.
// Only one history grows at a time, so the others grew only while this one's majority was down.
func (t timeline) reaches() []uint64 {
	reaches, highest := make([]uint64, len(t.runs)), uint64(0)
	for i, r := range t.runs {
		highest = max(highest, r.First-1) + r.Missed
		reaches[i] = highest
	}
	return reaches
}

// stretches has, for each run, what the cursors of its blocks say beside the time.
func (t timeline) stretches() (all []*api.Stretch) {
	for _, r := range t.runs {
		all = append(all, stretchFrom(r.First, r.position()))
	}
	return all
}

func stretchFrom(first uint64, at consensus.Position) *api.Stretch {
	s := &api.Stretch{First: first, Era: at.Era(), Run: 1 + at.Outages()}
	if at.AfterOutage() {
		s.Past = api.Past_PAST_OUTAGE
	}
	return s
}

func (t timeline) keptStretches() []*api.Stretch {
	all := t.stretches()
	return all[slices.Index(all, api.StretchAt(all, t.floor)):]
}

// endOf is the cursor of a block's end.
func (t timeline) endOf(height uint64) (string, error) {
	stamp, err := t.stamp(height)
	return stamp.Cursor(api.Position{Height: height, Index: api.EndOfBlock}), err
}

// check says where to go back to, unless a cursor's block is one of the timeline's.
func (t timeline) check(height uint64, theirs api.Stamp) (undone *api.Undone, err error) {
	bare := theirs == api.Stamp{}
	var shared uint64
	if !bare {
		shared, err = t.sharedWith(height, theirs)
	} else {
		shared = t.sharedWithAny(height)
	}
	switch {
	case err != nil:
	case shared < height && bare && t.asking:
		err = connect.NewError(connect.CodeUnavailable, errors.New("the replica is asking its peers which heights a restore has left in doubt"))
	case shared < height:
		if undone, err = t.backTo(shared, bare); bare {
			undone.NotBefore = t.notBefore(height)
		}
	case height > t.head && t.resuming:
		err = connect.NewError(connect.CodeUnavailable, errors.New("the ledger has yet to make its first block after an outage, so it cannot place this cursor"))
	case height > t.head:
		err = badCursor()
	}
	return undone, err
}

func (t timeline) backTo(shared uint64, doubtful bool) (*api.Undone, error) {
	if shared < t.floor {
		shared = 0
	}
	cursor, err := t.endOf(shared)
	return &api.Undone{BackTo: cursor, Height: shared, Doubtful: doubtful}, err
}

// sharedWith is a height up to which the history of a block is the timeline's.
func (t timeline) sharedWith(height uint64, theirs api.Stamp) (uint64, error) {
	if height <= t.head {
		ours, err := t.stamp(height)
		if err != nil || ours.Time == theirs.Time && (ours.Era == theirs.Era || height < t.runs[0].First) {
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
	last := t.floor + uint64(older) - 1
	if ours := t.runOf(last); ours.Era() == theirs.Era && !ours.AfterOutage() && theirs.Past == api.Past_PAST_UNBROKEN {
		return last, nil // An era has only one first run.
	}
	// Their run may have begun anywhere. But they can have made blocks of their own only since that one, or during our outages.
	lastAt, err := t.timeOf(last)
	shared := min(last, height-min(height, t.mostBlocks(lastAt, theirs.Time)))
	if theirs.Time <= lastAt {
		shared = 0 // A clock that has gone back bounds nothing.
	}
	return t.beforeOutages(shared, last), err
}

// beforeOutages takes a height that some history had reached when one of our blocks was made, and takes off what it may have made during our outages until then.
func (t timeline) beforeOutages(shared, ours uint64) uint64 {
	for i, reach := range slices.Backward(t.reaches()) {
		if r := t.runs[i]; r.First <= ours && shared <= reach {
			shared = min(r.First-1, shared-min(shared, r.Missed))
		}
	}
	return shared
}

// sharedWithAny is sharedWith for a bare height, which may be of any history that could grow so high.
func (t timeline) sharedWithAny(height uint64) uint64 {
	shared := t.beforeOutages(height, height)
	if era := t.runOf(height).Era(); era > 0 && era < t.runOf(t.head).Era() { // A later restore may have lost any history that began with the first.
		first := t.runs[slices.IndexFunc(t.runs, func(r run) bool { return r.position().Era() > 0 })].First
		shared = min(shared, first-1)
	}
	return shared
}

// notBefore is a block of ours that is no younger than any history's block at a height. Where those part does not matter.
func (t timeline) notBefore(height uint64) uint64 {
	for i, reach := range t.reaches() {
		if r := t.runs[i]; height <= reach && r.Guessed {
			return 0
		} else if height <= reach {
			return min(height, r.First-1)
		}
	}
	return min(height, t.head)
}

// clearOfRestores reports whether the chain has a height, and no restore that the replicas were told of can have lost it.
// A feed goes on from such a height, since a restore of which they were not told looks just like a power cut.
func (t timeline) clearOfRestores(height uint64) bool {
	t.runs = slices.Clone(t.runs)
	for i := 1; i < len(t.runs); i++ {
		if t.runs[i].position().Era() == t.runs[i-1].position().Era() {
			t.runs[i].Missed = 0
		}
	}
	return height <= t.head && t.sharedWithAny(height) == height
}

// mostBlocks is more than any ledger makes between two times. Blocks keep a schedule, and missed ones are not made up.
// The slack is for new leaders, which may start early, and for their clocks.
func (t timeline) mostBlocks(from, to uint64) uint64 {
	scheduled := min(to-min(to, from), 1<<48) / uint64(max(t.blockTime.Milliseconds(), 1))
	return scheduled + scheduled/16 + 2
}
