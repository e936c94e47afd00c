package bench_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/bench"
)

func TestDefendPlaysTheWholeGame(t *testing.T) {
	for _, cold := range []bool{false, true} {
		w := bench.Workload{Bits: 22, Accounts: 1000, Seed: 1, Worst: cold}
		r, err := bench.Defend(t.Context(), bench.Defence{Workload: w, Lies: 20, Cores: 2, Cold: cold})
		if err != nil || r.Proofs != 20 || r.Due < 10 || r.Steps < 1<<21 || r.MovesPerS == 0 {
			t.Fatalf("cold %v: %+v, %v", cold, r, err)
		}
	}
}
