package history

import (
	"context"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// restore returns a timeline of as much as the file holds and can vouch for, and the
// state at its last checkpoint. It leaves the file ready to take the rest.
func (h *History) restore(ctx context.Context) (*timeline, *machine.State) {
	e := h.epoch
	tl := newTimeline(e)
	err := h.load(ctx, tl)
	if ctx.Err() != nil {
		return tl, e.start
	}
	state := tl.lastState()
	if len(tl.spans) > 0 && trace.SealOf(&tl.last.registers, state.Node(1), e.Streamed) != trace.Span(tl.last.seal) {
		tl, err = newTimeline(e), errDamaged
		state = tl.lastState()
		e.File.Rewind()
		h.report(0, &tl.last)
	}
	if err != nil {
		e.Log.Warn("computing what the history's file cannot supply", "good_leaves", len(tl.spans)<<e.stretchBits, "error", err)
	}
	return tl, state
}

// load adds the file's records to the timeline, up to the first that is wrong.
// It goes no faster than the inbox arrives.
func (h *History) load(ctx context.Context, tl *timeline) error {
	inputs := newInputDigest(tl.epoch)
	for contents := range tl.File.Records(ctx) {
		r, err := parseRecord(contents)
		switch {
		case err != nil:
			return err
		case tl.complete() || len(r.spans) > tl.stretches()-len(tl.spans) || r.end.read < tl.last.read || r.end.read > abi.MaxMessages:
			return errDamaged
		case r.inputs != inputs.upTo(ctx, r.end.read):
			return errStale
		}
		tl.add(&r.segment)
		h.report(len(tl.spans), &tl.last)
	}
	return nil
}
