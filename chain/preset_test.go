package chain_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestThePresetsGiveTheReferences(t *testing.T) {
	hourly := chain.Reference()
	hourly.Rules = chain.DefaultRules
	for preset, want := range map[chain.Preset]chain.Constants{chain.Hourly: hourly, chain.Continuous: chain.ReferenceContinuous()} {
		if got := preset.Fill(preset.Base()); got != want {
			t.Errorf("%s gives %+v, want %+v", preset, got, want)
		}
	}
	if amended := chain.Continuous.Fill(chain.Reference()); amended.BlockMoves != 2048 {
		t.Errorf("a stored chain that becomes continuous gets blocks of %d", amended.BlockMoves)
	}
	if new(chain.Preset).UnmarshalText([]byte("daily")) == nil {
		t.Error("an unknown preset is taken")
	}
}

func TestTheContinuousPresetFitsAnyWindowAndHistory(t *testing.T) {
	for window := uint64(15); window <= 4000; window++ {
		c := chain.Reference()
		c.Rules, c.Window, c.TraceBits = chain.ProgressRules, window, 12+int(window%21) // The budgets leave no room for votes.
		c.CensorshipBudget, c.AbsenceBudget = (window-13)/2, (window-13)/2
		if c = chain.Continuous.Fill(c); c.Validate() != nil || !c.Pipelined() {
			t.Fatalf("a window of %d gives %+v: %v", window, c, c.Validate())
		}
	}
}

func TestANewChainRemembersABoundedNumberOfMoves(t *testing.T) {
	c := chain.ReferenceContinuous()
	if c.MoveLifetime != 170 || c.MoveLifetime*c.BlockMoves > 1<<23 {
		t.Errorf("it remembers %d blocks of %d moves", c.MoveLifetime, c.BlockMoves)
	}
	small, quick := c, c
	small.BlockMoves, quick.BlockTime = 8192, c.BlockTime/10
	if small.UsualLifetime() != 1000 || quick.UsualLifetime() != 1000 {
		t.Errorf("small blocks give a lifetime of %d, and quick ones %d", small.UsualLifetime(), quick.UsualLifetime())
	}
}
