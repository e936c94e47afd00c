package attack

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A block takes whatever has come when it is cut, and a seat has one turn in a round, which lasts longer the
// more moves it brings. So liars who give each move as soon as they have it fill few blocks. A squad that is
// to fill them gives its moves in volleys: just after a block, and only once all that are due have been worked out.

// volley follows each block, and returns those of the shared cards that may be offered until the next. The highest come first.
//
// Splits go in whole lanes, as many as the squad can back at once. The last few go with the proofs, which fill a lane by their size.
func (c *campaign) volley(shared []card) []card {
	saved := func(k card) bool { return k.squad.Fill && c.ration.keepsBack(k) }
	var offered, ready, most int // These count splits.
	for _, k := range shared {
		if k.squad.Fill && k.node.Height > 0 {
			if most = len(k.squad.players()) * seatwire.MaxNodes; saved(k) {
				ready++
			} else {
				offered++
			}
		}
	}
	lane := int(c.constants.LaneMoves)
	more := min(ready, most-offered) / lane * lane
	if c.working() {
		more = 0
	} else if offered+more == 0 {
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
