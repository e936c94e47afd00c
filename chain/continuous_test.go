package chain_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestContinuousConstantsMustFitTogether(t *testing.T) {
	if err := chain.ReferenceContinuous().Validate(); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*chain.Constants){
		"close_blocks is 0":     func(c *chain.Constants) { c.CloseBlocks = 0 },
		"close_blocks is 1801":  func(c *chain.Constants) { c.CloseBlocks = c.EpochBlocks + 1 },
		"dormant_ticks is 299":  func(c *chain.Constants) { c.DormantTicks = c.Window - 1 },
		"record_epochs is":      func(c *chain.Constants) { c.RecordEpochs = 1 << 13 },
		"record_epochs is 168":  func(c *chain.Constants) { c.RecordEpochs = 168 },
		"pipeline_ticks is 301": func(c *chain.Constants) { c.PipelineTicks = 301 },
		"pipeline_ticks is 15":  func(c *chain.Constants) { c.PipelineTicks = 15 },
		"twice ticks_per_move":  func(c *chain.Constants) { c.PipelineTicks = 3 },
		"carry_steps is 1":      func(c *chain.Constants) { c.CarrySteps = 1 },
		"block_steps is":        func(c *chain.Constants) { c.BlockSteps, c.CarrySteps = 1<<31, 1<<31 },
	} {
		c := chain.ReferenceContinuous()
		if spoil(&c); c.Validate() == nil || !strings.Contains(c.Validate().Error(), want) {
			t.Errorf("wanted %q, and got %v", want, c.Validate())
		}
	}
}

// Otherwise every stored chain would get another id.
func TestAnHourlyChainsManifestHasNoNewConstant(t *testing.T) {
	if text, _ := json.Marshal(chain.Reference()); !strings.HasSuffix(string(text), `"move_lifetime":1000}`) {
		t.Errorf("it is %s", text)
	}
}

func TestAWithdrawalIsPaidWithin700BlocksOfBeingSaved(t *testing.T) {
	b := chain.ReferenceContinuous().Bounds()
	want := chain.PipelineBounds{CatchUpTicks: 16, PendingEpochs: 19, MovedClaims: 7800, BudgetTicks: 600, RequestBound: 700}
	if b.PipelineBounds != want || b.SmallMoveBlocks != 24 || 30+300+b.WorstDelay != 700 {
		t.Errorf("the bounds are %+v", b)
	}
	if hourly := chain.Reference().Bounds(); hourly.PipelineBounds != (chain.PipelineBounds{}) {
		t.Errorf("an hourly chain has %+v", hourly)
	}
}
