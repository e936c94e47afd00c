package validator

import (
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/merkle"
)

// worstHashesPerStep is the cost of a leaf of the costliest epoch that the
// ledger admits, in batched hashes. kestrel bench commit --worst measures 1.6.
const worstHashesPerStep = 2

// timeHash is the time of one batched hash, in nanoseconds. It takes a few
// milliseconds, and the best of its rounds is safe from a busy start.
func timeHash() float64 {
	const rounds, hashes = 32, 1024
	level := make([]merkle.Hash, 2*hashes)
	best := time.Hour
	for range rounds {
		began := time.Now()
		batchhash.Pairs(level, level)
		best = min(best, time.Since(began))
	}
	return float64(best) / hashes
}

// rebuildTime estimates how long the costliest epoch takes from an empty disk.
func rebuildTime(c chain.Constants, hashNanos float64, cores int) time.Duration {
	return time.Duration(float64(uint64(1)<<c.TraceBits) * worstHashesPerStep * hashNanos / float64(cores))
}

// checkSpeed warns if this machine could not rebuild within the absence budget.
func (v *Validator) checkSpeed() {
	c, nanos := v.Genesis.Constants, timeHash()
	need := rebuildTime(c, nanos, v.Cores).Round(time.Millisecond)
	budget := time.Duration(c.AbsenceBudget) * time.Duration(c.BlockTime)
	log := v.Log.With("cores", v.Cores, "hash_ns", int(nanos), "rebuild", need, "absence_budget", budget)
	if need > budget {
		log.Warn("this machine could not rebuild the costliest epoch within the absence budget; give it more cores")
	} else {
		log.Info("this machine can rebuild the costliest epoch within the absence budget")
	}
}
