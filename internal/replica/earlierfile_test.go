package replica

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/replica/backup"
)

// backUpAnEarlierFile stops a replica, gives it the file of blocks and the snapshots that it had so many blocks before, and backs it up.
func backUpAnEarlierFile(t *testing.T, blocks int) (backup.Report, error) {
	c := startCluster(t, 1, testConstants())
	m := c.members[0]
	c.awaitBlocks(5)
	earlier := copyOf(m.disk)
	c.pass(blocks)
	m.stop()
	for _, name := range []string{"snapshot-a", "snapshot-b"} {
		must(t, m.disk.RemoveAll("/data/archive/"+name))
	}
	copyFiles(t, earlier, m.disk, "/data", "snapshot-")
	copyFiles(t, earlier, m.disk, "/data", ".blocks")
	return backup.RunOn(c.ctx, m.disk, backup.Config{DataDir: "/data", To: backupDir, Genesis: m.cfg.Genesis})
}

func TestABackupSaysSoIfAFileOfBlocksIsAnEarlierCopyOfItself(t *testing.T) { // bug 290
	simulate(t, func(t *testing.T) {
		if report, err := backUpAnEarlierFile(t, 100); err == nil || !strings.Contains(err.Error(), "leaves out some of the replica's blocks") {
			t.Errorf("the backup ends at block %d, with %v", report.Last, err)
		}
	})
}

// The record of runs is written every 64 blocks, and nothing else that a backup can read shows the blocks since.
func TestABackupSaysSoIfAFileOfBlocksIsACopyFromMomentsBefore(t *testing.T) {
	simulate(t, func(t *testing.T) {
		bug := known.Bug(t, 290)
		if report, err := backUpAnEarlierFile(t, 20); err == nil {
			bug.Errorf("the backup ends at block %d, and succeeds", report.Last)
		}
	})
}
