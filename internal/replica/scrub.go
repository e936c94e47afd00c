package replica

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Rounds of scrubbing are scrubBlocks block times apart, or further if they would take more than one part in
// scrubShare of the time. The pause has a limit, or a disk that hung for an hour would go unread for a day.
const (
	scrubBlocks, mostScrubBlocks = 30, 150
	scrubShare                   = 20
)

// keepScrubbing looks for damage, round after round, before a client or a restart meets it.
func (r *Replica) keepScrubbing(ctx context.Context, round func(context.Context)) error {
	var took time.Duration
	for wait.For(ctx, min(max(scrubBlocks*r.blockTime, scrubShare*took), mostScrubBlocks*r.blockTime)) {
		start := time.Now()
		round(ctx)
		took = time.Since(start)
	}
	return nil
}

// scrubData reads the stores in the data directory. Each of them mends what it finds.
func (r *Replica) scrubData(ctx context.Context) {
	r.member.Scrub()
	r.kept.store.Scrub(ctx)
	if wantsSnapshot := r.applied.archive.Scrub(ctx); wantsSnapshot {
		r.applied.replayCost.Store(alwaysWorthwhile)
	}
}

func (r *Replica) disk() *api.Disk {
	status, health := r.member.Status(), r.applied.archive.Health()
	return &api.Disk{
		Lost: status.Lost || health.Lacking > 0 || !r.kept.store.Whole(), BlocksLacking: health.Lacking, BlocksFetched: health.Fetched,
		DamageFound: status.Damage + health.Damage + r.kept.store.Damaged(), Scrubs: health.Scrubs, Floor: r.applied.archive.Floor(),
	}
}
