package replica

import (
	"testing"
	"time"
)

func TestARestoreBeginsOneEraThoughItsFirstStartIsCutShort(t *testing.T) { // bug 2564
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 5, testConstants())
		era := func() uint64 {
			c.awaitBlocks(3)
			status, err := c.dial().Status(c.ctx)
			must(t, err)
			return status.Era
		}
		before, first := era(), c.members[:3]
		c.cutPower(c.members...)
		for _, m := range first {
			m.cfg.Restored = true
			c.start(m)
			m.cfg.Restored = false
		}
		time.Sleep(time.Second)
		c.cutPower(first...)
		c.startAll()
		restored := era()
		c.cutPower(c.members...)
		c.startAll()
		if later := era(); restored == before || later != restored {
			t.Errorf("the era is %d before the restore, %d after it, and %d after another power cut", before, restored, later)
		}
	})
}
