package drill

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

// These scenarios limit waits in seconds, which only a simulated clock keeps on a busy machine.
func TestScenariosOnASimulatedCluster(t *testing.T) {
	needs.Time(t)
	for _, name := range []string{"agree-small", "broken-seats-small"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(filepath.Join("../../../scenarios", name+".toml"))
			must(t, err)
			out, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
			simnet.Test(t, func(t *testing.T) {
				simulate(t, string(text), out, random, func(w *world) { w.killLeaders(t, random) })
			})
		})
	}
}

// killLeaders plays the scenario's own faults, which must all be of that kind.
func (w *world) killLeaders(t *testing.T, random *rand.Rand) {
	for _, f := range w.Faults {
		if f.Action != scenario.Kill || fmt.Sprint(f.Who) != "[leader]" {
			t.Errorf("this test cannot play %+v", f)
		}
		w.clock.Await(w.ctx, time.Duration(f.At))
		leader := []*simNode{w.nodes[w.leading()]}
		w.playFor(f.Lasts(w.Chain), kill, leader, w.noteHarm(kill, leader), random)
	}
}
