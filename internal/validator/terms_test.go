package validator

import (
	"context"
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// Bug 1107. A thief's head could name such terms for each pending epoch, and have all of the memory decoded for each.
func TestTermsWhoseCodeCoversTheBalancesAreRefused(t *testing.T) {
	g := &genesis.Genesis{Constants: chain.Reference(), Authority: chain.Key{'a'}, Program: trace.Program{Entry: 0x10000, DataStart: 0x20000}}
	for end, want := range map[uint64]error{abi.Balances: nil, abi.MemoryEnd: errImpossibleTerms} {
		named := g.Terms()
		named.Program.DataStart = end
		book := rulebook{g, terms.NewCache(g.Terms(), func(context.Context, parts.ID) ([]byte, error) { return named.Encode(), nil })}
		if _, err := book.of(t.Context(), chain.Enactment{Terms: named.Hash(), Since: 2}, 2); !errors.Is(err, want) {
			t.Errorf("with code up to %#x it says %v", end, err)
		}
	}
}

// Bug 2066. Epochs of the old terms may still be unrecorded when the first of the new is confirmed.
func TestAReplayGoesOnWhenLaterTermsAreConfirmed(t *testing.T) {
	g := &genesis.Genesis{Constants: chain.ReferenceContinuous()}
	for follows, want := range map[chain.Enactment]bool{{}: true, {Terms: chain.Hash{'x'}, Since: 1}: false} {
		next := g.Terms()
		next.Follows = follows
		f := new(follower)
		f.rulebook = rulebook{g, terms.NewCache(g.Terms(), func(context.Context, parts.ID) ([]byte, error) { return next.Encode(), nil })}
		if _, err := f.rulebook.cache.Named(t.Context(), next.Hash()); err != nil {
			t.Fatal(err)
		}
		a := &f.agenda
		a.Confirmed, a.open.Epoch, a.epochHeaders, a.Latest.Terms = 2, 3, make([]parts.EpochHeader, 2), chain.Enactment{Terms: next.Hash(), Since: 2}
		if got := f.bornOut(newRun(1, chain.Enactment{})); got != want {
			t.Errorf("under terms that follow %v, the run of epoch 1 is kept: %v", follows, got)
		}
	}
}

func TestOnlyTermsWithTheFirstKernelMayHaveAnotherLengthOfHistory(t *testing.T) {
	plain := chain.ReferenceContinuous()
	kernel := plain.WithKernel()
	for _, c := range []struct {
		founded, named chain.Constants
		bits           int
		want           error
	}{
		{plain, kernel, 32, nil}, {plain, kernel, 31, nil},
		{plain, kernel, 30, errImpossibleTerms}, {plain, plain, 32, errImpossibleTerms}, {kernel, kernel, 32, errImpossibleTerms},
	} {
		g := &genesis.Genesis{Constants: c.founded, Authority: chain.Key{'a'}, Program: trace.Program{Entry: 0x10000, DataStart: 0x20000}}
		g.Constants.TraceBits = 31
		named := g.Terms()
		if named.Constants = c.named; c.named.Kernel() {
			named.Constants.BlockFuel, named.Program.Contract = chain.UnitFuel, abi.KernelContract
		}
		named.Constants.TraceBits, named.Constants.MoveFee = c.bits, 2
		book := rulebook{g, terms.NewCache(g.Terms(), func(context.Context, parts.ID) ([]byte, error) { return named.Encode(), nil })}
		if _, err := book.of(t.Context(), chain.Enactment{Terms: named.Hash(), Since: 2}, 2); !errors.Is(err, c.want) || named.Validate() != nil {
			t.Errorf("with %d bits, and a kernel at first (%t) and now (%t), it says %v", c.bits, c.founded.Kernel(), c.named.Kernel(), err)
		}
	}
}
