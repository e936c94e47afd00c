package main

import (
	"testing"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

func TestParamsDefaultToTheReference(t *testing.T) {
	var c paramsCmd
	if err := kong.ApplyDefaults(&c, moneyTypes()...); err != nil {
		t.Fatal(err)
	}
	if got := chain.Constants(c.Constants); got != chain.Reference() {
		t.Errorf("the flags default to %+v", got)
	}
	p, err := params.Derive(chain.Reference(), c.Economy, c.Hardware)
	if err != nil || p.Bond*100 != float64(chain.Reference().Bond) {
		t.Errorf("the default inputs give a bond of $%v, %v", p.Bond, err)
	}
	if p.WorstRecoveryS != 205 || !p.RecoveryFits {
		t.Errorf("the default hardware recovers in %g s", p.WorstRecoveryS)
	}
}
