package genesisdir_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func TestANewerFormatIsToldFromAFlippedBit(t *testing.T) {
	g, dir := &genesis.Genesis{Name: "a chain", Constants: chain.Reference(), Guest: []byte("a guest")}, t.TempDir()
	if err := errors.Join(g.Finalize(), genesisdir.Write(dir, g)); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "genesis.json")
	text, _ := os.ReadFile(path)
	read := func(oldAndNew ...string) error {
		if err := os.WriteFile(path, []byte(strings.NewReplacer(oldAndNew...).Replace(string(text))), 0o644); err != nil {
			t.Fatal(err)
		}
		_, err := genesisdir.Read(dir)
		return err
	}
	if err := read(`"format": 2`, `"format": 3`); err == nil || errors.Is(err, wire.ErrVersion) {
		t.Errorf("a flipped bit in the format gives %v", err)
	}
	if err := read(`"format": 2`, `"format": 3`, "a chain", "another chain"); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("a newer format with the same fields gives %v", err)
	}
	if err := read(`"format": 2`, `"fee_market": true, "format": 3`); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("a newer format with a new field gives %v", err)
	}
	if err := read(`"format": 2,`, ""); err != nil {
		t.Errorf("a genesis that names no format gives %v", err)
	}
}
