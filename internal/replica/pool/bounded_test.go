package pool_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

func TestTheLargestCallCannotHoldUpABoundedGuestForNothing(t *testing.T) { // bug 1844
	c := params.ForAnyGuest(chain.Reference(), params.UsualHardware())
	g := &genesis.Genesis{Constants: c}
	for i := range accounts {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key(i), Ledger: 1e6})
	}
	l, err := ledger.New(g, nil)
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{T: t, ledger: l, pool: instant.New[string]()}
	largest := chain.Call{Allowance: uint32(min(c.BlockSteps, c.EpochSteps()-c.BlockReserve()))}
	if reason := b.pool.Add(l, chain.Entry{Sender: key(1), Expiry: c.MoveLifetime, Tip: 1000, Move: largest}, "largest"); reason != chain.OK {
		t.Fatal(reason)
	}
	b.add("withdrawal", 2, withdrawal)
	b.add("swap", 3, chain.Call{Allowance: 4000})
	var answers []string
	for range c.EpochBlocks {
		answers = append(answers, b.block()...)
	}
	if want := []string{"withdrawal", "largest", "swap"}; !slices.Equal(answers, want) {
		t.Errorf("a whole epoch answered %q, and not %q", answers, want)
	}
}
