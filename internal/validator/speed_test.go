package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheTimedLoopRunsToItsEnd(t *testing.T) {
	if _, steps, err := timedLoop(12).Execute(t.Context()); err != nil || steps != 63<<6 {
		t.Errorf("it ran %d steps: %v", steps, err)
	}
}

// By hand: 2^32 steps take 42.9 s at twice 5 ns, and 343.6 s to hash at twice 40 ns.
// A 200th of a gigabit is 0.625 MB a second. From three replicas come 400 parts, 52.4 MB,
// and 3,686,400 messages, 88.5 MB. From one come 409,600 nodes, 36.5 MB.
func TestTheEstimateCountsEveryStage(t *testing.T) {
	for _, c := range []struct {
		speed speed
		cores int
		want  []time.Duration
	}{
		{speed{hash: 40, step: 5}, 8, []time.Duration{28, 26, 17, 42, 48, 163}},
		{speed{hash: 40, step: 7}, 8, []time.Duration{28, 26, 17, 60, 60, 192}},
		{speed{hash: 40, step: 5}, 1, []time.Duration{28, 26, 17, 42, 386, 501}},
		{speed{hash: 40, step: 1}, 64, []time.Duration{28, 26, 17, 8, 8, 107}},
	} {
		r := estimateRebuild(chain.Reference(), c.speed, c.cores, 5, 400)
		got := []time.Duration{r.state, r.inbox, r.graph, r.replay, r.history, r.total()}
		for i := range got {
			got[i] /= time.Second
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("at %v on %d cores: got %d seconds, want %d", c.speed, c.cores, got, c.want)
		}
	}
}
