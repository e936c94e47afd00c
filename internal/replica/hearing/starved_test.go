package hearing

import (
	"testing"
	"time"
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

// A replica must get a core within 50 ms, as docs/runbook/cores.md says. One that waits longer has not listened
// meanwhile, so it must make fewer ticks, or a lie would gain them. Its clock must not stick either.
func TestTicksKeepTheirRateIfTheReplicasGetACoreWithin50msAndOtherwiseOnlySlow(t *testing.T) {
	if ticks, _ := ticksWithSweepsEvery(t, 50*ms); ticks != 60 {
		t.Errorf("with a sweep every 50 ms, %d blocks of 60 are ticks", ticks)
	}
	for _, gap := range []time.Duration{125 * ms, 400 * ms} {
		if ticks, run := ticksWithSweepsEvery(t, gap); ticks == 0 {
			t.Errorf("with a sweep every %v the clock is stuck", gap)
		} else if ticks > 30 {
			t.Errorf("with a sweep every %v, %d blocks of 60 are ticks, and at most %d in a row are not", gap, ticks, run)
		}
	}
}
