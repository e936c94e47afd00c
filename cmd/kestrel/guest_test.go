package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyATrialIsFoundedWithARawGuest(t *testing.T) { // bug 1482
	term := &terminal{t: t, ctx: t.Context(), dir: t.TempDir()}
	kestrel, err := os.Executable()
	must(t, err)
	swap, err := filepath.Abs("../../examples/swap/swap.elf")
	must(t, err)
	init := kestrel + " init --replicas r1:7401,r2:7401,r3:7401,r4:7401,r5:7401 --without uplink --guest " + swap
	term.fail(init, "cannot have a raw guest", "--trial")
	term.fail(init+" --preset hourly --set trace_bits=23 --set block_steps=131072", "cannot have a raw guest")
	term.fail(init+" --timed-guest", "--timed-guest has gone", "applications.md")
	term.run(init+" --trial && cat cluster/genesis/genesis.json", `"trace_bits": 32`, `"pipeline_ticks": 30`)
}
