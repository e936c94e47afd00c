package history

import (
	"context"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// restore returns an archive of as much as the file holds and can vouch for, and the
// state at its last checkpoint. It leaves the file ready to take the rest.
func (h *History) restore(ctx context.Context) (*archive, *machine.State) {
	e := h.epoch
	a := newArchive(e)
	err := h.load(ctx, a)
	if ctx.Err() != nil {
		return a, e.start
	}
	state := a.lastState()
	if len(a.spans) > 0 && state.Root() != trace.StateRoot(a.last.seal) {
		a, err = newArchive(e), errDamaged
		state = a.lastState()
		e.File.Rewind()
		h.report(0, &a.last)
	}
	if err != nil {
		e.Log.Warn("computing what the history's file cannot supply", "good_leaves", len(a.spans)<<e.stretchBits, "error", err)
	}
	return a, state
}

// load adds the file's records to the archive, up to the first that is wrong.
// It goes no faster than the inbox arrives.
func (h *History) load(ctx context.Context, a *archive) error {
	inputs := newInputDigest(a.epoch)
	for contents := range a.File.Records(ctx) {
		r, err := parseRecord(contents)
		switch {
		case err != nil:
			return err
		case a.complete() || len(r.spans) > a.stretches()-len(a.spans) || r.end.read < a.last.read || r.end.read > abi.MaxMessages:
			return errDamaged
		case r.inputs != inputs.upTo(ctx, r.end.read):
			return errStale
		}
		a.add(&r.segment)
		h.report(len(a.spans), &a.last)
	}
	return nil
}
