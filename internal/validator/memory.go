package validator

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// awaitMemory holds up an execution while the heap takes over three quarters of the machine's memory. Each epoch can
// change all of the guest's memory, and a thief's heads can name 32 that do. The games of the executed epochs go on,
// and room comes as those are paid, or when true heads come. The oldest unpaid epoch never waits, since no room could come.
// See journal/bug-1052-a-thiefs-guest-fills-the-memory.md.
func (v *Validator) awaitMemory(ctx context.Context, r *run) {
	full := func() bool {
		heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(heap)
		return heap[0].Value.Uint64() > v.options.Memory/4*3
	}
	for waited := false; v.options.Memory > 0 && ctx.Err() == nil && !r.oldest.Load() && full(); waited = true {
		if runtime.GC(); !full() {
			return
		}
		if !waited {
			v.log.Error("ALARM: memory is nearly used up, so later epochs wait and a lie could win them; give this validator more", "mib", v.options.Memory>>20)
		}
		wait.For(ctx, time.Second)
	}
}
