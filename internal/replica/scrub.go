package replica

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/datadir"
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
	for pause := scrubBlocks*r.blockTime - r.scrubsAhead; wait.For(ctx, pause); {
		start := time.Now()
		round(ctx)
		pause = min(max(scrubBlocks*r.blockTime, scrubShare*time.Since(start)), mostScrubBlocks*r.blockTime)
	}
	return nil
}

// scrubsAhead is how much sooner a replica scrubs than the first. Replicas that start together would otherwise
// all scrub, and write their first snapshots, during the same block, and no majority would be free to commit it promptly.
func scrubsAhead(replica uint64, blockTime time.Duration) time.Duration {
	return time.Duration((replica-1)%10) * 2 * blockTime
}

// scrubData reads the stores in the data directory. Each of them mends what it finds.
func (r *Replica) scrubData(ctx context.Context) {
	r.member.Scrub()
	r.supply.Store().Scrub(ctx)
	if wantsSnapshot := r.applied.Archive.Scrub(ctx); wantsSnapshot {
		r.applied.SnapshotSoon()
	}
}

func (r *Replica) disk() *api.Disk {
	status, health := r.member.Status(), r.applied.Archive.Health()
	var gaps []*api.Gap
	for _, gap := range r.applied.Archive.Gaps() {
		gaps = append(gaps, &api.Gap{First: gap.First, Last: gap.Last})
	}
	return &api.Disk{
		Lost: status.Lost || health.Lacking > 0 || !r.supply.Store().Whole(), BlocksLacking: health.Lacking, BlocksFetched: health.Fetched,
		DamageFound: status.Damage + health.Damage + r.supply.Store().Damaged(), Scrubs: health.Scrubs, Floor: r.applied.Archive.Floor(),
		Gaps: gaps, Refusing: r.room.Refusing(), NearlyFull: r.room.NearlyFull(), Full: r.room.OwnDiskFull(),
	}
}

func (r *Replica) scrubGenesis(ctx context.Context) {
	if damage := r.genesis.Scrub(ctx, r.member.Peers(), r.chain); damage != nil {
		r.applied.Archive.Found(datadir.InGenesis, damage)
	}
}
