package drill

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// censorship applies the scenario's censors: it keeps their budgets, and fills
// the blocks that they censor. Its methods are called with the run's lock held.
type censorship struct {
	*runner
	censors []*censor
	changed chan struct{} // closed when the director has acted on a block, or a fault has struck
	imposed []uint64      // the blocks that the scenario kept every honest validator out of

	// These say that a tap has kept an honest answer from the ledger since the last
	// tick: for a censor, and for the liars' head start.
	withheld, outrun bool
}

// holds reports whether an honest answer that is given now is kept from the ledger.
func (cs *censorship) holds() bool { return slices.ContainsFunc(cs.censors, (*censor).holds) }

// withhold notes that a tap has kept something from the ledger.
func (cs *censorship) withhold() {
	if !cs.withheld {
		cs.withheld = true
		cs.stuff()
	}
}

// mayHoldAfter reports whether holds can be true once the director has seen the block at a height.
func (cs *censorship) mayHoldAfter(height uint64) bool {
	unseen := height - min(height, cs.now.height)
	return slices.ContainsFunc(cs.censors, func(c *censor) bool { return c.mayHoldAfter(unseen) })
}

// endEpoch drops the censors of an epoch that has been paid.
func (cs *censorship) endEpoch(epoch uint64) {
	cs.censors = slices.DeleteFunc(cs.censors, func(c *censor) bool {
		if c.Epoch == epoch {
			cs.note("the %s censor of epoch %d spent %d of its %d ticks", c.Pattern, c.Epoch, c.spent, c.budget)
		}
		return c.Epoch == epoch
	})
}

// impose charges a block to the censors, and notes whether the scenario kept
// every honest validator out of it.
func (cs *censorship) impose(b *chain.Block, heldDown bool) {
	imposed := heldDown || cs.outrun
	for _, c := range cs.censors {
		imposed = c.endBlock(b.Tick, cs.waiting()) || imposed
	}
	if imposed && cs.Validators.Honest > 0 {
		cs.imposed = append(cs.imposed, b.Height)
	}
	if b.Tick {
		cs.withheld, cs.outrun = false, false
	}
}

// waiting reports whether an honest move that is due is being held back.
func (cs *censorship) waiting() bool {
	if cs.flow != nil {
		return cs.withheld && cs.flow.unpaid() > 0
	}
	return cs.withheld && slices.ContainsFunc(cs.disputes, func(p *dispute) bool { return p.settled == 0 && len(p.duties()) > 0 })
}

func (cs *censorship) start(plan scenario.Censor) {
	if cs.isPaid(plan.Epoch) {
		cs.note("the %s censor of epoch %d started after its last payout, and had nothing to hold back", plan.Pattern, plan.Epoch)
		return
	}
	stretch := cs.Chain.Window
	if cs.flow == nil {
		stretch = cs.disputes[plan.Epoch-1].windowLeft()
	}
	c := newCensor(plan, cs.Chain, stretch)
	cs.censors = append(cs.censors, c)
	cs.narrator.say(cs.now.height, attackers, "censors fill the blocks and hold back honest moves: %d ticks, %s", c.budget, c.Pattern)
	cs.enforce()
}

// enforce wakes the taps, and brings the stuffing in line with the censors.
func (cs *censorship) enforce() {
	close(cs.changed)
	cs.changed = make(chan struct{})
	cs.stuff()
}

func (cs *censorship) stuff() {
	cs.stuffer.Fill(cs.Stuffing.Blocks || slices.ContainsFunc(cs.censors, func(c *censor) bool { return c.censors(cs.waiting()) }))
}
