package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
)

// Bug 2079.
func TestNoBackupIsMadeInsideTheReplicasDirectory(t *testing.T) {
	data, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must(t, os.Mkdir(filepath.Join(data, "states"), 0o755))
	must(t, os.Symlink(filepath.Join(data, "states"), link))
	for to, inside := range map[string]bool{data: true, data + "/states": true, data + "/new/backup": true, link: true, link + "/new": true, data + "-backup": false} {
		if _, err := Run(t.Context(), Config{DataDir: data, To: to}); errors.Is(err, errInside) != inside {
			t.Errorf("%s gives %v", to, err)
		}
	}
}

// Bug 2077.
func TestABackupReadsItselfWholeUnlessItIsToldNotTo(t *testing.T) {
	for flag, want := range map[string]bool{"--genesis=g": true, "--verify": true, "--no-verify": false} {
		var cfg Config
		if _, err := kong.Must(&cfg).Parse([]string{"--genesis=g", flag, "data", "backup"}); err != nil || cfg.Verify != want {
			t.Errorf("with %s, it verifies: %t, %v", flag, cfg.Verify, err)
		}
	}
}
