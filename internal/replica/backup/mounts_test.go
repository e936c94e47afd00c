package backup

import (
	"os"
	"strings"
	"testing"
)

// Each case has the backup in "my disk/kestrel" (bug 353).
func TestABackupIsRefusedOnlyWhileItsOwnDiskIsNotMounted(t *testing.T) {
	dir := followLinks(t.TempDir())
	must(t, os.Mkdir(dir+"/my disk", 0o700))
	must(t, os.Symlink("my disk", dir+"/link"))
	const root, disk = "/dev/a / ext4 rw 0 0\n", `host:/b DIR/my\040disk nfs rw 0 0` + "\n"
	for name, c := range map[string]struct {
		fstab, unit, mounted string
		refused              bool
	}{
		"not mounted":            {fstab: root + disk, mounted: root, refused: true},
		"named by a unit":        {unit: "[Mount]\nWhere=DIR/my disk/\n", mounted: root, refused: true},
		"mounted":                {fstab: root + disk, mounted: root + disk},
		"mounted through a link": {fstab: "host:/b DIR/link nfs", mounted: root + disk},
		"on the machine's disk":  {fstab: root + "/dev/s none swap sw\n# " + disk + "#" + disk, mounted: root},
		"another is not mounted": {fstab: "host:/b DIR/my nfs\nhost:/c DIR/my\\040disk2 nfs", mounted: root},
		"in a changed root":      {fstab: root, mounted: "proc /proc proc rw 0 0"},
		"without /proc":          {fstab: root + disk},
	} {
		here := strings.NewReplacer("DIR", dir).Replace
		tables := mountTables{here(c.fstab), []string{here(c.unit)}, here(c.mounted)}
		for _, to := range []string{"/my disk/kestrel", "/my disk", "/link/kestrel"} {
			if err := tables.checkMounted(dir + to); (err != nil) != c.refused {
				t.Errorf("%s, to %s: %v", name, to, err)
			}
		}
	}
}
