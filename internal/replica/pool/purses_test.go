package pool_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

var euros, gold = chain.Listing{Symbol: "EUR", Issuer: chain.Key{'i'}}, chain.Listing{Symbol: "XAU", Issuer: chain.Key{'i'}}

func in(asset chain.Listing, units uint64, m chain.Move) chain.Move {
	return chain.WithSum(m, chain.Sum{Asset: asset.ID(), Units: units})
}

// newBenchOfPurses gives account 0 no dollars, and account 1 many. Each has 10 of both other assets.
func newBenchOfPurses(t *testing.T) *bench {
	g := &genesis.Genesis{Constants: chain.ReferenceContinuous().WithKernel(), Assets: []chain.Listing{euros, gold}}
	g.Program.Contract = abi.KernelContract
	for asset := range chain.AssetNumber(3) {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(0), Asset: asset, Ledger: 10}, genesis.Account{Key: key(1), Asset: asset, Ledger: 10})
	}
	g.Accounts[0].Ledger, g.Accounts[1].Ledger = 0, 1e6
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	return &bench{T: t, ledger: l, pool: instant.New[string]()}
}

func TestEachPursesFreeWithdrawalWaitsBesideTheOthers(t *testing.T) {
	b := newBenchOfPurses(t)
	b.add("euros", 0, in(euros, 1, withdrawal))
	b.add("gold", 0, in(gold, 1, withdrawal))
	b.add("dollars", 0, withdrawal)
	if reason := b.offer("again", 0, in(gold, 1, withdrawal)); reason != chain.NoFunds {
		t.Errorf("a second withdrawal of gold is answered %v", reason)
	}
	b.expect("euros", "gold", "dollars")
}

// Otherwise one balance could back any number of bids that would never be paid.
func TestAPursesBalanceIsHeldForTheMovesThatWait(t *testing.T) {
	b := newBenchOfPurses(t)
	for range 2 {
		b.add("first", 1, in(euros, 4, payment))
		b.add("gold", 1, in(gold, 5, payment))
		if reason := b.offer("second", 1, in(gold, 6, payment)); reason != chain.NoFunds {
			t.Errorf("more than the balance is answered %v", reason)
		}
		b.expect("first", "gold")
	}
}
