package scenarios_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/flood"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// One host sends 1,000 withdrawals a second as docs/api/batches.md advises: in batches, from an exempt address.
// It is not parallel, since the flood would starve the other drills.
func TestABusyCallerIsServedInTimeBesideAFloodOfBothPorts(t *testing.T) {
	needs.Time(t)
	if runtime.GOOS != "linux" {
		t.Skip("it needs many addresses on loopback")
	}
	r, _, passed := play(t, write(t, `
		accounts = 20_000
		chain = { block_time = "2s", block_moves = 16_384, window = 16, epoch_blocks = 12, censorship_budget = 0, absence_budget = 3 }
		validators.dishonest = 14
		load = { withdrawals = [10, 15_000], per_s = 1000, after_s = 4, gateways = 1, zipf = 1.1, bad_signature = 0.005 }
		expect = { at_least = { saved_share = 1 }, at_most = { save_p99_ms = 3000, elections = 0, replica_rss_mib = 1536 } }
		[[flood]]
		on = "close"
		for_s = 22
		hosts = 1000
		how = ["batches", "garbage", "withhold", "slow", "handshakes", "downloads", "uploads"]`))
	if !passed || len(r.Floods) != 1 {
		t.Fatalf("violations: %v; floods: %+v", r.Violations, r.Floods)
	}
	if !slices.ContainsFunc(r.Floods[0].Did, func(o flood.Outcome) bool { return o.How == flood.Batches && o.Answered >= 100 }) {
		t.Errorf("too few batches of junk were answered: %+v", r.Floods[0].Did)
	}
}
