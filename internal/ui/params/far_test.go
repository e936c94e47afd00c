package params

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// These are the slowest commits of some sizes that `far-seat proofs` has timed.
func TestTheBoundAllowsForTheCommitsOfThePromisedNetwork(t *testing.T) {
	c := chain.ReferenceContinuous()
	for mb, measured := range map[float64]time.Duration{0: 114 * time.Millisecond, 3.4: 631 * time.Millisecond, 6.5: 1013 * time.Millisecond, 8.4: 1424 * time.Millisecond} {
		if allowed := time.Duration((chain.FarCommitShare + mb*chain.FarSharePerMB) * float64(c.BlockTime)); allowed < measured {
			t.Errorf("it allows %s for %g MB, and that can take %s", allowed, mb, measured)
		}
	}
	if far, near := c.FarDelay(chain.LinkRate), c.Bounds().WorstDelay; far <= near {
		t.Errorf("the delay is %d blocks with such commits, and %d without", far, near)
	}
}
