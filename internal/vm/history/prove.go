package history

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// Prove puts every leaf from one position up to another before the judge, and
// returns the first refusal that it meets. A refusal means that the interpreter
// and the judge disagree, and that a dispute at that leaf would be lost.
func (h *History) Prove(ctx context.Context, from, to uint64) error {
	if err := h.Wait(ctx); err != nil || from >= to {
		return err
	}
	h.mustHold(to-1, 0)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var workers sync.WaitGroup
	var taken atomic.Uint64
	for range h.epoch.Cores {
		workers.Go(func() {
			for ctx.Err() == nil {
				frame := from&^trace.FrameSteps + (taken.Add(1)-1)*trace.FrameLeaves
				if frame >= to {
					return
				}
				if err := h.proveInFrame(max(from, frame), min(to, frame+trace.FrameLeaves)); err != nil {
					fail(err)
				}
			}
		})
	}
	workers.Wait()
	return context.Cause(ctx)
}

func (h *History) proveInFrame(from, to uint64) error {
	inputs := h.Inputs()
	for at, witness := range h.result.witnesses(from, to) {
		if err := judge.Check(inputs, at, h.Base(at), h.Span(at, 0), witness); err != nil {
			return fmt.Errorf("the judge refuses leaf %d: %w", at, err)
		}
	}
	return nil
}
