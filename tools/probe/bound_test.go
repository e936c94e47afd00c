package main

import (
	"encoding/json"
	"testing"
)

func TestAChainIsAllowedNoLongerAWaitForStatingOne(t *testing.T) {
	const reference = `{"constants": {"block_moves": "2048", "lane_moves": "1536", "lane_bytes": "8388608", "epoch_blocks": "1800",
		"trace_bits": 32, "split_levels": 7, "seats": "200", "claim_quota": "16", "window": "300",
		"ticks_per_move": "2", "censorship_budget": "90", "absence_budget": "120"}}`
	var status answer
	if err := json.Unmarshal([]byte(reference), &status); err != nil {
		t.Fatal(err)
	}
	for stated, want := range map[uint64]uint64{300: 600, 340: 640, 1000: 640} {
		status.Bound = stated
		if got := status.allowedWait(); got != want {
			t.Errorf("a chain that states %d is allowed %d blocks, and not %d", stated, got, want)
		}
	}
}
