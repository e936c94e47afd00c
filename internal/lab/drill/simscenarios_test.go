package drill

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

// These scenarios limit waits in seconds, which only a simulated clock keeps on a busy machine.
func TestScenariosOnASimulatedCluster(t *testing.T) {
	needs.Time(t)
	for _, name := range []string{"agree-small", "broken-seats-small", "dead-seats-small", "sustained-small", "assets-small"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(filepath.Join("../../../scenarios", name+".toml"))
			must(t, err)
			out, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
			simnet.Test(t, func(t *testing.T) {
				simulate(t, string(text), out, random, func(w *world) { w.playOwn(t, random) })
			})
		})
	}
}

// A withdrawal that misses its offer waits for up to 4 s. None may, from the chain's first epoch on, or once a new leader serves.
func TestTheFirstOffersOfAChainAndOfALeaderAreAccepted(t *testing.T) { // bug 3922
	const text = `
preset = "continuous"
seed = 71
accounts = 1000
seats = [{ count = 3 }]
load.phase = [{ for_s = 24, per_s = 100 }]
fault = [{ at_s = 12, who = "leader", action = "kill", for_s = 6 }]
expect.wait = [{ until_s = 10, max_s = 2.5 }, { from_s = 13, max_s = 2.5 }]
`
	out, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	simnet.Test(t, func(t *testing.T) {
		simulate(t, text, out, random, func(w *world) { w.playOwn(t, random) })
	})
}

// playOwn plays the scenario's listings, and its faults, which may only kill the leader or wipe the validator.
func (w *world) playOwn(t *testing.T, random *rand.Rand) {
	var listings sync.WaitGroup
	defer listings.Wait()
	for i, l := range w.Listings {
		listings.Go(func() {
			w.clock.Await(w.ctx, time.Duration(l.At))
			w.fail(w.playListing(i))
		})
	}
	for _, f := range w.Faults {
		w.clock.Await(w.ctx, time.Duration(f.At))
		fault, node := kill, w.nodes[w.leading()]
		switch fmt.Sprint(f.Action, f.Who) {
		case "kill [leader]":
		case "wipe [honest1]":
			fault, node = wipe, w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.command == "validator" })]
		default:
			t.Errorf("this test cannot play %+v", f)
		}
		w.playFor(f.Lasts(w.Chain), fault, []*simNode{node}, w.noteHarm(fault, []*simNode{node}), random)
	}
}
