package drill

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

// censorWithLag has a validator answer after each block, while the director hears of every block so late.
// It returns the blocks that an answer was kept out of, and those that the checker is told of.
func censorWithLag(t *testing.T, pattern scenario.Pattern, lag time.Duration, blocksPerTick uint64) (kept, noted []uint64) {
	c := chain.ReferenceContinuous()
	c.CensorshipBudget = 5
	g := gate{newDirector(t.Context(), &stage{Scenario: &scenario.Scenario{Chain: c}, stuffer: new(attack.Stuffer)})}
	g.flow.closes, g.Validators.Honest = slices.Grow(g.flow.closes, 1)[:1], 1 // An epoch is unpaid.
	g.censorship.censors = []*censor{newCensor(scenario.Censor{Pattern: pattern, BudgetShare: 1}, c, 20)}
	block := time.Duration(c.BlockTime)
	var all sync.WaitGroup
	for height := range 25 * blocksPerTick {
		all.Go(func() {
			asked := time.Now()
			admitted := g.admits(t.Context(), question{pageName, height})
			g.mu.Lock()
			defer g.mu.Unlock()
			if !admitted || time.Since(asked) > block/2 {
				kept = append(kept, height+1)
			}
		})
		time.Sleep(block)
		all.Go(func() {
			time.Sleep(lag)
			g.mu.Lock()
			defer g.mu.Unlock()
			g.now.height = height + 1
			g.censorship.impose(&chain.Block{Header: chain.Header{Height: height + 1, Tick: (height+1)%blocksPerTick == 0}}, false)
			g.censorship.enforce()
		})
	}
	time.Sleep(lag + block)
	all.Wait()
	slices.Sort(kept)
	return kept, g.censorship.imposed
}

func TestACensorTakesJustTheBlocksThatItNotesHoweverLateTheDirectorIs(t *testing.T) {
	expectExactCensorship(t, 1)
}

func TestACensorTakesTheBlocksThatItNotesThoughSomeAreNoTicks(t *testing.T) { // bug 2702
	expectExactCensorship(t, 2)
}

func expectExactCensorship(t *testing.T, blocksPerTick uint64) {
	bug := known.Bug(t, 2561)
	for _, pattern := range []scenario.Pattern{scenario.Burst, scenario.Spread, scenario.Targeted} {
		for _, lag := range []time.Duration{time.Millisecond, 700 * time.Millisecond, 7 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				kept, noted := censorWithLag(t, pattern, lag, blocksPerTick)
				fail := t.Errorf
				if lag > time.Second && len(kept) > 5 && !slices.ContainsFunc(noted, func(h uint64) bool { return !slices.Contains(kept, h) }) {
					fail = bug.Errorf // It takes too many, and never too few.
				}
				if blocksPerTick == 1 && len(kept) != 5 || !slices.Equal(kept, noted) {
					fail("%v late, a %s censor of 5 ticks took blocks %v, and noted %v", lag, pattern, kept, noted)
				}
			})
		}
	}
}
