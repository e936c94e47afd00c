package replica

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
)

// Its files are all in place, and it takes half a minute to sync and read them (bug 833).
func TestAWipedSeatGetsEveryPartFromAReplicaThatIsStillReadingItsOwn(t *testing.T) {
	needs.TimeOrCores(t)
	simulate(t, func(t *testing.T) {
		c := startQuickEpochs(t, 4096)
		state := partstoretest.Noise(1, 24)
		leader, followers := c.roles()
		c.record(state, leader)
		m := followers[0]
		c.awaitFiles(m, state)
		m.stop()
		m.slowOpens.Store(true)
		began := time.Now()
		c.start(m)
		c.wiped(m, 1)
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("the seat had the state %v after the replica's start", took)
		}
		c.awaitServing(m, true)
		if disk := c.diskOf(m); disk.GetLost() || disk.GetDamageFound() > 0 {
			t.Errorf("it has read every file, and says %v", disk)
		}
	})
}
