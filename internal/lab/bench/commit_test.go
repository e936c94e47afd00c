package bench

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func TestCommitFillsTheHistory(t *testing.T) {
	for _, worst := range []bool{false, true} {
		r, err := Commit(t.Context(), Workload{Bits: 20, Accounts: 1000, Seed: 1, Worst: worst}, 2)
		if all := trace.Steps(20); err != nil || r.Steps < all*9/10 || r.Steps >= all {
			t.Fatalf("ran %d steps of %d: %v", r.Steps, all, err)
		}
	}
}
