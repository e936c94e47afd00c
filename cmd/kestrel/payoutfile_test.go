package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

// They were written over the earlier ones, so a full disk left neither (bug 2542).
func TestNewResultsTouchNoByteOfTheEarlierOnes(t *testing.T) {
	file, c := filepath.Join(t.TempDir(), "file"), payoutCmd{Out: filepath.Join(t.TempDir(), "link")}
	must(t, os.WriteFile(file, []byte("earlier"), 0o600))
	must(t, os.Chmod(file, 0o640))
	must(t, os.Symlink(file, c.Out))
	earlier, err := os.Open(file)
	must(t, err)
	defer earlier.Close()
	out, err := c.openResults()
	must(t, err)
	must(t, writeResults(&wallet.Wallet{Out: io.Discard, Notes: io.Discard}, []*wallet.RowResult{{Row: 2, Reference: "rent", Result: "paid"}}, out))

	if text, _ := io.ReadAll(earlier); string(text) != "earlier" {
		t.Errorf("the earlier file now holds %q", text)
	}
	info, err := os.Stat(file)
	must(t, err)
	if text, _ := os.ReadFile(file); !strings.Contains(string(text), "rent") || info.Mode() != 0o640 {
		t.Errorf("the new one has the mode %v, and holds %q", info.Mode(), text)
	}
}
