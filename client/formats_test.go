package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestANewerKeyFileIsNamedAsSuch(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(path, []byte("kestrel key 2\nwhatever follows"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := client.ReadKey(path); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("reading it gives %v", err)
	}
}
