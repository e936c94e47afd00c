package backup

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// noteFloor writes what a replica notes once it has pruned, or has learnt that no peer keeps more.
func (r *backupRig) noteFloor(dir string, floor uint64) {
	var note wire.Writer
	note.U8(1)
	note.U64(floor)
	must(r.t, storage.Write(r.disk, dir+"/archive/floor", note))
}

// No snapshot lies among the lost blocks, so the rest are those of a shorter chain (bug 290).
func TestABackupSaysSoIfTheReplicasNewestBlocksAreGoneWithoutATrace(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(1023)
	older := r.contents("/data/archive")
	s.grow(1030)
	s.close()
	for _, path := range []string{"/data/archive/snapshot-a", "/data/archive/snapshot-b"} {
		f, err := r.disk.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write([]byte(older[path]))
		must(t, errors.Join(err, f.Close()))
	}
	zeroed := storagetest.Harm{Name: "robbed of its last slots", Do: func(disk vfs.FS, path string) error {
		f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		const slotSize = 60
		_, err = f.WriteAt(make([]byte, 4096), 4*slotSize)
		return errors.Join(err, f.Close())
	}}
	for last, harm := range map[uint64]storagetest.Harm{1023: storagetest.Delete, 1027: zeroed} {
		harmed := r.clone()
		must(t, harm.Do(harmed.disk, "/data"+secondBlocks))
		report, err := harmed.backUp("/data", nil)
		if !errors.Is(err, errLeftOut) {
			t.Errorf("the newest file was %s, and the backup gave %+v, %v", harm.Name, report, err)
		}
		harmed.wantRestores(1, last)
	}
}

func TestASoundReplicaIsBackedUpWhereverItStopsBetweenTwoFiles(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	for height := uint64(1022); height <= 1025; height++ {
		s.grow(height)
		for _, stopped := range []*backupRig{r.on(replicatest.Crash(r.disk)), r} {
			stopped.mustBackUp("/data")
			stopped.wantRestores(1, height)
		}
		restarted := r.on(replicatest.Crash(r.disk)).open("/data")
		if restarted.Height() != height || restarted.Archive.Health().Damage > 0 {
			t.Errorf("stopped at block %d, it restarts at %d with %+v", height, restarted.Height(), restarted.Archive.Health())
		}
		restarted.close()
	}
}

func TestABackupSaysSoIfTheReplicaIsStillBeingRefilled(t *testing.T) { // bug 290
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(400)
	r.refill("/refilled", s, 200)
	r.noteFloor("/refilled", 100)
	report, err := r.backUp("/refilled", nil)
	if !errors.Is(err, errLeftOut) {
		t.Errorf("the backup gave %+v, %v", report, err)
	}
	r.wantRestores(200, 400)
}

// The backup held the last copy of some blocks, since the replica has pruned them (bug 291).
func TestABackupSaysSoUntilItHasAgainTheBlocksThatItLost(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(2300)
	r.mustBackUp("/data")
	r.refill("/pruned", s, 2100)
	s.close()
	for _, lost := range []string{firstBlocks, secondBlocks} {
		harmed := r.clone()
		must(t, harmed.disk.Remove(backupDir+lost))
		for run := 1; run <= 2; run++ {
			report, err := harmed.backUp("/pruned", nil)
			if err == nil || report.Last != 2300 {
				t.Errorf("without its %s, run %d of the backup gave %+v, %v", lost, run, report, err)
			}
		}
		harmed.mustBackUp("/data")
		harmed.wantRestores(1, 2300)
	}
}
