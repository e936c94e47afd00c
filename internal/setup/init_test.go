package setup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/replica"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func testPlan() Plan {
	return Plan{Constants: chain.Reference(), Guest: guest.ELF(), Funds: 7, OwnerFunds: 9, Users: load.Accounts(5, 3), Others: attack.Plan{Seed: 5, Dishonest: 2}.Accounts(chain.Reference())}
}

func TestTwoChainsWithTheSameKeysHaveDifferentIDs(t *testing.T) {
	plan := testPlan()
	plan.Brought = Brought{Authority: chain.KeyOf(newKey()), Treasury: chain.KeyOf(newKey()), Validators: []chain.Key{chain.KeyOf(newKey())}, Owners: []chain.Key{chain.KeyOf(newKey())}}
	found := func() chain.ID {
		return must(plan.found(&Layout{Replicas: []string{"127.0.0.1:7401"}, Validators: []string{"127.0.0.1:7601"}})).ID()
	}
	if first, second := found(), found(); first == second {
		t.Errorf("both are chain %s, so an order for one is good on the other", first)
	}
}

func TestAFailedInitLeavesOnlyWhatWasThereBefore(t *testing.T) { // bug 2643
	dir := t.TempDir()
	layout := Layout{Replicas: []string{"10.0.0.1:7401"}, Validators: []string{"10.0.0.3:7601"}, WithoutUplink: true}
	inTheWay := filepath.Join(dir, "owner1.key")
	kept := must(client.NewKey(inTheWay))
	if _, _, err := Init(dir, testPlan(), layout); err == nil || !kept.Equal(must(client.ReadKey(inTheWay))) {
		t.Fatalf("a key was replaced: %v", err)
	}
	if err := os.Remove(inTheWay); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Init(dir, testPlan(), layout); err != nil {
		t.Error(err)
	}
}

func TestAnInitLeavesAloneADirectoryThatAnotherIsWriting(t *testing.T) { // bug 2730
	dir := t.TempDir()
	other := must(os.Open(dir))
	defer other.Close()
	if err := syscall.Flock(int(other.Fd()), syscall.LOCK_EX); err != nil {
		t.Fatal(err)
	}
	_, _, err := Init(dir, testPlan(), Layout{Replicas: []string{"10.0.0.1:7401"}, Validators: []string{"10.0.0.3:7601"}, WithoutUplink: true})
	if written := must(os.ReadDir(dir)); err == nil || len(written) > 0 {
		t.Errorf("it wrote %v, and its error is: %v", written, err)
	}
}

func TestEachNodesDirectoryStandsAlone(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	layout := Layout{Replicas: []string{"10.0.0.1:7401", "two.example:7401"}, Validators: []string{"10.0.0.3:7601"}, WithoutUplink: true}
	founded, _, err := Init(dir, testPlan(), layout)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := Init(dir, testPlan(), layout); err == nil {
		t.Error("a second chain replaced the first")
	}
	for _, name := range []string{"replica2", "validator1"} {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(elsewhere, name)); err != nil {
			t.Fatal(err)
		}
	}
	owner := genesis.Account{Key: chain.KeyOf(must(client.ReadKey(filepath.Join(dir, "owner1.key")))), Ledger: 9}
	if err := os.RemoveAll(dir); err != nil {
		t.Fatal(err)
	}

	var config replica.Config
	if err := toml.Unmarshal(must(os.ReadFile(filepath.Join(elsewhere, "replica2", ConfigFile))), &config); err != nil {
		t.Fatal(err)
	}
	if config.Listen != ":7401" || !slices.Equal(config.Peers, []string{"10.0.0.1:7501", "two.example:7501"}) {
		t.Errorf("got %+v", config)
	}
	g := must(genesisdir.Read(filepath.Join(elsewhere, "replica2", config.Genesis)))
	if g.ID() != founded.ID() || g.Accounts[2].Key != chain.KeyOf(load.Secret(5, 2)) || attack.Dishonest(5, g) != 2 {
		t.Error("the genesis is not the one that was asked for")
	}
	key, seat := must(client.ReadKey(filepath.Join(elsewhere, "validator1", "validator.key"))), g.Seats[0]
	if g.Accounts[seat.Account] != owner || seat.Playing != chain.KeyOf(key) || seat.Stake != g.Constants.Bond {
		t.Errorf("the validator should play for an owner with one bond and money for fees, but has %+v and %+v", seat, g.Accounts[seat.Account])
	}
}

func TestBadAddressesAndKeysAreRefusedBeforeAnythingIsWritten(t *testing.T) {
	one := Layout{Replicas: []string{"127.0.0.1:1"}, Validators: []string{"127.0.0.1:2"}}
	for says, tc := range map[string]struct {
		layout  Layout
		brought Brought
	}{
		`"a" is not an address`: {layout: Layout{Replicas: []string{"a"}}},
		"a:101 is given to two": {layout: Layout{Replicas: []string{"a:1", "a:101"}}},
		"as many peer":          {layout: Layout{Replicas: []string{"a:1", "b:1"}, Peers: []string{"a:2"}}},
		"as many owners":        {one, Brought{Owners: []chain.Key{{7}, {8}}}},
		"as many providers'":    {one, Brought{Providers: []chain.Key{{7}}}},
		"is given twice":        {one, Brought{Treasury: chain.Key{7}, Owners: []chain.Key{{7}}}},
	} {
		dir, plan := t.TempDir(), testPlan()
		plan.Brought = tc.brought
		if _, _, err := Init(dir, plan, tc.layout); err == nil || !strings.Contains(err.Error(), says) || len(must(os.ReadDir(dir))) > 0 {
			t.Errorf("%+v: got %v; want %q", tc, err, says)
		}
	}
}
