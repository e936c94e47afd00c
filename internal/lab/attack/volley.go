package attack

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// A block takes whatever has come when it is cut, and a seat has one turn in a round. So liars who give each
// move as soon as they have it fill few blocks. A squad that is to fill them gives its moves in volleys, just after
// a block. Mostly a volley is all that is due, which also tops up the blocks in which the honest answers begin. Liars
// who prove get no answers. So their splits go in whole lanes, and the last few with the proofs, which fill a lane by their size.

// volleyPause is how many ticks show that a volley's round is over. The next would otherwise begin in mid-block.
const volleyPause = 2

// volley follows each block, and returns those of the shared cards that may be offered until the next. The highest come first.
func (c *campaign) volley(shared []card) []card {
	saved := func(k card) bool { return k.squad.Fill && c.ration.keepsBack(k) }
	var offered, ready, most, more int // These count splits.
	for _, k := range shared {
		switch {
		case !k.squad.Fill || !k.squad.uses(Prove) || k.node.Height == 0:
		case saved(k):
			ready, most = ready+1, len(k.squad.players())*seatwire.MaxNodes
		default:
			offered++
		}
	}
	switch lane := int(c.constants.LaneMoves); {
	case offered > 0:
		c.nextVolley = c.game.Ticks() + volleyPause
	case c.working() || c.game.Ticks() < c.nextVolley:
	case min(ready, most) >= lane:
		more = min(ready, most) / lane * lane
	default:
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
