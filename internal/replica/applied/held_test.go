package applied_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
)

// After a hold, a peer of fb3032d8 adds an empty section 9 to its export, and its receiver has stored that.
func TestASnapshotWithAnEmptySectionOfUnbondingIsRead(t *testing.T) {
	g := replicatest.Genesis(t, replicatest.Constants())
	source := replicatest.Open(t, vfs.NewMem(), g)
	replicatest.Extend(t, source, 3, 2)
	disk := vfs.NewCrashableMem()
	target := replicatest.Open(t, disk, g)
	export := append(source.Export(), 9, 4, 0, 0, 0, 0, 0, 0, 0)
	must(t, replicatest.FetchFrom(t, target, replicatest.PeerOf(source)).Import(export))
	replicatest.ExpectSame(t, target, source)
	replicatest.ExpectSame(t, replicatest.Open(t, replicatest.Crash(disk), g), source)
}
