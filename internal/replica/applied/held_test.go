package applied_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// 3fddd8af stops at a snapshot's section 9, which every program that knows of holds can read.
func TestOnlyAnExportAfterAHoldHasASectionThatStopsEarlierReleases(t *testing.T) { // bug 2605
	g := replicatest.Genesis(t, replicatest.Constants())
	for format, section := range map[byte][]byte{8: nil, 10: {9, 4, 0, 0, 0, 0, 0, 0, 0}} {
		disk, id := vfs.NewMem(), g.ID()
		must(t, disk.MkdirAll("/archive", 0o700))
		must(t, storage.Write(disk, "/archive/label", append([]byte{format, 0, 0, 0}, id[:]...)))
		source := replicatest.Open(t, disk, g)
		replicatest.Extend(t, source, 3, 2)
		if !bytes.Equal(source.Export(), append(source.Snapshot().Encode(), section...)) {
			t.Errorf("with format %d, the export is not the snapshot and then %v", format, section)
		}

		empty := vfs.NewCrashableMem()
		target := replicatest.Open(t, empty, g)
		must(t, replicatest.FetchFrom(t, target, replicatest.PeerOf(source)).Import(source.Export()))
		replicatest.ExpectSame(t, target, source)
		restarted := replicatest.Open(t, replicatest.Crash(empty), g)
		replicatest.ExpectSame(t, restarted, source)
		if !bytes.Equal(target.Export(), source.Export()) || !bytes.Equal(restarted.Export(), source.Export()) { // bug 2824
			t.Errorf("with format %d, a replica that took the export sends another", format)
		}
	}
}
