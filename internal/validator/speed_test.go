package validator

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheTimedLoopRunsToItsEnd(t *testing.T) {
	if _, steps, err := timedLoop(12).Execute(t.Context()); err != nil || steps != 63<<6 {
		t.Errorf("it ran %d steps: %v", steps, err)
	}
}

// By hand: 2^32 steps take 42.9 s at twice 5 ns, and 343.6 s to hash at twice
// 40 ns. A 200th of three gigabit links is 1.875 MB a second, and 400 parts are 52.4 MB.
func TestTheEstimateCountsEveryStage(t *testing.T) {
	for cores, want := range map[int][3]time.Duration{8: {28, 42, 48}, 1: {28, 42, 386}, 64: {28, 42, 42}} {
		r := estimateRebuild(chain.Reference(), speed{hash: 40, step: 5}, cores, 5, 400)
		got := [3]time.Duration{r.download / time.Second, r.replay / time.Second, r.history / time.Second}
		if got != want || r.total() != r.download+r.replay+r.history {
			t.Errorf("on %d cores: got %d seconds, want %d", cores, got, want)
		}
	}
}
