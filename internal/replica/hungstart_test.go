package replica

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
)

func TestAWipedSeatGetsTheStateFromAReplicaWhoseDiskHangsAtItsStart(t *testing.T) { // bug 2178
	needs.TimeOrCores(t)
	simulate(t, func(t *testing.T) {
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
			t.Errorf("the seat had the state only %v after the replica's start", took)
		}
	})
}

// The two others would open their gates on its word, though its disk may be the only one with a saved block.
func TestAReplicaWhoseDiskHangsAtItsStartDoesNotPassForAnEmptyOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		c.awaitBlocks(3)
		c.cutPower(c.members...)
		m := c.members[0]
		m.hung.Lock()
		for _, m := range c.members {
			c.start(m)
		}
		time.Sleep(15 * time.Second)
		if status, err := once(c.members[1]).Replica(c.ctx, &api.ReplicaRequest{}); err != nil || status.GateOpen {
			t.Errorf("a peer says %v, with error %v", status, err)
		}
		if status, err := once(m).Replica(c.ctx, &api.ReplicaRequest{}); err == nil || !strings.Contains(err.Error(), "503") {
			t.Errorf("it says %v, with error %v", status, err)
		}
		m.hung.Unlock()
		for _, m := range c.members {
			c.awaitServing(m, true)
		}
	})
}
