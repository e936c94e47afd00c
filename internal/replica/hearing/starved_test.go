package hearing

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// ticksWithSweepsEvery plays 60 blocks of 2 s, in which every replica gets a core only so often.
// It returns how many are ticks, and the longest run of those that are not.
func ticksWithSweepsEvery(t *testing.T, gap time.Duration) (ticks, longestRun int) {
	list := listOf(seals(1)...)
	b, run := leading(t, list), 0
	for range 60 {
		for range 2 * time.Second / gap {
			if b.Swept(Sweep{Gap: gap, Pace: 1}, nil); b.round.state == done {
				b.reportDone(twoPeers)
			}
		}
		if run++; b.block(list).Tick {
			ticks, run = ticks+1, 0
		}
		longestRun = max(longestRun, run)
	}
	return ticks, longestRun
}

// The checker's no_ticks allows a run of three.
func TestTicksKeepTheirRateWhileTheReplicasWaitForCores(t *testing.T) {
	bug := known.Bug(t, 2563)
	if ticks, _ := ticksWithSweepsEvery(t, 50*ms); ticks != 60 {
		t.Errorf("with a sweep every 50 ms, %d blocks of 60 are ticks", ticks)
	}
	for _, gap := range []time.Duration{125 * ms, 400 * ms} {
		if ticks, run := ticksWithSweepsEvery(t, gap); ticks == 0 {
			t.Errorf("with a sweep every %v the clock is stuck", gap)
		} else if ticks < 60 {
			bug.Errorf("with a sweep every %v, %d blocks of 60 are ticks, and %d in a row are not", gap, ticks, run)
		}
	}
}
