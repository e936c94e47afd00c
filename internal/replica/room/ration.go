package room

import (
	"math"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/rates"
)

// Full blocks would fill any disk of a sensible size within the retention. So once a disk is tight (tight.go),
// the leader rations users' moves by two token buckets: one for free withdrawals, and one for the rest.
// Needs.ForRations holds a whole retention of those rations, and by then all that came before has been pruned.
//
// An account that has rested needs no token for its free withdrawal, but it still spends one. A rest is as long as
// the bucket needs to serve every account, so the debt never passes one exodus. See journal/rationing-the-disks.md.

// buckets is the state of both. Only a leader spends, and every replica copies it from its peers and stores it, so that it outlives terms and restarts.
type buckets struct {
	Height                 uint64  // This is the last block that spent from them.
	FreeFullAt, PaidFullAt float64 // They will be full again at these heights.
}

// merged has all that either has spent. It leaves out whatever lies beyond the next block, since a restore may have undone that.
func (b buckets) merged(other buckets, next uint64) (all buckets) {
	for _, one := range []buckets{b, other} {
		if one.Height <= next {
			all = buckets{max(all.Height, one.Height), max(all.FreeFullAt, one.FreeFullAt), max(all.PaidFullAt, one.PaidFullAt)}
		}
	}
	return all
}

func (g *Guard) mergeBuckets(other buckets, next uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.buckets = g.buckets.merged(other, next)
}

func (g *Guard) bucketsNow() buckets {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.buckets
}

// Ration is what users may add to the block at a height, which lies in a period of so many blocks.
func (g *Guard) Ration(height, period, periodBlocks uint64) rates.Ration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.rationing {
		return rates.Unrationed
	}
	burst := float64(archive.RationBurst)
	if m := g.own.Load(); m != nil && m.TotalBytes > 0 {
		burst = min(burst, float64(m.TotalBytes)/20/g.needs().Rations.Bytes) // A small disk gives a twentieth of itself to each bucket.
	}
	tokens := func(fullAt, perBlock float64) int {
		return int(max(burst, perBlock) - max(fullAt-float64(height), 0)*perBlock)
	}
	// A withdrawal may have come at the very end of its period, hence one more.
	rest := 1 + uint64(math.Ceil(abi.MaxAccounts/g.needs().Rations.Free/float64(periodBlocks)))
	return rates.Ration{
		Free: tokens(g.buckets.FreeFullAt, g.needs().Rations.Free), Paid: tokens(g.buckets.PaidFullAt, g.needs().Rations.Paid), RestedSince: period - min(period, rest),
	}
}

// Spend notes what the block at a height has left of the ration that it was given.
func (g *Guard) Spend(height uint64, given, left rates.Ration) {
	if given == rates.Unrationed {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.buckets = buckets{
		Height:     height,
		FreeFullAt: max(g.buckets.FreeFullAt, float64(height)) + float64(given.Free-left.Free)/g.needs().Rations.Free,
		PaidFullAt: max(g.buckets.PaidFullAt, float64(height)) + float64(given.Paid-left.Paid)/g.needs().Rations.Paid,
	}
}

// Rationing reports whether the disks are so short of room that users are rationed.
func (g *Guard) Rationing() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rationing
}
