package consensus

import (
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mounted is a disk on which the log's directory cannot be renamed.
type mounted struct{ vfs.FS }

func (m mounted) Rename(from, to string) error {
	if from == "log" {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EBUSY}
	}
	return m.FS.Rename(from, to)
}

// Bug 2063.
func TestALogWithADamagedMarkerIsSetAsideEvenOnADiskOfItsOwn(t *testing.T) {
	for _, disk := range []vfs.FS{vfs.NewMem(), mounted{vfs.NewMem()}} {
		must(t, disk.MkdirAll("log/lost+found", 0o755))
		for _, format := range []string{"", "", "034", "", "025", "026", ""} {
			names, err := disk.List("log")
			must(t, err)
			for _, name := range names {
				if strings.HasPrefix(name, "marker.format-version.") && format != "" {
					must(t, disk.Rename("log/"+name, "log/"+strings.TrimSuffix(name, "024")+format))
				}
			}
			s, log, err := openStore(disk, "log", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
			must(t, err)
			if damaged := s.damage.Load() > 0; damaged != (format != "") || log.vouched != (!damaged && len(names) > 1) {
				t.Fatalf("%T, with the format %q: damage found is %t, and vouched for is %t", disk, format, damaged, log.vouched)
			}
			must(t, s.write([]write{{vouched: true}}))
			must(t, s.close())
		}
	}
}
