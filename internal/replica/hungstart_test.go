package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
)

func TestAWipedSeatGetsTheStateFromAReplicaWhoseDiskHangsAtItsStart(t *testing.T) {
	needs.TimeOrCores(t)
	simulate(t, func(t *testing.T) {
		bug := known.Bug(t, 2178)
		c := startQuickEpochs(t, 4096)
		leader, followers := c.roles()
		c.record(partstoretest.Noise(1, 2), leader)
		m := followers[0]
		m.stop()
		m.hung.Lock()
		began := time.Now()
		var hang sync.WaitGroup
		defer hang.Wait()
		hang.Go(func() {
			time.Sleep(8 * time.Second)
			m.hung.Unlock()
		})
		c.start(m)
		c.wiped(m, 1)
		if took := time.Since(began); took > 6*time.Second {
			bug.Errorf("the seat had the state only %v after the replica's start", took)
		}
	})
}
