package seatwire_test

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestNoRoundIsShorterThanThePromisedRoundTrip(t *testing.T) {
	const promised, block = 100 * time.Millisecond, 25 * time.Millisecond
	bug := known.Bug(t, 426)
	c := chain.Reference()
	c.BlockTime = chain.Duration(block)
	if round := seatwire.TimingOf(block).Round; c.Validate() == nil && round <= promised {
		bug.Errorf("a chain may have rounds of %s", round)
	}
}
