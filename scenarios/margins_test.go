package scenarios_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// playMarked plays a scenario in which an open bug can push some figures past their limits. It does not in every run.
func playMarked(t *testing.T, file string, bug func() *known.Failure, figures ...string) {
	t.Helper()
	needs.Time(t)
	r, _, passed := play(t, file)
	if !passed && len(r.Violations) == 0 {
		t.Fatal("the drill failed without naming a violation")
	}
	for _, v := range r.Violations {
		if figure, _, _ := strings.Cut(v.Evidence, " "); slices.Contains(figures, figure) {
			bug().Errorf("%v", v)
		} else {
			t.Error(v)
		}
	}
}

func TestAWithdrawalThroughAGatewayKeepsToItsCost(t *testing.T) {
	playMarked(t, "gateways.toml", func() *known.Failure { return known.Bug(t, 2581) }, "leader_cpu_us", "follower_cpu_us")
}

func TestAPrunedDiskLevelsOffByHalfWay(t *testing.T) {
	playMarked(t, "upkeep.toml", func() *known.Failure { return known.Bug(t, 2582) }, "disk_growth")
}

func TestASmallExodusIsSavedInTime(t *testing.T) {
	playMarked(t, "exodus-small.toml", func() *known.Failure { return known.Bug(t, 2583) }, "save_p99_ms")
}

func TestStuffingFillsTheGameLane(t *testing.T) {
	playMarked(t, "stuffing.toml", func() *known.Failure { return known.Bug(t, 1602) }, "full_blocks")
}
