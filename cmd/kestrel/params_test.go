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
	for preset, want := range map[chain.Preset]chain.Constants{"": chain.ReferenceContinuous().WithKernel(), chain.Hourly: chain.Hourly.Base()} {
		if c.Preset = preset; c.constants() != want {
			t.Errorf("with the preset %q the flags default to %+v", preset, c.constants())
		}
	}
	p, err := params.Derive(chain.Reference(), c.Economy, c.Hardware)
	if err != nil || p.Bond*100 != float64(chain.Reference().Bond) {
		t.Errorf("the default inputs give a bond of $%v, %v", p.Bond, err)
	}
	if p.WorstRecoveryS != 207 || !p.RecoveryFits || c.Hardware != params.UsualHardware() {
		t.Errorf("the default hardware recovers in %g s", p.WorstRecoveryS)
	}
}
