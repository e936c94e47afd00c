package seatwire_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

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
