package main

import (
	"os"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// With such blocks a lie beat a validator that was 90 ms away (bug 426).
func TestAChainThatIsTooQuickForADistantValidatorMustBeDeclaredATrial(t *testing.T) {
	needs.RealClock(t)
	kestrel, err := os.Executable()
	must(t, err)
	term := &terminal{t: t, ctx: t.Context(), dir: t.TempDir(), env: append(os.Environ(), "kestrel="+kestrel)}
	const quick = "$kestrel init --replicas r1.example:7401,r2.example:7401,r3.example:7401 --set block_time=25ms"
	term.fail(quick, "no chain was founded", "block_time is 25ms", "--trial")
	term.fail("$kestrel init --replicas 10.0.0.1:7401 --seat-ports 11.0.0.1:7701 --set block_time=25ms", "no chain was founded")
	term.fail("$kestrel init --replicas 10.0.0.1:7401,r2:7401,127.0.0.1:7401 --set block_time=25ms --without uplink", "block_time is 25ms")
	term.fail("$kestrel init --replicas 127.0.0.1:7401 --set block_time=25ms --no-trial", "block_time is 25ms")
	term.fail("$kestrel init --replicas r1:7401", "names no beacon", "--without uplink")
	term.run("test ! -e cluster")
	term.run(quick+" --trial; cat cluster/genesis/genesis.json", "This chain is a trial", `"trial": true`)
	term.run(quick+" --dir older --unsafe-timing", "This chain is a trial")
	term.run("$kestrel init --dir local --replicas 127.0.0.1:7401", "Every address is on loopback", "This chain is a trial")
	term.run("$kestrel init --dir sound --replicas r1:7401,r2:7401,r3:7401 --without uplink; cat sound/replica1/config.toml",
		"found the chain", "without = ['uplink']")

	// An earlier release wrote no such field.
	term.fail(`sed -i /^chain/d cluster/replica1/config.toml
		sed -i '/"trial"/d; /"chain"/d' cluster/replica1/genesis/genesis.json
		timeout 20 $kestrel replica --config cluster/replica1/config.toml --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --seat-listen :0`,
		"block_time is 25ms", `without = ["timing"]`)
}
