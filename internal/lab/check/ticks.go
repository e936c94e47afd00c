package check

import (
	"slices"
	"sort"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// The leader says which blocks are ticks, and the model must take its word. So the rules in this
// file hold it to what a tick means. It may not tick while it leaves a true move out, and it may
// not stop ticking. They need a drill's notes, which say when a fault or a crowded machine was an excuse.

// mostIdle is the longest run of blocks that may be neither full nor ticks, and hold no game
// move. Seats can slow a round only by making real moves, which the dispute bound allows for.
// Without those a round is late only if the leader is, and then it ends in the next block or so.
const mostIdle = 3

// heights is a set of blocks.
type heights map[uint64]bool

func heightsOf(list []uint64) heights {
	set := heights{}
	for _, height := range list {
		set[height] = true
	}
	return set
}

// laneOf measures a block's game moves.
func laneOf(b *chain.Block) (used room) {
	for _, e := range b.Entries {
		if kind := e.Move.Kind(); kind.Game() && !kind.Leaders() && !amends(kind) {
			used.laneMoves++
			used.laneBytes += uint64(chain.Size(e.Move))
		}
	}
	return used
}

// fills reports whether the lane could not take one more move of the largest size.
func (r room) fills(c chain.Constants) bool {
	return r.laneMoves >= c.LaneMoves || r.laneBytes+largestProof > c.LaneBytes
}

func (c *checker) full(b *chain.Block) bool { return laneOf(b).fills(c.constants) }

func (c *checker) idle(b *chain.Block) bool { return !b.Tick && !c.full(b) }

// listAbsences finds the blocks in which no honest move was owed. A validator that a fault has hit
// is away until it next moves, since nothing else shows that it has recovered. But it must be
// back within the absence budget, which is all that the protocol allows it for that. It also
// finds the blocks in which it came back with some of that budget left.
func (c *checker) listAbsences() (absent, returns heights) {
	absent, returns = heightsOf(c.Note.Imposed), heights{}
	faulted := heightsOf(c.Note.Faulted)
	var left uint64 // It may be away for so many more ticks.
	for _, b := range c.blocks {
		switch {
		case faulted[b.Height]:
			absent[b.Height], left = true, c.playedAt(b.Height).AbsenceBudget
		case slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return c.honest[e.Sender] }):
			returns[b.Height], left = left > 0, 0
		case left > 0 && b.Tick:
			absent[b.Height] = true
			left--
		}
	}
	return absent, returns
}

// lostBefore is how many milliseconds of some lapses fell between a block and its parent.
func (c *checker) lostBefore(b *chain.Block, lapses []record.Lapse) (millis int64) {
	from := b.Time - c.gap(b)
	first := sort.Search(len(lapses), func(i int) bool { return lapses[i].To > from })
	for _, l := range lapses[first:] {
		if l.From >= b.Time {
			break
		}
		millis += l.Lost * (min(l.To, b.Time) - max(l.From, from)) / (l.To - l.From)
	}
	return millis
}

// checkPrompt judges a move that was due after one block, and until another took it or the game ended.
// It is allowed a tick more for each block's time that the validator was starved meanwhile.
func (c *checker) checkPrompt(epoch, after, through uint64, what string, name any) {
	if !c.Note.Complete || len(c.honest) == 0 {
		return
	}
	// A move that falls due in the middle of a round is in the next, which is its second tick.
	allowed := int64(max(2, c.playedAt(through).TicksPerMove))
	var ticks, starved int64
	for height := after + 1; height <= min(through, c.height()); height++ {
		if b := c.block(height); !c.absent[height] && !c.backlogs[height].holds(epoch) {
			starved += c.lostBefore(b, c.Note.StarvedHonest)
			// A validator comes back in the middle of a round too, so that round cannot be a move's last.
			spared := c.returns[height] && ticks == allowed-1
			if b.Tick && !spared {
				ticks++
			}
		}
	}
	switch over := ticks - allowed; {
	case over <= 0:
	case starved >= c.blockMillis(uint64(over)):
		c.excused++
	default:
		c.report(SlowMove, through, "%s %+v was due from block %d, through %d ticks that no fault excuses, in which the honest side was starved for %d ms",
			what, name, after, ticks, starved)
	}
}

