package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A fast leader gives its blocks the others' time, so by its own clock every block is late.
func TestALeaderWhoseClockIsFastTellsOfNoOutage(t *testing.T) { // bug 3420
	simulate(t, func(t *testing.T) {
		g := testGenesis(t, testConstants())
		start, program, err := machine.Genesis(guest.Kernel(), g.Balances())
		must(t, err)
		g.Constants, g.Guest, g.Program, g.Start = chain.ReferenceContinuous().WithKernel(), guest.Kernel(), program, start.Root()
		must(t, g.Finalize())
		c := newCluster(t, g, certify(t, g, 3))
		// The leader's clock is the process's, so it is the others that are set.
		var fast atomic.Pointer[member]
		for _, m := range c.members {
			m.cfg.wallClock = func() time.Time {
				if leader := fast.Load(); leader != nil && leader != m {
					return time.Now().Add(-time.Minute)
				}
				return time.Now()
			}
		}
		c.startAll()
		s := &witnessedStream{votingStream: votingStream{stream: &stream{duel: &duel{cluster: c}}}}
		s.name(1, 2, 3)
		s.awaitList(1)
		leader, _ := c.roles()
		fast.Store(leader)
		time.Sleep(40 * time.Second)
		status := s.status()
		if outages := heightsOf(c.blocks(c.dial(), status.Height), every[chain.Outage]); len(outages) > 1 || status.Witnessing.WaitTicks > 0 {
			t.Errorf("%d blocks tell of an outage, and the wait has %d ticks left", len(outages), status.Witnessing.WaitTicks)
		}
	})
}
