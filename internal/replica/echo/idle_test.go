package echo

import (
	"testing"
	"time"
)

// idleUntil is probeFor at a replica that has no work before some time. It looks only from a little before it could be idle, which saves most of the time.
func idleUntil(work, lasts time.Duration, trip fate, look func(v Verdict, at time.Duration)) {
	probeFor(lasts, trip, func(p *Prober, _ int, at time.Duration, now time.Time) {
		p.WithoutUplink = true
		p.NoteWork(now, at >= work)
		if at >= idleAfter-2*time.Second-memory {
			look(p.verdictAt(now), at)
		}
	})
}

func TestAnIdleReplicaSendsUnder10GBOfProbesAndEchoesADay(t *testing.T) {
	const measured = 5 * time.Minute
	probes := 0
	idleUntil(never, idleAfter+measured, ownCuts(), func(v Verdict, at time.Duration) {
		if at > idleAfter {
			probes++
		}
		if v.Pace != 1 || v.Halt() != nil {
			t.Fatalf("after %v a sound link is judged %+v", at, v)
		}
	})
	if aDay := 2 * probes * packetSize * int(24*time.Hour/measured); aDay < 8e9 || aDay > 10e9 {
		t.Errorf("it sends %d bytes a day", aDay)
	}
}

func TestASilentSeatIsPassedOverOnlyAfterProbesAtTheFullRate(t *testing.T) {
	for work := idleAfter - time.Second; work < idleAfter+8*time.Second; work += 900 * ms {
		var sent []time.Duration
		idleUntil(work, work+8*time.Second, ownCuts(), func(v Verdict, at time.Duration) {
			for sent = append(sent, at); at-sent[0] > memory; {
				sent = sent[1:]
			}
			const full = 4 * int(memory/often)
			if at > idleAfter-2*time.Second && !v.NeedsEverySeat() && len(sent) < full*9/10 {
				t.Fatalf("with work from %v, a round may count at %v on %d probes", work, at, len(sent))
			}
			if v.NeedsEverySeat() && (work < idleAfter || at > work+memory+300*ms) {
				t.Fatalf("with work from %v, a silent seat still stops the clock at %v", work, at)
			}
		})
	}
}

// The flood is just long enough to void the rounds of a busy replica, and the idle rate may miss it.
func TestNoFloodHidesBetweenAnIdleReplicasProbes(t *testing.T) {
	const work, lasts = idleAfter + 10*time.Second, 400 * ms
	for start := work - memory; start < work+memory; start += 700 * ms {
		idleUntil(work, start+memory, ownCuts(span{start, start + lasts}), func(v Verdict, at time.Duration) {
			if at > start+lasts+lostAfter && at < start+memory && v.Pace > 0 && !v.NeedsEverySeat() {
				t.Fatalf("a silent seat is passed over %v after a flood that began at %v", at-start, start)
			}
		})
	}
}

func TestAnIdleReplicaStillReportsABadLink(t *testing.T) {
	const start = idleAfter + 10*time.Second
	for name, bad := range map[string]func() fate{
		"cut":   func() fate { return ownCuts(span{start, never}) },
		"lossy": func() fate { return lostIf(func(_ int, at time.Duration) bool { return at > start && at/ms%4 == 0 }) },
		"narrow": func() fate {
			links := []func(time.Duration) time.Duration{thinLink(2e6), thinLink(2e6), thinLink(2e6), thinLink(2e6)}
			return func(peer int, at time.Duration) time.Duration {
				if at < start {
					return 20 * ms
				}
				return links[peer](at)
			}
		},
	} {
		idleUntil(never, start+20*time.Second, bad(), func(v Verdict, at time.Duration) {
			if at > start+5*time.Second && (v.Halt() == nil || v.NeedsEverySeat()) {
				t.Fatalf("%v after the link became %s, it is judged %+v", at-start, name, v)
			}
		})
	}
}
