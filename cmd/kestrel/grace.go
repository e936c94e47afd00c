package main

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

// A grace that nobody has typed is the longest that the window allows. So raising a budget would shorten it, and give
// slow seats less tolerance, and not more. Both init and amend propose lengthen the window instead.

// lengthensWindow reports whether some valid constants are to get the usual grace, and a window with room for it. It fails if the window was typed,
// except on a trial. A trial also keeps a window that is shorter than the reference's, since that is what makes it quick.
func (f chainFlags) lengthensWindow(c chain.Constants, trial bool) (bool, error) {
	var typed chain.Constants
	if err := f.override(&typed); err != nil {
		return false, err
	}
	switch {
	case !c.GraceIsShort(), typed.VoteTicks > 0, f.Scenario != "":
		return false, nil
	case trial && (typed.Window > 0 || c.Window < chain.Reference().Window):
		return false, nil
	case typed.Window > 0:
		return false, fmt.Errorf("with a window of %d, %s. Raise window or leave it unset, or else add --set vote_ticks=%d", c.Window, params.DescribeShortGrace(c), c.VoteTicks)
	}
	return true, nil
}

// keepGrace follows an amendment that brings votes. It leaves constants that are not valid for the proposal's check to refuse.
func (c *amendProposeCmd) keepGrace(next *chain.Constants, trial bool) error {
	typed := chainFlags{Constants: c.Constants, Set: c.Set}
	if valid := next.Validate() == nil; !valid {
		return nil
	}
	if lengthens, err := typed.lengthensWindow(*next, trial); !lengthens {
		return err
	}
	*next = next.WithUsualGrace()
	next.BlockFuel = min(next.BlockFuel, next.MostBlockFuel()) // A longer window leaves less for each block.
	return typed.override(next)
}
