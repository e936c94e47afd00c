package hearing

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// Every commit takes as long as the bound allows.
func TestGreedyLiarsStayWithinTheBoundOfDistantReplicas(t *testing.T) {
	needs.Time(t)
	c := chain.ReferenceContinuous()
	bound := c.Window + c.FarDelay(chain.LinkRate)
	for _, p := range []plan{bestPlan, {36, 540 * ms, 70, 560}, {30, 480 * ms, 62, 520}, {0, 1500 * ms, 60, 600}, {0, 9 * time.Second, 52, 480}} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			t.Parallel()
			g := &greedy{plan: p, constants: c, commit: 320 * ms, perMB: 160 * ms, away: 160 * ms, callSize: leanCall}
			wait := g.wait()
			if t.Logf("%d blocks of %d", wait, bound); wait > bound || g.given != len(g.gifts) {
				t.Errorf("the liars made %d of their %d moves", g.given, len(g.gifts))
			}
		})
	}
}
