package validator

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// awaitMemory holds up an execution while the heap takes over three quarters of the machine's memory. Each epoch can
// change all of the guest's memory, and a thief's heads can name 32 that do. The games of the executed epochs go on,
// and room comes as those are paid, or when true heads come.
// See journal/bugs/bug-1052-a-thiefs-guest-fills-the-memory.md.
func (v *Validator) awaitMemory(ctx context.Context, r *epochJob) {
	full := func() bool {
		heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(heap)
		return heap[0].Value.Uint64() > v.options.Memory/4*3
	}
	for waited := false; v.options.Memory > 0 && ctx.Err() == nil && !r.urgent.Load() && full(); waited = true {
		if runtime.GC(); !full() {
			return
		}
		if !waited {
			v.log.Error("ALARM: memory is nearly used up, and if it runs out a lie could win; give this validator more", "mib", v.options.Memory>>20)
		}
		wait.For(ctx, time.Second)
	}
}

// awaitOldGuest holds up a closed epoch that changes the guest, while the one before is pending. No ledger
// closes such an epoch, and a thief's heads could otherwise have it keep a decoded guest for each.
func (r *epochJob) awaitOldGuest(ctx context.Context, t terms.Epoch) error {
	if r.oldProgram == nil || len(t.Install) == 0 && t.Program == *r.oldProgram {
		return nil
	}
	return r.told.Await(ctx, func(news epochNews) bool { return !news.overlaps })
}

// isUrgent reports whether a run must go on though memory is short. No room could come for the oldest unpaid epoch. A later one
// that is closed has a game, whose budgets would be gone after a wait of a window. So it waits only as long as agreements
// take to make room, unless a single replica tells of it, whose key may be a thief's.
func (f *follower) isUrgent(r *epochJob) bool {
	patience := min(10, f.constants.AbsenceBudget/4)
	overdue := r.closed != nil && f.news.Newest.Height >= r.closedAt+patience
	return r.epoch <= f.agenda.Paid+1 || overdue && len(f.news.PassedBy) > 1
}
