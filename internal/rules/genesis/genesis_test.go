package genesis_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func sample() *genesis.Genesis {
	c := chain.Reference()
	return &genesis.Genesis{
		Name: "test", Constants: c, Guest: []byte("guest"),
		Accounts: []genesis.Account{{Key: chain.Key{9}, Ledger: 2, Kestrel: 3}},
		Seats:    []genesis.Seat{{Account: 0, Stake: c.Bond}},
	}
}

func TestReadsWhatWasWrittenAndNothingElse(t *testing.T) {
	for _, file := range []string{"genesis.json", "guest.elf", "accounts.bin"} {
		g, dir := sample(), t.TempDir()
		if err := g.Finalize(); err != nil {
			t.Fatal(err)
		}
		if err := genesisdir.Write(dir, g); err != nil {
			t.Fatal(err)
		}
		if got, err := genesisdir.Read(dir); err != nil || !reflect.DeepEqual(got, g) || got.ID() != g.ID() {
			t.Fatalf("%v, %+v", err, got)
		}
		if err := os.WriteFile(filepath.Join(dir, file), make([]byte, 48), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := genesisdir.Read(dir); err == nil {
			t.Errorf("a changed %s went unnoticed", file)
		}
	}
}

func TestMoneyMustFitInAWord(t *testing.T) {
	g := sample()
	g.Accounts[0].Kestrel = math.MaxUint64 - g.Constants.Bond - 1
	if g.Finalize() == nil {
		t.Fatal("sealed")
	}
}

// FuzzRead checks that any manifest is either refused or has safe constants.
func FuzzRead(f *testing.F) {
	dir, g := f.TempDir(), sample()
	if err := errors.Join(g.Finalize(), genesisdir.Write(dir, g)); err != nil {
		f.Fatal(err)
	}
	path := filepath.Join(dir, "genesis.json")
	manifest, _ := os.ReadFile(path)
	f.Add(manifest)
	f.Fuzz(func(t *testing.T, manifest []byte) {
		if err := os.WriteFile(path, manifest, 0o644); err != nil {
			t.Fatal(err)
		}
		if g, err := genesisdir.Read(dir); err == nil && g.Constants.Bounds().StallTicks >= g.Constants.Window {
			t.Fatalf("chain %s was read with unsafe constants", g.ID())
		}
	})
}

func TestNoAccountHasAKeyOfSmallOrder(t *testing.T) {
	g := sample()
	g.Accounts[0].Key = chain.Key{}
	if g.Finalize() == nil {
		t.Fatal("sealed")
	}
}
