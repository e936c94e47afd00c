package validator

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// base is the recorded state from which the validator works, and when a head last named it.
type base struct {
	epoch       uint64
	root        chain.StateRoot
	height      uint64
	retractions int
	// Since a newer record, so many parts up to that have been wanted for so many blocks, of which a replica lacked some.
	wanted, stalled int
}

// stalledBlocks is how long a recovery waits for parts that a newer record has made needless.
const stalledBlocks = 4

// keepBase moves the base to the newest recorded state. But after a record the replicas of a chain that records now and then
// keep the state before, and the inboxes since, for a window. A recovery that has begun goes on with those for as long as they
// come. A replica whose own ledger is behind does not keep them, and may be the only one that the validator can reach.
func (f *follower) keepBase() {
	old, c := f.base, f.constants
	now := base{epoch: f.agenda.recorded, root: f.agenda.state, height: f.news.Newest.Height, retractions: f.news.Retractions}
	stillKept := c.RecordEpochs > 0 && old.height > 0 && old.epoch < now.epoch && now.height < old.height+c.Window && old.retractions == now.retractions
	if stillKept && old.stalled < stalledBlocks && f.states[now.epoch] == nil && !f.refuted.bars(now.epoch) {
		return
	}
	if f.base = now; now.epoch != old.epoch || now.root != old.root {
		f.pruned, f.hashesAll = kept{}, false
		maps.DeleteFunc(f.suspects, func(epoch uint64, _ bool) bool { return epoch <= now.epoch })
		f.endSearch()
	}
}

// noteStall follows each new block that is heard of, so the time for which the validator is cut off does not count.
func (f *follower) noteStall() {
	b := &f.base
	if wanted, lacked := f.downloads.Backlog(f.agenda.recorded); lacked && wanted == b.wanted {
		b.stalled++
	} else {
		b.wanted, b.stalled = wanted, 0
	}
}

// search looks for the base's state, which is not held.
func (f *follower) search() {
	if f.stopSearch != nil || !f.maySpawn() || f.searching.Load() {
		return
	}
	epoch, root, older := f.base.epoch, f.base.root, maps.Clone(f.states)
	// No vote rests on this state's money, so its own terms are not worth a wait. If in doubt it counts too little, and raises no false alarm.
	mayHavePurses := f.constants == nil || f.constants.Kernel()
	f.searching.Store(true)
	f.stopSearch = f.spawn(func(ctx context.Context) func() error {
		defer f.searching.Store(false)
		found, err := f.findState(ctx, epoch, root, older)
		if err == nil {
			found.balances = f.supply.Of(found.State, mayHavePurses)
		}
		return func() error {
			if err == nil && epoch == 0 && root != f.manifest.Start {
				// A thief has passed it off as the first state. The disk may still be reading found, so a copy is changed.
				doubted := *found
				doubted.trusted = math.MaxUint64
				found = &doubted
			}
			f.states[epoch], f.stopSearch = found, nil
			return err
		}
	})
}

func (f *follower) endSearch() {
	if f.stopSearch != nil {
		f.stopSearch()
		f.stopSearch = nil
	}
}

// save writes the state after an epoch to the disk, if it is held and is not there yet.
func (f *follower) save(epoch uint64) {
	if held := f.states[epoch]; held != nil && !held.saved {
		f.distrustUncompared(epoch) // The next process will not have those.
		saved := *f.states[epoch]
		saved.saved, f.states[epoch] = true, &saved
		f.file(epoch, stateFile).Save(saved.records)
	}
}

// dropSpent lets go of the states after the base that neither the ledger needs, nor the run of a lacking epoch.
// One that has yet to be compared with the ledger's stays, while there is room.
func (f *follower) dropSpent(lacking []uint64) {
	for epoch := range f.states {
		idle := epoch > f.base.epoch && !f.agenda.needs(epoch) && !slices.Contains(lacking, epoch+1)
		if idle && (f.agenda.reaches(f.base.epoch) || len(f.states) > 2*chain.MaxUnpaid) {
			f.dropState(epoch)
		}
	}
}

// kept says which files are left on the disk: the states before one epoch, all from the base on, but no history from before the newest confirmed epoch.
type kept struct{ before, base, confirmed uint64 }

// dropOlder lets go of what comes before the base, but for the states from which a check may have to begin.
func (f *follower) dropOlder(owesACheck bool) {
	keep := kept{base: f.base.epoch, confirmed: f.agenda.Confirmed}
	if owesACheck {
		keep.before = f.states[keep.base].trusted
	}
	if keep == f.pruned {
		return
	}
	f.pruned = keep
	// Memory has room for only one of them, and a check from the oldest covers the others.
	oldest := slices.Min(slices.Collect(maps.Keys(f.states)))
	maps.DeleteFunc(f.states, func(e uint64, _ *state) bool { return e < keep.base && (e != oldest || e >= keep.before) })
	f.prune(func(e uint64, kind string) bool {
		switch kind {
		case stateFile:
			return keep.before <= e && e < keep.base
		case historyFile:
			return e <= keep.base || e < keep.confirmed
		}
		return e <= keep.base
	})
}
