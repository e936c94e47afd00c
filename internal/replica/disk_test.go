package replica

import (
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAFullDiskIsNamedInTheLog(t *testing.T) {
	m := startCluster(t, 1, testConstants()).members[0]
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	var said strings.Builder
	err := run(t.Context(), m.cfg, environment{full, net.Listen}, slog.New(slog.NewTextHandler(&said, nil)))
	if err == nil || !strings.Contains(said.String(), "the disk is full") {
		t.Fatalf("it ended with %v, and logged %q", err, &said)
	}
}

// The watchdog sees only the calls that go through the environment's disk. Here that disk
// is in memory, so a store that went round it would leave files in the real directory.
func TestAReplicaReachesItsDataOnlyThroughTheWatchedDisk(t *testing.T) {
	t.Parallel()
	g, dir := testGenesis(t, testConstants()), t.TempDir()
	c := newCluster(t, g, certify(t, g, 3))
	for _, m := range c.members {
		m.cfg.DataDir = dir
	}
	c.startAll()
	leader, followers := c.roles()
	c.await("a scrub", func() bool { return c.diskOf(leader).GetScrubs() > 0 })

	leader.hung.Lock()
	free := sync.OnceFunc(leader.hung.Unlock)
	defer free()
	c.await("the leader to name the call and hand over", func() bool {
		status, _ := once(leader).Replica(c.ctx, &api.ReplicaRequest{})
		return strings.Contains(status.GetWhy(), "disk hangs") && strings.Contains(status.Why, dir) && status.Leader != status.Id
	})
	_, err := c.dial(followers...).Deliver(c.ctx, c.sign(1, chain.Pay{To: account(2), Amount: 1}))
	must(t, err)
	free()
	c.awaitServing(leader, true)

	if found, err := os.ReadDir(dir); err != nil || len(found) > 0 {
		t.Errorf("the real directory holds %v: %v", found, err)
	}
}
