package main

import (
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// With such blocks a lie beat a validator that was 90 ms away (bug 426).
func TestAChainThatIsTooQuickForADistantValidatorTakesTheOperatorsWord(t *testing.T) {
	needs.RealClock(t)
	kestrel, err := os.Executable()
	must(t, err)
	term := &terminal{t: t, ctx: t.Context(), dir: t.TempDir(), env: append(os.Environ(), "kestrel="+kestrel)}
	const quick = "$kestrel init --replicas r1.example:7401,r2.example:7401,r3.example:7401 --set block_time=25ms"
	term.fail(quick, "no chain was founded", "block_time is 25ms", "--unsafe-timing")
	term.fail("$kestrel init --replicas 10.0.0.1:7401 --seat-ports 11.0.0.1:7701 --set block_time=25ms", "no chain was founded")
	term.run("test ! -e cluster")
	term.run("$kestrel init --dir trial --replicas 10.0.0.1:7401,r2:7401,127.0.0.1:7401 --set block_time=25ms", "only for a trial")
	term.run(quick+" --unsafe-timing; cat cluster/replica1/config.toml", "only for a trial", "without = ['timing']")

	// An earlier release wrote no such exception.
	term.fail(`sed -i /^without/d cluster/replica1/config.toml
		timeout 20 $kestrel replica --config cluster/replica1/config.toml --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --seat-listen :0`,
		"block_time is 25ms", `without = ["timing"]`)

	term.run("$kestrel init --dir sound --replicas 127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403; ! grep timing sound/replica1/config.toml")
}
