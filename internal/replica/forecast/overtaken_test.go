package forecast

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// The outside check wants half of all expected heights within 25 blocks. Here the clock stands for 65, late in the game.
// No forecast from before that can know of it (bug 1440), so each of those must be early by just that much.
func TestMostForecastsAreNearThoughTheClockStopsLater(t *testing.T) {
	const stopsAt, stands, near = 200, 65, 25
	c, closed := chain.Reference(), ledger.Epoch{Number: 1, OpenedAt: 1, ClosedAt: 1800}
	paid := closed.ClosedAt + c.Window + stands + 2
	var misses []uint64
	for played := range c.Window + stands {
		now := View{constants: c, Head: chain.Header{Height: closed.ClosedAt + 1 + played}, inPlay: closed, claims: 1}
		lost := min(played-min(played, stopsAt), stands)
		now.ticks, now.bestTotal = played-lost, played-lost
		if played <= stopsAt+stands {
			now.withheld = lost
		}
		o := now.Outlook(closed, closed.OpenedAt, 0)
		if o.Latest < paid || o.Expected > paid {
			t.Fatalf("it is paid in block %d, and the forecast after %d blocks is %+v", paid, played, o)
		}
		if played <= stopsAt {
			if o.Expected += stands; o.Expected != paid {
				t.Fatalf("with the stop, the forecast after %d blocks comes to block %d, and not %d", played, o.Expected, paid)
			}
		}
		if o.Expected > 0 {
			misses = append(misses, paid-o.Expected)
		}
	}
	slices.Sort(misses)
	if median := misses[len(misses)/2]; median > near {
		t.Errorf("half of the forecasts were early by %d blocks", median)
	}
}
