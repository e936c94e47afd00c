package drill

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
)

func TestADrainToALongerHistoryOutlastsRandomFaults(t *testing.T) {
	needs.Time(t)
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			out := t.TempDir()
			simnet.Test(t, func(t *testing.T) { search(t, seed, out, drainScenario) })
		})
	}
}

// drainScenario brings the kernel and a longer history while a seat holds out, and offers the draining epoch more than its share of
// places. A replica that holds other places than the leader, or plays a game at the wrong length, then refuses a block.
// The mix has no calls, since those wait for their application behind a mutex, which would stop the simulated clock.
func drainScenario(seed uint64, random *rand.Rand) string {
	one := chooser(random)
	return fmt.Sprintf(`preset = "continuous"
seed = %d
accounts = 2000
validators = { honest = 1, dishonest = 4 }
seats = [{ count = 1 }, { count = 1, does = "hold_out", for_s = %s }]
amend = [{ at_s = 2, guest = "kernel", set = { trace_bits = %s } }]
load = { mix = { transfers = 65, withdrawals = 25, deposits = 10, calls = 0 }, overdraft = 0.05, phase = [{ for_s = 90, moves_per_s = 100, per_s = 2 }] }
attack = [
	{ members = 2, claims = 1, lies = 1, lie_kind = "new_guest", timing = %q },
	{ members = 2, claims = 1, lies = 1, lie_kind = "old_guest", timing = %q },
]
expect.at_least = { amendments = 1, burnt_bonds = 2 }
[chain]
rules = %s
block_time = 0.5
block_moves = 256
lane_moves = 64
epoch_blocks = 20
reserved_withdrawals = 4
trace_bits = 23
window = 120
censorship_budget = 10
absence_budget = 80
unbond_blocks = 8
`, seed, one("10 200"), one("26 29"), one("at_once last_moment"), one("at_once last_moment"), one("4 5"))
}
