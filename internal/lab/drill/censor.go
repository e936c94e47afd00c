package drill

import (
	"math"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// leastRun is how many ticks in a row a targeted censor may take, however small its budget.
const leastRun = 3

// censor decides, block by block, whether honest moves are held back. It pays
// one tick of its budget for each censored block that is a tick.
type censor struct {
	scenario.Censor
	budget, spent uint64

	stretch, elapsed uint64 // spread: the ticks over which to spend, and those gone
	run, longestRun  uint64 // targeted: the ticks taken in a row, and how many may be
}

// newCensor shares a targeted censor's budget among the splits of one path, since
// those are the moves from whose delay a lie gains.
func newCensor(c scenario.Censor, constants chain.Constants, windowLeft uint64) *censor {
	budget := uint64(math.Floor(c.BudgetShare*float64(constants.CensorshipBudget) + 1e-9))
	splits := constants.PathMoves() - 2
	return &censor{Censor: c, budget: budget, stretch: max(windowLeft, budget), longestRun: max(leastRun, (budget+splits-1)/splits)}
}

// holds reports whether an honest move that is sent now is kept from the next block.
func (c *censor) holds() bool {
	switch {
	case c.spent >= c.budget:
		return false
	case c.Pattern == scenario.Spread:
		return c.spent*c.stretch <= c.elapsed*c.budget
	case c.Pattern == scenario.Targeted:
		return c.run < c.longestRun
	}
	return true
}

// mayHoldAfter reports whether holds can be true after some more blocks, whichever of them are ticks.
func (c *censor) mayHoldAfter(blocks uint64) bool {
	later := *c
	if blocks > 0 {
		later.elapsed, later.run = c.elapsed+blocks, 0
	}
	return later.holds()
}

// censors reports whether the next block is censored, given whether an honest move is waiting.
func (c *censor) censors(waiting bool) bool {
	return c.holds() && (waiting || c.Pattern != scenario.Targeted)
}

// endBlock accounts for a block, and reports whether it was censored.
func (c *censor) endBlock(tick, waiting bool) bool {
	censored := c.censors(waiting)
	switch {
	case !censored:
		c.run = 0
	case tick:
		c.spent++
		c.run++
	}
	if tick {
		c.elapsed++
	}
	return censored
}
