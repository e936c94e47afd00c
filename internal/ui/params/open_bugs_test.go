package params

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestTheBoundAllowsForTheCommitsOfThePromisedNetwork(t *testing.T) {
	const measured = 900 * time.Millisecond // for a block of 4 MB, with round trips of 100 ms and a loss of 0.1%
	c, bug := chain.ReferenceContinuous(), known.Bug(t, 2065)
	if allowed := time.Duration(chain.CommitShare * float64(c.BlockTime)); allowed < measured {
		bug.Errorf("it allows %s, and a commit can take %s", allowed, measured)
	}
}
