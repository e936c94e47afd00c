package validator

import (
	"context"
	"maps"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A validator that was away takes the recorded state on the ledger's word, so that it can defend the next epoch at once.
// If it still has the state before that one, in memory or on its disk, it then executes the recorded epoch too, only to
// raise the alarm if the two ends differ. The older state stays on the disk until then, so a restart begins the check again.

// owesACheck reports whether it holds the recorded state on the ledger's word alone, and may yet be able to check it.
func (f *follower) owesACheck() bool {
	computed := f.states[f.recorded].start != chain.StateRoot{}
	return f.recorded > 0 && !computed && !f.checked && f.alarm == nil
}

// startCheck starts whichever step of the check comes next, unless one is under way.
func (f *follower) startCheck() {
	epoch, inputs := f.recorded, f.news.Newest.Recorded
	maps.DeleteFunc(f.states, func(e uint64, _ *state) bool { return e+1 < epoch })
	if f.runs[epoch] != nil || f.stopSearch != nil || f.searching.Load() || !f.maySpawn() {
		return
	}
	f.prune(func(e uint64, _ string) bool { return e+1 < epoch })
	if start := f.states[epoch-1]; start != nil && start.Root() == inputs.Start {
		f.startRun(epoch, tidings{inputs.Inbox, true, 0, f.news.Retractions}, false)
		return
	}
	f.searching.Store(true)
	f.stopSearch = f.spawn(func(ctx context.Context) func() error {
		defer f.searching.Store(false)
		start := f.readState(ctx, epoch-1, inputs.Start)
		return func() error {
			f.stopSearch, f.checked = nil, start == nil
			if start == nil {
				f.log.Info("lacks the state before the recorded one, so it takes that on the ledger's word", "epoch", epoch)
			} else {
				f.states[epoch-1] = start
			}
			return nil
		}
	})
}

// readState returns nil unless the disk holds all of a state.
func (v *Validator) readState(ctx context.Context, epoch uint64, root chain.StateRoot) *state {
	saved := v.readParts(ctx, epoch)
	index, err := parts.DecodeIndex(root, saved[parts.IndexOf(root)])
	if err != nil {
		return nil
	}
	for _, id := range index.IDs() {
		if saved[id] == nil {
			return nil
		}
	}
	assembled, err := machine.Assemble(index, func(id parts.ID) []byte { return saved[id] })
	if err != nil {
		return nil
	}
	return newState(assembled)
}
