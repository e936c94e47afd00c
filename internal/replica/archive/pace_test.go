package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// In the drill sybils, bids are late in the blocks in which a replica scrubs. Whether one is depends on the
// machine, so this shows only the burst of work: the simulated clock moves only if the scrub pauses.
func TestAScrubPausesWhileItReadsLargeSnapshots(t *testing.T) {
	const size = 44 << 20 // The drill's snapshots are this large.
	a := &Archive{fs: vfs.NewMem(), dir: "/"}
	for i, name := range snapshotFiles {
		if err := storage.Write(a.fs, a.fs.PathJoin(a.dir, name), make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		a.snapshots.heights[i] = 1
	}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		if a.checkSnapshots() == 0 {
			t.Fatal("a sound snapshot was found damaged")
		}
		if time.Since(start) == 0 {
			t.Errorf("the scrub read and hashed %d MB without a pause", 2*size>>20)
		}
	})
}
