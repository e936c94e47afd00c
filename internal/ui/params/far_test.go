package params

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// These are the slowest commits that `far-seat proofs` has timed. At 0.5 MB it is the second slowest of 17, since one took 574 ms.
func TestTheBoundAllowsForTheCommitsOfThePromisedNetwork(t *testing.T) {
	c := chain.ReferenceContinuous()
	for mb, measured := range map[float64]time.Duration{0: 114 * time.Millisecond, 0.5: 274 * time.Millisecond, 3.4: 631 * time.Millisecond, 6.5: 1013 * time.Millisecond, 8.4: 1424 * time.Millisecond} {
		if allowed := time.Duration((chain.FarCommitShare + mb*chain.FarSharePerMB) * float64(c.BlockTime)); allowed < measured {
			t.Errorf("it allows %s for %g MB, and that can take %s", allowed, mb, measured)
		}
	}
}

func TestDistantReplicasKeepTheDisputeBound(t *testing.T) {
	c, bug := chain.ReferenceContinuous(), known.Bug(t, 2065)
	if far, bound := c.FarDelay(chain.LinkRate), c.Bounds().DisputeBound; far > bound {
		bug.Errorf("the estimate is %d blocks, and the bound %d", far, bound)
	}
}
