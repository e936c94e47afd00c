package scenarios_test

import (
	"runtime"
	"testing"
)

func needsSeccomp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can hang a process's calls")
	}
}

// These are small copies of the two epochs of hang.toml, with a provider to hang as well.
// Each hang outlasts the window, so a validator that waited for one would lose the escrow.
func TestNoTheftThroughAHang(t *testing.T) {
	needsSeccomp(t)
	t.Parallel()
	const setting = `
		chain = { block_time = "100ms", trace_bits = 22, window = 160, censorship_budget = 20, absence_budget = 100 }
		validators.dishonest = 4
		attack = [{ claims = 4, lie_kind = ["steal"], start = "soonest" }]
		expect.at_most.block_gap_max_ms = 12_000
	`
	for name, story := range map[string]string{
		"a follower's reads": `
			load.withdrawals = 300
			fault = [
				{ on = "close", who = "follower1", action = "hang_reads", for_s = 22 },
				{ on = "close", who = "honest1", action = "kill", for_s = 0.5 },
			]
			expect.at_least = { false_claims = 4, hangs_felt = 1 }`,
		"the leader's disk, and the validator's disk and log": `
			load = { withdrawals = 300, fast_share = 0.5 }
			providers.count = 1
			fault = [
				{ on = "load_half", who = "provider1", action = "hang_disk", for_s = 25 },
				{ on = "load_half", who = ["honest1", "provider1", "follower1"], action = "hang_log", for_s = 25 },
				{ on = "close", who = ["leader", "honest1"], action = "hang_disk", for_s = 25 },
			]
			expect.at_least = { false_claims = 4, hangs_felt = 4 }`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r, _, passed := play(t, write(t, setting+story)); !passed {
				t.Errorf("violations: %v; hangs: %v", r.Violations, r.Hangs)
			}
		})
	}
}
