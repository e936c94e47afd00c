package wallet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestANewerSignedMoveIsKeptAndStopsTheCommand(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "0123"+signedSuffix)
	if err := os.WriteFile(path, []byte(signedPrefix+"2\nwhatever follows"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := listSigned(dir); !errors.Is(err, wire.ErrVersion) || strings.Contains(err.Error(), "delete") {
		t.Errorf("listing the moves gives %v", err)
	}
	if _, err := os.Stat(path); err != nil {
		t.Error(err)
	}
}