// checkTrueMoves goes over all that fell due under the true claim, and over its pages.
func (c *checker) checkTrueMoves(e *epoch, g *game, t truth, payable, finish uint64) {
	if won := e.confirmation; won != nil && (won.Span == t.span || won.Settled() && won.End == t.end) {
		c.checkPrompt(e.number, payable, finish, "a page of epoch", e.number)
	}
	i := slices.IndexFunc(g.claims, func(claim *claim) bool { return claim.Span == t.span })
	if i < 0 {
		return
	}
	// Before the first claim no timer runs, so a tick costs nothing.
	root := g.claims[i].root
	c.checkPrompt(e.number, g.made+g.claims[0].root.born+1, g.made+root.born+1, "the true claim of epoch", e.number)
	// A liar's split can make a true node long before the true claim reaches down to it.
	var visit func(n *node, reached uint64)
	visit = func(n *node, reached uint64) {
		if n.dueThrough > 0 {
			c.checkPrompt(e.number, g.made+max(n.dueAfter, reached), g.made+min(n.dueThrough, g.blocks), "the move for the true node", n.Node)
		}
		if n.left != nil {
			visit(n.left, max(reached, n.bisectedIn))
			visit(n.right, max(reached, n.bisectedIn))
		}
	}
	visit(root, root.born+1)
}

// checkTicking finds the runs of blocks in which time stood still for no reason.
func (c *checker) checkTicking() {
	if !c.Note.Complete {
		return
	}
	stalls := c.stalls(c.leaderLost)
	for _, height := range stalls {
		c.report(NoTicks, height, "this and the %d blocks before it are no ticks and hold no game move, though the leader was not hindered or starved for so long", mostIdle)
	}
	c.excused += max(len(c.stalls(func(b *chain.Block) int64 { return c.lostBefore(b, c.Note.Hindered) }))-len(stalls), 0)
}

// stalls lists the blocks at which a run with no tick and no game move became too long. Each block gives its
// round at least half a block's time, so a leader that loses so much may need one block more.
func (c *checker) stalls(lost func(*chain.Block) int64) (heights []uint64) {
	var run int64 // It is counted in milliseconds, and each block adds a block's time.
	reported := false
	for _, b := range c.blocks {
		run = max(run+c.blockMillis(1)-2*lost(b), 0)
		if b.Tick || laneOf(b).laneMoves > 0 {
			run, reported = 0, false
		}
		if run >= (mostIdle+1)*c.blockMillis(1) && !reported {
			heights, reported = append(heights, b.Height), true
		}
	}
	return heights
}

// leaderLost is how many milliseconds before a block the promise leaves out.
func (c *checker) leaderLost(b *chain.Block) int64 {
	return max(c.lostBefore(b, c.Note.Hindered), c.lostBefore(b, c.Note.StarvedLeader))
}

// lostTo is what the blocks after one height and up to another lost while the leader was hindered or starved.
// No block is excused more than it wasted: all of its time if it was idle, and otherwise what passed a block's time.
func (c *checker) lostTo(after, through uint64) (blocks uint64, millis int64) {
	var idle int64 // It is counted as in stalls.
	for _, b := range c.blocks[after:through] {
		lost, wasted := c.leaderLost(b), max(c.gap(b)-c.blockMillis(1), 0)
		if c.idle(b) {
			idle, wasted = idle+min(2*lost, c.blockMillis(1)), c.gap(b)
		}
		millis += min(lost, wasted)
	}
	return uint64(idle / c.blockMillis(1)), millis
}

// gap is how long after its parent a block was built. The first has none.
func (c *checker) gap(b *chain.Block) int64 { return b.Time - c.block(max(b.Height-1, 1)).Time }

func (c *checker) blockMillis(blocks uint64) int64 {
	return int64(blocks) * int64(c.constants.BlockTime) / 1e6
}

// measureTicks takes the figures of a closed epoch's pace.
func (c *checker) measureTicks(e *epoch, finish uint64, f *Figures) {
	var ticks, millis, sinceTick int64
	for _, b := range c.blocks[e.closed:finish] {
		if c.full(b) {
			f.FullBlocks++
			f.WaitTicks++
			continue
		}
		inGame := e.confirmed == 0 || b.Height <= e.confirmed
		sinceTick += c.gap(b)
		if inGame {
			millis += c.gap(b)
		}
		if !b.Tick {
			f.IdleBlocks++
			continue
		}
		f.WaitTicks++
		raise(&f.TickGapMaxMs, sinceTick)
		sinceTick = 0
		if inGame {
			ticks++
		}
	}
	f.TicksPerS = float64(ticks*1e6/max(millis, 1)) / 1000
}
