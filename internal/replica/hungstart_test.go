package replica

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/keydir"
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
		c.awaitServing(m, true)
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

// The second relay has no roster either, so it must not count as one of those who would know.
func TestNoReplacedKeyLinksToAReplicaWhoseDiskHangsAtItsStart(t *testing.T) { // bug 2480
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 3, testConstants())
		stolen, thief := c.stealKey(), c.members[1]
		hung := []*member{c.members[0], c.members[2]}
		c.cutPower(hung...)
		for _, m := range hung {
			m.hung.Lock()
			c.start(m)
		}
		thief.cfg.Credentials, thief.disk = t.TempDir(), vfs.NewCrashableMem()
		must(t, keydir.Save(thief.cfg.Credentials, stolen))
		c.start(thief)
		time.Sleep(30 * time.Second)
		if links, bytes := c.metric(thief, "linked_peers"), c.metric(thief, "link_flooded_bytes_total"); links+bytes > 0 {
			t.Errorf("the old key has %v links, and was sent %v bytes", links, bytes)
		}
		thief.stop()
		for _, m := range hung {
			m.hung.Unlock()
			c.await("the start to end", func() bool { _, err := once(m).Replica(c.ctx, &api.ReplicaRequest{}); return err == nil })
		}
	})
}

func TestAReplicaWhoseDiskHangsAtItsStartRelaysThroughOnePeer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		bug := known.Bug(t, 2178)
		c := startCluster(t, 3, testConstants())
		leader, followers := c.roles()
		m := followers[0]
		m.stop()
		c.cut([2]*member{m, followers[1]})
		m.hung.Lock()
		c.start(m)
		time.Sleep(30 * time.Second)
		if links := c.metric(leader, "linked_peers"); links != 2 {
			bug.Errorf("its one peer has %v links", links)
		}
		c.heal()
		c.await("the relay to link", func() bool { return c.metric(leader, "linked_peers") == 2 })
		m.hung.Unlock()
		c.awaitServing(m, true)
	})
}
