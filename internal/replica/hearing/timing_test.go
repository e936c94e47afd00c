package hearing

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

// The promised validator uses up to 0.91 s of the clock (bug 426).
func TestOnlyARoundThatIsLongEnoughForASoundPathPassesTheCheckOfTiming(t *testing.T) {
	c := reference
	for block := ms; block < 5*time.Second; block += ms {
		c.BlockTime = chain.Duration(block)
		if round := TimingOf(c).Round; seatwire.CheckTiming(c) == nil && round <= 910*ms {
			t.Fatalf("a chain may have rounds of %s", round)
		}
	}
	if err := seatwire.CheckTiming(reference); err != nil {
		t.Error(err)
	}
}
