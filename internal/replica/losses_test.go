package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

func TestConsentToALossCountsOnceUntilItIsTakenOutAndGivenAgain(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir() + "/new"}
	start := func(dataDir string, after, want uint64) lossConsent {
		t.Helper()
		c := newLossConsent(Config{DataDir: dataDir, AcceptLossAfter: after}, chain.ID{1}, dirs)
		if got := c.unused(slog.New(slog.DiscardHandler)); got != want {
			t.Errorf("with the setting %d, it accepts a loss after %d, and not %d", after, got, want)
		}
		return c
	}
	start("a", 7, 7) // The ledger does not go on in this start.
	must(t, start("a", 7, 7).spend())
	must(t, start("a", 7, 0).spend())
	start("b", 7, 7)
	start("b", 0, 0)
	start("a", 7, 0)
	start("a", 0, 0)
	must(t, start("a", 7, 7).spend())
	start("a", 70, 70)
}

func TestConsentToALossCountsOnceThoughTheDiskAndTheAddressAreNew(t *testing.T) { // bug 423
	dirs, log := []string{t.TempDir()}, slog.New(slog.DiscardHandler)
	must(t, consentOf(Config{DataDir: "a", PeerListen: ":1", AcceptLossAfter: 7}, chain.ID{1}, 1, dirs).spend())
	moved := Config{DataDir: "b", PeerListen: ":2", AcceptLossAfter: 7}
	if consentOf(moved, chain.ID{1}, 1, dirs).unused(log) != 0 {
		t.Error("it accepts a second loss")
	}
	if consentOf(moved, chain.ID{1}, 2, dirs).unused(log) != 7 {
		t.Error("another replica's consent is ignored")
	}
	consentOf(Config{DataDir: "b", PeerListen: ":2"}, chain.ID{1}, 1, dirs).unused(log)
	if consentOf(moved, chain.ID{1}, 1, dirs).unused(log) != 7 {
		t.Error("consent that was taken out and given again is ignored")
	}
}

// copyOf copies a disk with all that is on it, whether or not that was synced.
func copyOf(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// putBack stops every replica, and starts the first few on copies of these disks, and the rest on empty ones. It then expects the gates to ask for an operator.
func (c *cluster) putBack(disks ...*vfs.MemFS) {
	c.t.Helper()
	for i, m := range c.members {
		m.stop()
		m.disk = vfs.NewCrashableMem()
		if i < len(disks) {
			m.disk = copyOf(disks[i])
		}
	}
	for _, m := range c.members {
		c.start(m)
	}
	c.await("the gate to ask for an operator", func() bool {
		status, _ := once(c.members[0]).Replica(c.ctx, &api.ReplicaRequest{})
		if status.GetGateOpen() {
			c.t.Fatal("the gate opened unasked")
		}
		return strings.Contains(status.GetWhy(), "--accept-loss-after ")
	})
}

// The file still has the setting, and the same backup is restored in a container that has none of the first one's records.
func TestConsentToALossCountsOnceThoughTheMachineIsReplaced(t *testing.T) { // bug 423
	c := startAgedKeeping(t, Forever, Forever, Forever)
	first := c.members[0]
	backup := backUp(t, first)
	first.cfg.AcceptLossAfter = 0
	c.putBack(backup)
	c.acceptLoss(first)

	first.consents = []string{t.TempDir()}
	c.putBack(backup)
	c.acceptLoss(first)
}

// The copies bring back the number of the loss, so only the records can tell that it has been used.
func TestConsentToALossCountsOnceThoughEveryDiskIsPutBackAsItWasThen(t *testing.T) { // bug 423
	c := startAgedKeeping(t, Forever, Forever, Forever)
	first := c.members[0]
	first.consents = []string{t.TempDir()}
	c.putBack(backUp(t, first))
	var copies []*vfs.MemFS
	for _, m := range c.members {
		copies = append(copies, copyOf(m.disk))
	}
	c.acceptLoss(first)
	c.await("the record", func() bool {
		records, _ := os.ReadDir(first.consents[0])
		return len(records) > 0 && strings.HasSuffix(records[0].Name(), fmt.Sprint(first.cfg.AcceptLossAfter))
	})
	c.putBack(copies...)
}
