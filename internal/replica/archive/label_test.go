package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// Release fb3032d8 stops at any format but 8 and 10.
func TestOpeningAnArchiveShutsEarlierReleasesOut(t *testing.T) {
	labelled := func(version byte) func(vfs.FS) error {
		return func(disk vfs.FS) error {
			return storage.Write(disk, "/archive/label", append([]byte{version, 0, 0, 0}, testChain[:]...))
		}
	}
	for name, leave := range map[string]func(vfs.FS) error{
		"format 8":     labelled(8),
		"format 10":    labelled(10),
		"a lost label": func(disk vfs.FS) error { return disk.Remove("/archive/label") }, // bug 2704
	} {
		h, disk := newHistory()[:2], vfs.NewMem()
		a := open(t, disk)
		must(t, a.Append(h[0], h.record(1)))
		must(t, a.Close())
		must(t, leave(disk))

		a = open(t, disk)
		if label, err := storage.Read(disk, "/archive/label"); err != nil || label[0] <= 10 {
			t.Errorf("after %s, the label is %x, with error %v", name, label, err)
		}
		must(t, a.Close())
	}
}
