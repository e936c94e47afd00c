package replica

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestALeaderThatRestartsJustBeforeABlockLeavesNoGapOfFourSeconds(t *testing.T) { // bug 2602
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.BlockTime = chain.Duration(2 * time.Second)
		c := startCluster(t, 1, constants) // A sole replica is sure to lead again.
		m, cl := c.members[0], c.dial()
		c.blocks(cl, 3)
		time.Sleep(1900 * time.Millisecond)
		m.stop()
		time.Sleep(400 * time.Millisecond)
		c.start(m)
		started := time.Now()
		c.awaitServing(m, true)
		blocks := c.blocks(cl, 7)
		if gap := blocks[3].Time - blocks[2].Time; gap > 4000 {
			t.Errorf("the gap is %d ms", gap)
		}
		// For all that the replica knows, its wall clock has leapt, and the last tick was just before its start.
		for _, b := range blocks[3:] {
			if after := b.Time - started.UnixMilli(); b.Tick && after < 2000 {
				t.Errorf("block %d is a tick, %d ms after the start", b.Height, after)
			}
		}
		if !blocks[6].Tick {
			t.Error("the ticks do not resume")
		}
	})
}
