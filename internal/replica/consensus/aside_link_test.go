package consensus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADamagedLogThatIsALinkStaysOnItsDisk(t *testing.T) { // bug 2063
	disk, link := t.TempDir(), filepath.Join(t.TempDir(), "log")
	if err := os.Symlink(disk, link); err != nil {
		t.Fatal(err)
	}
	if _, err := (&store{fs: vfs.Default, dir: link}).moveAside(); err != nil {
		t.Fatal(err)
	}
	if to, err := os.Readlink(link); to != disk {
		t.Errorf("the log now leads to %q: %v", to, err)
	}
}
