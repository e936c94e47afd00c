package replica

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The rates are in the log alone, so a replica that restarts must not answer for a block that it only read from its disk.
func TestEveryReplicaGivesTheLeadersRatesThoughItRestarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.BlockMoves, constants.LaneMoves = 4, 2
		c := startCluster(t, 3, constants)
		crowd := c.dial()
		for range 400 {
			e := c.sign(1, chain.Pay{To: account(2), Amount: 1})
			e.Tip = 5
			go func() { _, _ = crowd.Deliver(c.ctx, e.Sign(secret(1))) }() // Most still wait when the test ends.
		}
		c.awaitBlocks(3)
		for _, restarted := range c.members {
			c.restart(restarted, restarted.disk)
			for _, m := range c.members {
				if going, err := c.dial(m).Rates(c.ctx); err != nil || going.Slot != 6 {
					t.Fatalf("after a restart of %s, %s gives %v, %v", restarted.name, m.name, going, err)
				}
			}
		}
	})
}
