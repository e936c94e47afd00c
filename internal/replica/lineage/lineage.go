// Package lineage keeps the runs of a replica's blocks for good, so that it can tell its history from any other after it has pruned them.
//
// The runs are a function of the blocks, so all replicas come to have the same. Each keeps them in a file, which
// backups copy, and a replica whose own record does not reach back to block 1 asks its peers for theirs.
package lineage

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

// LeastOutage is how late a block must be to begin a new run though no boot gate saw an outage. Images that include
// memory pass no gate, so the time that they lost is their only trace. An election takes far less.
const LeastOutage = 10 * time.Second

// blocks is those that a replica keeps.
type blocks struct {
	floor, head uint64
	blockTime   time.Duration
	timeOf      func(height uint64) (unixMillis uint64, _ error)
	// positionOf may have to read a whole block, so it is asked about few.
	positionOf func(height uint64) (consensus.Position, error)
}

func last(l api.Lineage) api.Run {
	if len(l) == 0 {
		return api.Run{}
	}
	return l[len(l)-1]
}

// cut ends a lineage at one of its blocks.
func cut(l api.Lineage, height, unixMillis uint64) api.Lineage {
	l = slices.Clone(l[:slices.Index(l, l.RunAt(height))+1])
	l[len(l)-1].Last, l[len(l)-1].Ended = height, unixMillis
	return l
}

// confirmed returns as much of a lineage as leads to one of the blocks. It may be of a history that has been lost since,
// or be ahead of the blocks, or end before them.
func (b blocks) confirmed(l api.Lineage) (_ api.Lineage, failure error) {
	if len(l) == 0 {
		return nil, nil
	}
	low, high := max(b.floor, l[0].First), min(b.head, last(l).Last)
	if low > high {
		return nil, nil
	}
	parted := func(height uint64) bool {
		at, err := b.timeOf(height)
		failure = cmp.Or(failure, err)
		r := l.RunAt(height)
		return l.Has(api.BlockName{Height: height, BlockTag: api.BlockTag{Time: at, Era: r.Era}}) != api.Stands || height == r.Last && at != r.Ended
	}
	if parted(high) {
		if high = low + uint64(sort.Search(int(high-low), func(i int) bool { return parted(low + uint64(i)) })) - 1; high < low {
			return nil, failure
		}
	}
	if failure != nil || high == last(l).Last {
		return l, failure
	}
	at, err := b.timeOf(high)
	return cut(l, high, at), err
}

// extended adds at most so many of the blocks to a lineage that they have confirmed. An empty one begins at the floor.
func (b blocks) extended(l api.Lineage, most uint64) (api.Lineage, error) {
	from := max(last(l).Last+1, b.floor)
	if from > b.head {
		return l, nil
	}
	to := min(b.head, from+most-1)
	l = slices.Clone(l)
	for from <= to {
		position, until, err := b.sameOutages(last(l), from, to)
		for first := from; from <= until && err == nil; from++ {
			var at uint64
			at, err = b.timeOf(from)
			r := last(l)
			if len(l) == 0 || from == first && r.Outages != position.Outages() || at < r.Ended || at-r.Ended > uint64((b.blockTime+LeastOutage).Milliseconds()) {
				l = append(l, api.Run{First: from, Began: at, Era: position.Era(), Outages: position.Outages()})
			}
			l[len(l)-1].Last, l[len(l)-1].Ended = from, at
		}
		if err != nil {
			return nil, err
		}
	}
	return l, nil
}

// sameOutages finds the last of some blocks that follows as many outages as the first, which comes after a run.
func (b blocks) sameOutages(before api.Run, from, to uint64) (first consensus.Position, until uint64, err error) {
	newest, err := b.positionOf(b.head)
	if err != nil || newest.Outages() == before.Outages { // The count never falls, so no block need be read.
		return newest, to, err
	}
	first, err = b.positionOf(from)
	same := sort.Search(int(to-from), func(i int) bool {
		p, failure := b.positionOf(from + 1 + uint64(i))
		err = cmp.Or(err, failure)
		return p.Outages() != first.Outages()
	})
	return first, from + uint64(same), err
}

// joined has an older record of a history make up for the start that a newer one lacks.
func joined(older, newer api.Lineage) api.Lineage {
	if len(newer) == 0 {
		return older
	}
	start := newer[0]
	if len(older) == 0 || older[0].First >= start.First ||
		older.Has(api.BlockName{Height: start.First, BlockTag: api.BlockTag{Time: start.Began, Era: start.Era}}) != api.Stands {
		return newer
	}
	return append(cut(cut(older, start.First, start.Began), start.Last, start.Ended), newer[1:]...)
}
