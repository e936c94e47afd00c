package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 711. The runbook restores with cp, which syncs nothing.
func TestACopiedDirectoryThatHasServedSurvivesAPowerCut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		order := c.sign(1, chain.Pay{To: account(2), Amount: 1})
		first, err := c.dial().Deliver(c.ctx, order)
		must(t, err)
		for _, m := range c.members {
			m.stop()
		}
		for _, m := range c.members {
			unsynced := vfs.NewCrashableMem()
			_, err := vfs.Clone(m.disk, unsynced, m.cfg.DataDir, m.cfg.DataDir)
			must(t, err)
			c.restart(m, unsynced)
		}
		for _, m := range c.members {
			c.awaitServing(m, true)
		}

		c.cutPower(c.members...)
		for _, m := range c.members {
			c.start(m)
		}
		again, err := c.dial().Deliver(c.ctx, order)
		if err != nil || again.Height != first.Height {
			t.Errorf("the payment of block %d is now answered %+v, %v", first.Height, again, err)
		}
	})
}
