package replica

import (
	"log/slog"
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

func TestARestoredStartThatIsRefusedBesideARunningReplicaBeginsNoEra(t *testing.T) { // bug 2700
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		c.awaitBlocks(3)
		before, err := c.dial().Status(c.ctx)
		must(t, err)
		for _, m := range c.members {
			second := m.cfg
			second.Restored = true
			if err := run(c.ctx, second, m.disk, slog.New(slog.DiscardHandler)); err == nil {
				t.Fatal("a second start was not refused")
			}
		}
		c.cutPower(c.members...)
		c.startAll()
		c.awaitBlocks(3)
		after, err := c.dial().Status(c.ctx)
		must(t, err)
		if after.Era != before.Era {
			t.Errorf("a power cut took the era from %d to %d", before.Era, after.Era)
		}
	})
}
