package check

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheDisputeBoundIsTheOneInTheREADME(t *testing.T) {
	if got := disputeBound(chain.Reference()); got != 340 {
		t.Fatalf("it is %d blocks", got)
	}
}

func TestTheBridgePromisesWhatTheCheckerHoldsItTo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(low, high uint64) uint64 { return low + random.Uint64N(high-low+1) }
	for range 100_000 {
		c := chain.Reference()
		c.TraceBits = int(draw(10, 32))
		c.SplitLevels = int(draw(1, 7))
		c.Seats, c.ClaimQuota = draw(1, 400), draw(1, 32)
		c.LaneMoves, c.LaneBytes = draw(1, 2047), draw(80<<10, 128<<draw(10, 16))
		c.EpochBlocks, c.TicksPerMove = draw(1, 3600), draw(1, 5)
		c.CensorshipBudget, c.AbsenceBudget = draw(0, 200), draw(0, 200)
		if ours, theirs := disputeBound(c), c.Bounds().DrillBound; ours != theirs || ours > c.Bounds().DisputeBound {
			t.Fatalf("the checker allows %d blocks, the drills %d, and the bridge promises %d, with %+v", ours, theirs, c.Bounds().DisputeBound, c)
		}
	}
}
