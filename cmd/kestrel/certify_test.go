package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The runbook's commands found a chain from public keys alone. One replica's credentials
// are then lost and two others restart, which halts the chain until the authority acts.
func TestOperatorsMakeTheirOwnKeysAndReplaceALostOne(t *testing.T) {
	needs.RealClock(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var ports cluster.Ports
	defer ports.Release()
	addrs, err := ports.Take(16)
	must(t, err)
	list := func(from, to int) string { return strings.Join(addrs[from:to], ",") }
	kestrel, err := os.Executable()
	must(t, err)
	term := &terminal{t: t, ctx: ctx, dir: t.TempDir(), env: append(os.Environ(), "kestrel="+kestrel, "KESTREL_REPLICAS="+list(0, 5))}
	certify := func(replica, generation int) {
		term.run(fmt.Sprintf(`dir=cluster/replica%d/credentials
			$kestrel certify $($kestrel key new $dir/replica.key) --replica %[1]d --generation %d --authority-key authority.key > $dir/certificate.json`,
			replica, generation))
	}

	term.run(fmt.Sprintf(`$kestrel init --preset hourly --replicas %s --peers %s --seat-ports %s --validators %s --set block_time=100ms --set trace_bits=16 \
		--authority $($kestrel key new authority.key) --treasury $($kestrel key new treasury.key) --validator-keys $($kestrel key new validator.key) \
		--owners $($kestrel key new owner.key)
		test -z "$(find cluster -name '*.key')"
		mv validator.key cluster/validator1`, list(0, 5), list(5, 10), list(10, 15), addrs[15]), "kestrel certify")
	term.fail("$kestrel replica --config cluster/replica1/config.toml", "credentials", "kestrel certify")
	for replica := 1; replica <= 5; replica++ {
		certify(replica, 1)
	}
	nodes, err := cluster.Open(term.dir + "/cluster")
	must(t, err)
	defer func() { must(t, nodes.Stop()) }()
	must(t, nodes.Start(ctx, nodes.Daemons()))
	const pay = "$kestrel pay $($kestrel key show authority.key) 5 --key treasury.key --yes --anew"
	term.run(pay)
	// Only a seat's first change of key in an epoch is free, and a thief can force a second.
	term.run("for key in next.key validator.key; do $kestrel playing-key $($kestrel key new $key) --key owner.key; done; $kestrel balance --key owner.key", "$99.99")

	for _, i := range []int{4, 0, 1} {
		nodes.Replicas[i].Kill()
	}
	term.run("mkdir thief; mv cluster/replica5/credentials/* thief; rm -r cluster/replica5/data")
	must(t, nodes.Replicas[0].Start())
	must(t, nodes.Replicas[1].Start())
	term.run(`until [[ $(curl -s ${KESTREL_REPLICAS%%,*}/readyz) == *"replicas [5] do not answer"* ]]; do sleep 0.1; done`)
	term.fail("$kestrel generations", "replica 5: generation 1", addrs[4]+" does not answer")

	certify(5, 2)
	must(t, nodes.Start(ctx, nodes.Replicas[4:]))
	term.run("$kestrel safe-to-stop 1 --wait")
	term.run(pay)
	term.run("$kestrel generations | grep 'replica 5'", "generation 2", "known to [1 2 3 4 5]")
	term.run("$kestrel generations $($kestrel key show cluster/replica5/credentials/replica.key)")
	term.fail("$kestrel generations $($kestrel key new unheard.key)", "holds no place")
	term.fail("$kestrel replica --config cluster/replica5/config.toml --credentials thief --data-dir thief/data "+
		"--listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --seat-listen 127.0.0.1:0", "key has been replaced", "generation above 2")
	term.run(pay)
}
