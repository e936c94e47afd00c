package backup

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// relabel gives a directory's archive another format, and returns the one that it had.
func (r *backupRig) relabel(dir string, format byte) (was byte) {
	label, err := storage.Read(r.disk, dir+"/archive/label")
	must(r.t, err)
	was, label[0] = label[0], format
	must(r.t, storage.Write(r.disk, dir+"/archive/label", label))
	return was
}

func TestABackupShutsEarlierReleasesOutAndIsLeftToLaterOnes(t *testing.T) {
	r := newBackupRig(t)
	r.open("/data").grow(20)
	r.mustBackUp("/data")
	for _, earlier := range []byte{8, 10} { // Release fb3032d8 stops at any other.
		present := r.relabel(backupDir, earlier)
		r.mustBackUp("/data")
		if now := r.relabel(backupDir, present); now != present || now <= 10 {
			t.Errorf("a run on a backup of format %d leaves the format %d", earlier, now)
		}
	}
	for _, dir := range []string{backupDir, "/data"} {
		present := r.relabel(dir, 99)
		r.wantRefused("/data", wire.ErrVersion)
		r.relabel(dir, present)
	}
	r.wantRestores(1, 20)
}
