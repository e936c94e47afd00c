package hearing

import "testing"

func TestAHoldWaitsOnlyWhileItWouldStopTheLedger(t *testing.T) { // bug 2212
	const old, starting, running = oldRelease, newAndStarting, newAndRunning
	for name, c := range map[string]struct {
		peers []Release
		stale bool
		want  Upgrade
	}{
		"two are upgraded":                {[]Release{running, old, old, old}, false, MostAreOld},
		"the third is behind its gate":    {[]Release{running, starting, old, old}, false, MostAreOld},
		"three are upgraded":              {[]Release{running, running, old, old}, true, MostKnowHolds},
		"none is old":                     {[]Release{starting, starting, starting, starting}, false, MostKnowHolds},
		"two have yet to report":          {[]Release{old, old}, false, OldAreNeeded},
		"the old may have been restarted": {[]Release{running, old, old, old}, true, UpgradeUnknown},
		"nobody has reported":             {nil, false, UpgradeUnknown},
	} {
		b := newTable(t)
		b.Lead(2, 1, listOf())
		b.pass(2 * b.Timing.Report)
		call := b.followed()
		if c.stale {
			call.Term.Number--
		}
		for i, r := range c.peers {
			b.TakeReport(holder(i+1), Report{Call: call, Release: r}, 0)
		}
		if got := b.Upgrade(); got != c.want {
			t.Errorf("when %s the answer is %d, and not %d", name, got, c.want)
		}
	}
}

func TestTheLeaderKnowsWhenAMajorityNeedsTheOldReplicas(t *testing.T) { // bug 2212
	b := newTable(t)
	b.Lead(2, 1, listOf())
	b.TakeReport(holder(1), Report{Call: b.followed(), Release: newAndRunning}, 0)
	b.pass(5 * b.Timing.Patience) // That one has died.
	for i, r := range []Release{newAndRunning, oldRelease, oldRelease} {
		b.TakeReport(holder(i+2), Report{Call: b.followed(), Release: r}, 0)
	}
	if b.Upgrade() != OldAreNeeded {
		t.Errorf("a hold would leave two replicas running")
	}
}
