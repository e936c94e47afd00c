package scenarios_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// Both guests pay the same, so only a checker that runs each epoch's own guest can tell.
func TestIfTheValidatorIsLostAtTheSwitchTheWrongGuestWinsAndIsReported(t *testing.T) {
	needs.Time(t)
	swap, err := filepath.Abs("../examples/swap/swap.elf")
	if err != nil {
		t.Fatal(err)
	}
	r, _, passed := play(t, write(t, fmt.Sprintf(`
		preset = "continuous"
		chain = { block_time = "200ms", trace_bits = 20, window = 40, unbond_blocks = 5 }
		validators = { dishonest = 3 }
		load.phase = [{ for_s = 30, per_s = 5 }]
		amend = [{ guest = %q }]
		fault = [{ on = "new_guest", who = "honest1", action = "destroy" }]
		attack = [{ members = 3, claims = 1, lie_kind = "new_guest", tactics = "endorse" }]`, swap)))
	if passed || !r.Attacks[0].Won || !slices.ContainsFunc(r.Violations, func(v check.Violation) bool { return v.Rule == check.FalseClaim }) {
		t.Errorf("%+v; violations: %v", r.Attacks[0], r.Violations)
	}
}
