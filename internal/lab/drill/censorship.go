package drill

import (
	"slices"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// censorship applies the scenario's censors: it keeps their budgets, and fills
// the blocks that they censor. Its methods are called with the run's lock held.
type censorship struct {
	*run
	censors []*censor
	held    int           // honest offers that wait at a tap
	changed chan struct{} // closed when a hold may have ended
	imposed []uint64      // the blocks that the scenario kept every honest validator out of

	heldAtStart atomic.Int32 // honest claims that wait for the liars' head start; it needs no lock
}

// holds reports whether an honest offer that arrives now must wait.
func (cs *censorship) holds() bool { return slices.ContainsFunc(cs.censors, (*censor).holds) }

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
	imposed := heldDown || cs.heldAtStart.Load() > 0
	for _, c := range cs.censors {
		imposed = c.endBlock(b.Outcome.Tick, cs.waiting()) || imposed
	}
	if imposed && cs.Validators.Honest > 0 {
		cs.imposed = append(cs.imposed, b.Height)
	}
}

// waiting reports whether an honest move that is due is being held back.
func (cs *censorship) waiting() bool {
	return cs.held > 0 && slices.ContainsFunc(cs.disputes, func(p *dispute) bool { return p.settled == 0 && len(p.duties()) > 0 })
}

func (cs *censorship) start(plan scenario.Censor) {
	p := cs.disputes[plan.Epoch-1]
	if p.settled > 0 {
		cs.note("the %s censor of epoch %d started after its last payout, and had nothing to hold back", plan.Pattern, plan.Epoch)
		return
	}
	c := newCensor(plan, cs.Chain, p.windowLeft())
	cs.censors = append(cs.censors, c)
	cs.narrator.say(cs.now.height, attackers, "censors fill the blocks and hold back honest moves: %d ticks, %s", c.budget, c.Pattern)
	cs.enforce()
}

// enforce brings the taps and the stuffing in line with the censors.
func (cs *censorship) enforce() {
	close(cs.changed)
	cs.changed = make(chan struct{})
	cs.stuff()
}

func (cs *censorship) stuff() {
	cs.stuffer.Fill(cs.Stuffing.Blocks || slices.ContainsFunc(cs.censors, func(c *censor) bool { return c.censors(cs.waiting()) }))
}
