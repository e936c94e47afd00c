package scenarios_test

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The costs lie so near their limits that a run may meet them, so the bug need not show in each.
func TestAWithdrawalThroughAGatewayKeepsToItsCost(t *testing.T) {
	needs.Time(t)
	r, _, passed := play(t, "gateways.toml")
	if !passed && len(r.Violations) == 0 {
		t.Fatal("the drill failed without naming a violation")
	}
	for _, v := range r.Violations {
		if strings.HasPrefix(v.Evidence, "leader_cpu_us ") || strings.HasPrefix(v.Evidence, "follower_cpu_us ") {
			known.Bug(t, 2581).Errorf("%v", v)
		} else {
			t.Error(v)
		}
	}
}
