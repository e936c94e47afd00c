package echo

import (
	"testing"
	"time"
)

// alwaysSound counts those of five replicas whose probes void no round, while some take turns to be cut off for 0.5 s in every 2 s.
func alwaysSound(inTurn int) (sound int) {
	for own := range 5 {
		trip := func(peer int, at time.Duration) time.Duration {
			if cut := int(at/(2*time.Second)) % inTurn; at%(2*time.Second) < 500*ms && (cut == own || cut == (own+1+peer)%5) {
				return never
			}
			return 20 * ms
		}
		void := false
		probeFor(40*time.Second, trip, func(p *Prober, _ int, at time.Duration, now time.Time) {
			void = void || at > 20*time.Second && paceAt(p, now) == 0
		})
		if !void {
			sound++
		}
	}
	return sound
}

// Without recalls, a cut may keep a seat out for 6 s. TestReplicasThatAreCutOffInTurnLeaveAMajorityOfRounds has them.
func TestWithoutRecallsOnlyTwoFollowersMayBeCutOffInTurn(t *testing.T) {
	if sound := alwaysSound(2); sound != 3 {
		t.Errorf("with two followers in turn, the rounds of %d replicas count", sound)
	}
	if sound := alwaysSound(4); sound >= 3 {
		t.Errorf("with four followers in turn, the rounds of %d replicas count", sound)
	}
}
