package seatwire_test

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A lane takes the promised validator 1.7 s (bug 426).
func TestOnlyARoundThatIsLongEnoughForALanePassesTheCheckOfTiming(t *testing.T) {
	const lane, laneMiB = 1700 * time.Millisecond, 7
	c := chain.Reference()
	for block := time.Millisecond; block < 5*time.Second; block += time.Millisecond {
		c.BlockTime = chain.Duration(block)
		timing := seatwire.TimingOf(block)
		if round := timing.Round + laneMiB*timing.Stretch; seatwire.CheckTiming(c) == nil && round <= lane {
			t.Fatalf("a chain may have rounds of %s", round)
		}
	}
	if err := seatwire.CheckTiming(chain.Reference()); err != nil {
		t.Error(err)
	}
}

func TestAWindowMustAllowTwoTicksForEachMove(t *testing.T) {
	c := chain.Reference()
	stall := c.Bounds().StallTicks
	c.TicksPerMove = 1
	for window, passes := range map[uint64]bool{stall: false, stall + 1: true} {
		c.Window = window
		if err := seatwire.CheckTiming(c); c.Validate() != nil || (err == nil) != passes {
			t.Errorf("a window of %d gave %v", window, err)
		}
	}
}
