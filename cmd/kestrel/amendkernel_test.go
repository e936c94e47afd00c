package main

import (
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

func TestABoundedChainGetsAFullHistoryWithItsKernel(t *testing.T) {
	g := &genesis.Genesis{Constants: chain.Hourly.Base()} // Its guest is unknown, and so custom.
	g.Constants.Rules = chain.ProgressRules
	g.Constants = params.ForAnyGuest(g.Constants, params.UsualHardware())
	proposed := func(trial bool, set map[string]string) *chain.Terms {
		terms := g.Terms()
		must(t, (&amendProposeCmd{Kernel: true, Set: set}).change(terms, trial))
		must(t, terms.Constants.MayFollow(g.Constants))
		return terms
	}
	terms, usual := proposed(false, nil), chain.ReferenceContinuous().WithKernel()
	if c := terms.Constants; c.TraceBits != usual.TraceBits || c.BlockSteps != usual.BlockSteps || c.BlockFuel < usual.BlockFuel*3/4 {
		t.Errorf("the constants are %+v", c)
	}
	must(t, params.CheckBudget(g, 5, terms))

	// The first epoch may start from all that the custom guest left, however long its history now is.
	terms.Constants.AbsenceBudget = 150
	if err := params.CheckBudget(g, 5, terms); !errors.Is(err, params.ErrShortBudget) {
		t.Errorf("a budget that is too short for a full memory gets %v", err)
	}
	for want, terms := range map[int]*chain.Terms{
		23: proposed(true, nil), 28: proposed(true, map[string]string{"trace_bits": "28"}), 30: proposed(false, map[string]string{"trace_bits": "30"}),
	} {
		if terms.Constants.TraceBits != want {
			t.Errorf("trace_bits is %d, and not %d", terms.Constants.TraceBits, want)
		}
	}
}
