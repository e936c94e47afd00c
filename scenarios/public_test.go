package scenarios_test

import (
	"runtime"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/flood"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// It is mob.toml in little, and not parallel, since the floods would starve the other drills.
func TestUsersWithConnectionsOfTheirOwnAreSavedDuringAFlood(t *testing.T) {
	needs.Time(t)
	if runtime.GOOS != "linux" {
		t.Skip("it needs many addresses on loopback")
	}
	r, _, passed := play(t, write(t, `
		chain = { block_time = "500ms", trace_bits = 18, window = 40 }
		validators.dishonest = 1
		load = { withdrawals = [10, 300], per_s = 50, after_s = 4, own_connections = true }
		flood = [{ on = "close", for_s = 12, port = "public", at = "leader", hosts = 40, how = ["burn", "hoard", "silent", "queries"] }]
		expect = { at_least = { saved_share = 0.97, paid = 301 }, at_most = { elections = 0, replica_rss_mib = 1536 } }`))
	if !passed || len(r.Floods) != 1 || len(r.Floods[0].Did) != 4 {
		t.Fatalf("violations: %v; floods: %+v", r.Violations, r.Floods)
	}
	for _, o := range r.Floods[0].Did {
		if o.Hosts != 10 || o.Connections < 100 || (o.Sent == 0) != (o.How == flood.Silent) {
			t.Errorf("it did too little: %s", o.Describe())
		}
		// The hellos that are abandoned make enough connections by themselves, but only about 200 calls.
		if o.How == flood.Burn && o.Calls < 1000 {
			t.Errorf("it burnt too little: %s", o.Describe())
		}
	}
}
