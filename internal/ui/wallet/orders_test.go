package wallet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestANewerOrderIsKeptAndStopsTheCommand(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "0123"+orderSuffix)
	if err := os.WriteFile(path, []byte(`{"format": 2, "move": "whatever"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := listKept(dir); !errors.Is(err, wire.ErrVersion) || strings.Contains(err.Error(), "delete") {
		t.Errorf("listing the orders gives %v", err)
	}
	if _, err := os.Stat(path); err != nil {
		t.Error(err)
	}
}
