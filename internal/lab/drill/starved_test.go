package drill

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

// starve lets each of some nodes run for 10 ms after each pause, and no two at the same time.
func (w *world) starve(nodes []*simNode, paused, lasts time.Duration) {
	f := simFault{name: "starvation", as: scenario.Starve, strike: func(_ *world, n *simNode, _ *rand.Rand) func() {
		var starving sync.WaitGroup
		starving.Go(func() {
			end := time.Now().Add(lasts)
			time.Sleep(paused * time.Duration(slices.Index(nodes, n)) / scenario.Replicas)
			for time.Now().Before(end) {
				n.process.SetPaused(true)
				time.Sleep(paused)
				n.process.SetPaused(false)
				time.Sleep(10 * time.Millisecond)
			}
		})
		return starving.Wait
	}}
	w.playFor(lasts, f, nodes, w.noteHarm(f, nodes), rand.New(rand.NewPCG(1, 0)))
}

// simulateFromTheClose returns the record's directory.
func simulateFromTheClose(t *testing.T, text string, faults func(*world)) string {
	out := t.TempDir()
	simnet.Test(t, func(t *testing.T) {
		simulate(t, text, out, rand.New(rand.NewPCG(1, 0)), func(w *world) {
			for w.games() == 0 && w.ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			faults(w)
		})
	})
	return out
}

// The game, the fault and the limits are those of the scenario starved.
func TestAGameEndsWithinItsWindowUnderAStarvedLeader(t *testing.T) {
	bug := known.Bug(t, 1501)
	out := simulateFromTheClose(t, `accounts = 50
epochs = 1
trace_steps = [50_000]
chain = { block_time = "100ms", trace_bits = 16, split_levels = 1, window = 37, censorship_budget = 0, absence_budget = 2 }
validators.dishonest = 4
load.withdrawals = [5]
attack = [{ epoch = 1, claims = 4, lie_kind = ["steal"], start = "after_honest" }]
expect = { at_least = { false_claims = 4 }, at_most = { false_timer_max = 10 } }
`, func(w *world) {
		w.starve([]*simNode{w.nodes[w.leading()]}, 150*time.Millisecond, 20*time.Second)
	})
	verdict, err := check.Dir(t.Context(), out)
	must(t, err)
	if verdict.WaitTicks > 42 {
		bug.Errorf("the wait was %d ticks", verdict.WaitTicks)
	}
}

// longestGapFrom is the longest time in milliseconds between blocks, from a height until five after the present one. Those may have been cut long ago.
func (w *world) longestGapFrom(from uint64) (longest int64) {
	var last int64
	through := w.height() + 5
	for b, err := range w.direct.Follow(w.ctx, from, client.GameOnly()) {
		if w.fail(err); err != nil || b.Height > through {
			break
		}
		if b.Height > from {
			longest = max(longest, b.Time-last)
		}
		last = b.Time
	}
	return longest
}

// A replica must get a core within 50 ms, as docs/runbook/cores.md says. Longer waits cost time, and nothing else.
func TestBlocksKeepTheirScheduleWheneverTheReplicasGetACoreWithin50ms(t *testing.T) {
	out := simulateFromTheClose(t, `accounts = 50
epochs = 1
chain = { block_time = "400ms", trace_bits = 16, window = 20, censorship_budget = 0, absence_budget = 2 }
validators.dishonest = 0
load.withdrawals = [5]
`, func(w *world) {
		replicas, from := w.nodes[:scenario.Replicas], w.height()
		w.starve(replicas, 50*time.Millisecond, 8*time.Second)
		if longest := w.longestGapFrom(from); longest > 800 {
			t.Errorf("with waits of 50 ms, blocks of 400 ms came %d ms apart", longest)
		}
		w.starve(replicas, 700*time.Millisecond, 8*time.Second)
		time.Sleep(2 * time.Second) // They may need an election.
		if longest := w.longestGapFrom(w.height()); longest > 800 {
			t.Errorf("after waits of 700 ms had ended, blocks of 400 ms came %d ms apart", longest)
		}
	})
	verdict, err := check.Dir(t.Context(), out)
	must(t, err)
	if len(verdict.Violations) > 0 {
		t.Error(verdict.Violations)
	}
}
