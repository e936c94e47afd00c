package genesis_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

func withEuros() *genesis.Genesis {
	g := sample()
	g.Constants, g.Program.Contract = chain.ReferenceContinuous().WithKernel(), abi.KernelContract
	g.Assets, g.Issuer = []chain.Listing{{Symbol: "EUR", Decimals: 2, Issuer: chain.Key{9}}}, chain.Key{9}
	g.Accounts = append(g.Accounts, genesis.Account{Key: chain.Key{9}, Asset: 1, Ledger: 70, Kestrel: 30})
	return g
}

func TestAGenesisKeepsItsPursesAndCountsThemApart(t *testing.T) {
	g, dir := withEuros(), t.TempDir()
	if err := g.Finalize(); err != nil {
		t.Fatal(err)
	}
	if err := genesisdir.Write(dir, g); err != nil {
		t.Fatal(err)
	}
	read, err := genesisdir.Read(dir)
	if err != nil || !reflect.DeepEqual(read, g) {
		t.Fatalf("it is read as %+v, %v", read, err)
	}
	l, err := ledger.New(read, nil)
	if err != nil || l.Books(1) != (chain.Books{Asset: 1, Supply: 100, Escrow: 30}) || l.Books(0) != (chain.Books{Supply: 5 + g.Constants.Bond, Escrow: 3}) {
		t.Errorf("the books are %+v and %+v, %v", l.Books(0), l.Books(1), err)
	}
}

func TestAGenesisWithUnsoundAssetsIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*genesis.Genesis){
		"only a chain with the kernel": func(g *genesis.Genesis) { g.Constants, g.Program.Contract = chain.Reference(), 0 },
		"symbol EUR is listed twice":   func(g *genesis.Genesis) { g.Assets = append(g.Assets, g.Assets[0]) },
		"which is not listed":          func(g *genesis.Genesis) { g.Accounts[1].Asset = 2 },
		"more than 2^55":               func(g *genesis.Genesis) { g.Accounts[1].Ledger, g.Accounts[1].Kestrel = 1<<63, 1<<63 },
		"needs an account of its own":  func(g *genesis.Genesis) { g.Seats[0].Account = 1 },
		"no dollar account":            func(g *genesis.Genesis) { g.Accounts[1].Key = chain.Key{8} },
		"is listed twice":              func(g *genesis.Genesis) { g.Accounts = append(g.Accounts, g.Accounts[1]) },
	} {
		g := withEuros()
		spoil(g)
		err := g.Finalize()
		if err == nil {
			_, err = ledger.New(g, nil)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, and should say %q", err, want)
		}
	}
}
