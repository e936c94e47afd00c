package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/replica/clock"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Applications see a block's time, and their clock never falls.
func TestALeaderWhoseClockLeapsAheadGivesItsBlocksTheOthersTime(t *testing.T) { // bug 3321
	simulate(t, func(t *testing.T) {
		g := testGenesis(t, testConstants())
		balances := make([]uint64, len(g.Accounts))
		for i, a := range g.Accounts {
			balances[i] = a.Kestrel
		}
		start, program, err := machine.Genesis(guest.Kernel(), balances)
		must(t, err)
		g.Constants, g.Guest, g.Program, g.Start = kernelConstants(), guest.Kernel(), program, start.Root()
		must(t, g.Finalize())
		c := newCluster(t, g, certify(t, g, 3))
		var fast atomic.Pointer[member]
		for _, m := range c.members {
			m.cfg.wallClock = func() time.Time {
				if fast.Load() == m {
					return time.Now().AddDate(1, 0, 0)
				}
				return time.Now()
			}
		}
		c.startAll()
		cl := c.dial()
		c.blocks(cl, 3)
		leader, _ := c.roles()
		fast.Store(leader)
		for _, b := range c.blocks(cl, 40) {
			if ahead := time.Until(time.UnixMilli(b.Time)); ahead > clock.Tolerance {
				t.Fatalf("block %d is %v ahead", b.Height, ahead)
			}
		}
		if still, _ := c.roles(); still != leader {
			t.Error("the fast one did not lead throughout")
		}
	})
}

func kernelConstants() chain.Constants {
	c := chain.ReferenceContinuous().WithKernel()
	c.BlockTime = testConstants().BlockTime
	return c
}
