package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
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

// A validator of edition 4 may take 6 s to call again, so there the ticks must stop while three replicas have just started.
func TestFollowersThatRestartInTurnCostNoTick(t *testing.T) { // bug 2600
	for name, play := range map[string]struct {
		inTurn int
		rules  uint64
		ticks  bool
	}{
		"all four":                     {4, 5, true},
		"all four in edition 4":        {4, chain.ProgressRules, false},
		"always the same in edition 4": {1, chain.ProgressRules, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				constants := testConstants()
				constants.BlockTime, constants.EpochBlocks, constants.Rules = chain.Duration(2*time.Second), 5, play.rules
				c := startCluster(t, 5, constants)
				leader, followers := c.roles()
				cl := c.dial(leader)
				_, err := cl.Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1})) // Nobody plays the seat, so it stays unpaid.
				must(t, err)
				c.blocks(cl, 7)
				for i := range 6 {
					m := followers[i%play.inTurn]
					m.stop()
					c.start(m)
					next := time.After(2 * time.Second)
					c.awaitServing(m, true)
					<-next
				}
				if lost := slices.DeleteFunc(c.blocks(cl, 13)[7:], func(b *chain.Block) bool { return b.Tick }); play.ticks != (len(lost) == 0) {
					t.Errorf("%d of 6 blocks are no tick", len(lost))
				}
			})
		})
	}
}

func TestRestartsThatWaitUntilItIsSafeToStopCostNoTick(t *testing.T) { // bug 2703
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.BlockTime, constants.EpochBlocks = chain.Duration(2*time.Second), 5
		c := startCluster(t, 5, constants)
		leader, followers := c.roles()
		cl := c.dial(leader)
		_, err := cl.Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1})) // Nobody plays the seat, so it stays unpaid.
		must(t, err)
		c.blocks(cl, 6)
		for _, m := range followers {
			advice, err := upkeep.Advise(c.ctx, c.dial(), upkeep.Stop{Replica: uint64(slices.Index(c.members, m) + 1)})
			if err != nil || !advice.Safe {
				t.Fatalf("%s: %+v, %v", m.name, advice, err)
			}
			m.stop()
			c.start(m)
			c.awaitServing(m, true)
		}
		if lost := slices.DeleteFunc(c.blocks(cl, 13)[7:], func(b *chain.Block) bool { return b.Tick }); len(lost) > 0 {
			t.Errorf("%d of 6 blocks are no tick", len(lost))
		}
	})
}
