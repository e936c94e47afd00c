package attack

import "slices"

// A block takes whatever has come when it is cut, and a seat has one turn in a round, which lasts longer the more moves it
// brings. So liars who give each move as soon as they have it fill few blocks. A squad that is to fill them
// gives its moves in volleys: all at once, just after a block, in a round in which none of its seats has had a turn.

// volleyPause is how many ticks show that the round of the last volley has closed, and that the honest side has answered.
const volleyPause = 2

// volley follows each block, and returns those of the shared cards that may be offered until the next.
func (c *campaign) volley(shared []card) []card {
	saved := func(k card) bool { return k.squad.Fill && c.ration.keepsBack(k) }
	if slices.ContainsFunc(shared, func(k card) bool { return k.squad.Fill && !saved(k) }) {
		c.volleyTick = c.game.Ticks()
	}
	if c.game.Ticks() < c.volleyTick+volleyPause || c.working() {
		return slices.DeleteFunc(shared, saved)
	}
	return shared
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
