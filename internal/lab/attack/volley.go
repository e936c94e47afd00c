package attack

import "slices"

// A block takes whatever has come when it is cut, and a seat has one turn in a round. So liars who give each
// move as soon as they have it fill few blocks. A squad that is to fill them gives its moves in volleys, just after
// a block. Mostly a volley is all that is due, which also tops up the blocks in which the honest answers begin. Liars
// who prove get no answers. So their splits go a lane at a time, and the last few with the proofs, which fill a lane by their size.

// volley follows each block, and returns those of the shared cards that may be offered until the next. The highest come first.
func (c *campaign) volley(shared []card) []card {
	saved := func(k card) bool { return k.squad.Fill && c.ration.keepsBack(k) }
	var offered, ready, more int // These count splits.
	for _, k := range shared {
		switch {
		case !k.squad.Fill || !k.squad.uses(Prove) || k.node.Height == 0:
		case saved(k):
			ready++
		default:
			offered++
		}
	}
	switch lane := int(c.constants.LaneMoves); {
	case offered > 0:
	case ready >= lane:
		more = lane
	case !c.working():
		return shared
	}
	return slices.DeleteFunc(shared, func(k card) bool {
		if saved(k) {
			more--
		}
		return saved(k) && more < 0
	})
}

// working reports whether some legal move is still being worked out.
func (c *campaign) working() bool {
	for _, h := range c.hands {
		if h.coming > 0 {
			return true
		}
	}
	return false
}
