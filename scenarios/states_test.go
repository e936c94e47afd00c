package scenarios_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The only validator once replayed the whole chain after each of these faults,
// and on an old chain a theft was paid before it was back.
func TestALoneValidatorGetsItsStateFromTheReplicas(t *testing.T) {
	needs.Time(t)
	t.Parallel()
	r, _, passed := play(t, write(t, `
		chain = { block_time = "50ms", trace_bits = 16, window = 100, censorship_budget = 0 }
		validators.dishonest = 4
		load.withdrawals = 10
		attack = [{ epoch = 3, claims = 1, lie_kind = "steal" }, { epoch = 4, claims = 1, lie_kind = "steal" }]
		flood = [{ epoch = 3, on = "close", hosts = 2, how = ["downloads", "uploads"] }]
		fault = [
			{ epoch = 3, on = "close", who = ["follower3", "follower4"], action = "pause", for_s = 4 },
			{ epoch = 3, on = "close", who = "honest1", action = "wipe" },
			{ epoch = 4, on = "close", who = "honest1", action = "corrupt" },
		]`))
	if !passed || len(r.Recoveries) != 2 || r.ReplayedEpochs > 1 {
		t.Errorf("it replayed %d epochs; recoveries: %v; violations: %v", r.ReplayedEpochs, r.Recoveries, r.Violations)
	}
}
