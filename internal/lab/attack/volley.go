package attack

import "slices"

// A block takes whatever has come when it is cut, and a seat has one turn in a round, which lasts longer the
// more moves it brings. So liars who give each move as soon as they have it fill few blocks. A squad that is
// to fill them gives its moves in volleys: just after a block, and only once all that are due have been worked out.

// volley follows each block, and returns those of the shared cards that may be offered until the next.
func (c *campaign) volley(shared []card) []card {
	for _, h := range c.hands {
		if h.coming > 0 {
			return slices.DeleteFunc(shared, func(k card) bool { return k.squad.Fill && c.ration.keepsBack(k) })
		}
	}
	return shared
}
