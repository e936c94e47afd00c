package backup

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
)

// further is a run that has time for about 100 old blocks. It counts its reads and writes of blocks.
func (r *backupRig) further(verify bool) (report Report, calls int) {
	r.t.Helper()
	disk := errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".blocks") {
			if op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileWrite {
				r.t.Errorf("%s is copied whole", op.Path)
			}
			calls++
		}
		return nil
	}))
	report, err := RunOn(r.t.Context(), disk, Config{DataDir: "/data", To: backupDir, Genesis: r.genesisDir, Verify: verify, scrubBytes: 70_000})
	must(r.t, err)
	return report, calls
}

func TestAFurtherBackupCostsTheSameHoweverOldTheChain(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	var costs []int
	for _, height := range []uint64{1000, 1000 + 2*1024} {
		s.grow(height)
		r.mustBackUp("/data")
		s.grow(height + 10)
		report, calls := r.further(false)
		if report.First != 1 || report.Last != height+10 || report.Added != 10 || report.Lacking != 0 {
			t.Errorf("the report is %+v", report)
		}
		costs = append(costs, calls)
	}
	r.wantRestores(1, s.Height())
	if costs[1] > costs[0]*11/10 {
		t.Errorf("ten blocks took %d calls to the disk, and later %d", costs[0], costs[1])
	}
}

func TestFurtherBackupsMendOldBlocks(t *testing.T) {
	r := newBackupRig(t)
	s := r.open("/data")
	s.grow(1100)
	s.close()
	r.mustBackUp("/data")
	for _, harm := range []storagetest.Harm{storagetest.Trim, storagetest.Halve, storagetest.Delete} {
		harmed := r.clone()
		must(t, harm.Do(harmed.disk, backupDir+firstBlocks))
		harmed.further(false)
		harmed.wantRestores(1, 1100)
	}

	// The blocks were copied from the top down, so the file ends with block 1.
	f, err := r.disk.OpenReadWrite(backupDir+firstBlocks, vfs.WriteCategoryUnspecified)
	must(t, err)
	info, err := f.Stat()
	must(t, err)
	_, err = f.WriteAt([]byte("rot"), info.Size()-100)
	must(t, err)
	must(t, f.Close())
	verified := r.clone()
	verified.further(true)
	verified.wantRestores(1, 1100)
	runs := 0
	for added := uint64(0); added == 0 && runs < 30; runs++ {
		report, _ := r.further(false)
		added = report.Added
	}
	if r.wantRestores(1, 1100); runs < 2 {
		t.Error("one run read every block, so the test shows nothing")
	}
}
