package check

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheDisputeBoundIsTheOneInTheREADME(t *testing.T) {
	if got := disputeBound(chain.Reference()); got != 320 {
		t.Fatalf("it is %d blocks", got)
	}
}

func TestTheBridgePromisesWhatTheCheckerHoldsItTo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := chain.Reference()
		draw := func(name string, low, high uint64) uint64 { return rapid.Uint64Range(low, high).Draw(t, name) }
		c.TraceBits = int(draw("trace_bits", 10, 32))
		c.SplitLevels = int(draw("split_levels", 1, 7))
		c.Seats, c.ClaimQuota = draw("seats", 1, 400), draw("claim_quota", 1, 32)
		c.LaneMoves, c.LaneBytes = draw("lane_moves", 1, 2047), draw("lane_bytes", 128<<10, 8<<20)
		c.EpochBlocks, c.TicksPerMove = draw("epoch_blocks", 1, 3600), draw("ticks_per_move", 1, 5)
		c.CensorshipBudget, c.AbsenceBudget = draw("censorship_budget", 0, 200), draw("absence_budget", 0, 200)
		if ours, theirs := disputeBound(c), c.Bounds().DisputeBound; ours != theirs {
			t.Fatalf("the checker allows %d blocks, and the bridge promises %d", ours, theirs)
		}
	})
}
