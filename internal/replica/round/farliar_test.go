package round

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

// The replicas are 400 ms apart, so a commit takes that long. One liar plays through a follower, and never answers.
// Every round then waits for its tunnel, and the round's clock runs only between commits.
func TestASilentLiarAtAFarFollowerCannotOutlastThePromise(t *testing.T) {
	const apart = 400 * time.Millisecond
	c := chain.Reference()
	round, _, failed := relayPath{rate: 125e6, down: steady(apart / 2), up: steady(apart / 2)}.play(newTable(t, chain.KindProve, 1))
	if failed {
		t.Fatal("the tunnel has failed, so this shows nothing")
	}
	b := c.Bounds()
	ticks := time.Duration(c.Window + b.StallTicks + b.SendTicks)
	if wait := uint64(ticks * round / (time.Duration(c.BlockTime) - apart)); wait > c.Window+b.DisputeBound {
		t.Errorf("each round takes %v, so the wait can be %d blocks", round, wait)
	}
}
