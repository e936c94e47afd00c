package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestInitBoundsACustomGuestUnlessItIsTimed(t *testing.T) { // bug 1482
	term := &terminal{t: t, ctx: t.Context(), dir: t.TempDir()}
	kestrel, err := os.Executable()
	must(t, err)
	swap, err := filepath.Abs("../../examples/swap/swap.elf")
	must(t, err)
	init := kestrel + " init --replicas r1:7401,r2:7401,r3:7401,r4:7401,r5:7401 --without uplink --guest " + swap
	term.fail(init+" --preset continuous", "the chain is continuous", "--timed-guest")
	term.fail(init+" --set trace_bits=24", "trace_bits is 24")
	term.fail(init+" --set absence_budget=120", "absence_budget is 120")
	term.run(init+" --dir bounded", "an epoch has only 8257280 steps")
	for _, flag := range []string{"timed-guest", "trial"} {
		term.run(init+" --dir "+flag+" --"+flag+" && cat "+flag+"/genesis/genesis.json", `"trace_bits": 32`, `"close_blocks": 2`)
	}
}
