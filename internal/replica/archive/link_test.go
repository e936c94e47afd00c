package archive

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADamagedIndexThatIsALinkIsBuiltAgainOnItsDisk(t *testing.T) { // bug 2341
	dir, otherDisk := t.TempDir(), t.TempDir()
	link := filepath.Join(dir, "index")
	must(t, os.Symlink(otherDisk, link))
	must(t, os.WriteFile(filepath.Join(otherDisk, "salt"), []byte("damage"), 0o600))
	a, err := Open(vfs.Default, dir, testChain, slog.New(slog.DiscardHandler))
	must(t, err)
	must(t, a.Close())
	if to, err := os.Readlink(link); to != otherDisk || a.Health().Damage != 1 {
		t.Errorf("after %d pieces of damage, the index leads to %q: %v", a.Health().Damage, to, err)
	}
}
