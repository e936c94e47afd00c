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

// unstarted has kestrel init lay out three replicas on loopback, and returns a function that restarts them all after a script.
func unstarted(t *testing.T, flags string) (*terminal, func(script string)) {
	needs.RealClock(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	addrs, err := ports.Take(9)
	must(t, err)
	list := func(from int) string { return strings.Join(addrs[from:from+3], ",") }
	kestrel, err := os.Executable()
	must(t, err)
	term := &terminal{t: t, ctx: ctx, dir: t.TempDir()}
	term.env = append(os.Environ(), "kestrel="+kestrel, "KESTREL_REPLICAS="+list(0), "KESTREL_AUTHORITY_KEY=cluster/authority.key", "XDG_STATE_HOME="+term.dir)
	term.run(fmt.Sprintf("$kestrel init --replicas %s --peers %s --seat-ports %s %s", list(0), list(3), list(6), flags))
	if !strings.Contains(flags, "--witnesses") { // Their usual ports may be another test's.
		term.run("rm -f cluster/replica*/credentials/witnesses.json")
	}
	nodes, err := cluster.Open(term.dir + "/cluster")
	must(t, err)
	t.Cleanup(func() { must(t, nodes.Stop()) })
	term.chain = nodes
	return term, func(script string) {
		must(t, nodes.Stop())
		term.run(script)
		for _, node := range nodes.Replicas {
			must(t, node.Start())
		}
	}
}

func awaitReadyz(text string) string {
	return `until [[ $(curl -s ${KESTREL_REPLICAS%%,*}/readyz) == *"` + text + `"* ]]; do sleep 0.1; done`
}

func TestARealChainIsFoundedOnceAndRestoredByItsAuthority(t *testing.T) { // bugs 423, 441 and 525
	term, restart := unstarted(t, "--no-trial --without uplink")
	restart("cp -a cluster pristine")
	term.run(awaitReadyz("run kestrel found"))
	term.fail("$kestrel recover --yes", "nothing to go on from")
	term.fail("$kestrel found --authority-key cluster/treasury.key", "the chain's authority is")
	term.fail("$kestrel found --config cluster/replica1/config.toml", "--config has been removed")
	term.run("$kestrel found", "is founded")
	term.run("$kestrel found", "has begun already")
	term.run("$kestrel recover --yes", "no loss to accept")
	const balance = "$kestrel balance --key cluster/authority.key"
	term.run("$kestrel pay $($kestrel key show cluster/authority.key) 5 --key cluster/treasury.key --yes --anew")

	// New machines are given all that init wrote. Replica 2's key has been replaced since the backup.
	restart(`for n in 1 2 3; do $kestrel backup --genesis cluster/genesis cluster/replica$n/data backup || true; done
		mkdir new; $kestrel certify $($kestrel key new new/replica.key) --replica 2 --of 3 --generation 2 > new/certificate.json
		rm -r cluster/replica?; cp -a pristine/replica? cluster`)
	term.run(awaitReadyz("every log is empty"))
	term.fail("$kestrel found", "generation 2 has replaced")
	restart("rm -r cluster/replica1/data; cp -a backup cluster/replica1/data")
	term.fail("$kestrel recover --yes", "generation 2 has replaced")
	restart("cp new/* cluster/replica2/credentials; mv cluster/replica1/data restored")
	term.fail("$kestrel found", "has begun before", "--again")

	restart("rm -r cluster/replica1/data; mv restored cluster/replica1/data; sed -i '1i accept_loss_after = 738104926550317' cluster/replica1/config.toml")
	term.fail("$kestrel found", "run kestrel recover")
	term.fail("$kestrel recover", "replica 2 has lost its log", "If a backup ends after block", "add --yes")
	term.run(awaitReadyz("run kestrel recover"))
	term.run("$kestrel recover --yes", "The ledger goes on")
	term.run(balance, "$5.00")
	term.run("cat cluster/replica1/log", "accept_loss_after has been removed")
}

// The key has come back from its safe without its record, or is that of a chain from before there were records.
func TestAKeyWithoutItsRecordDoesNotFoundAChainAgain(t *testing.T) { // bug 743
	term, restart := unstarted(t, "--no-trial --without uplink")
	restart("cp -a cluster/authority.key.issued before")
	term.run("$kestrel found", "is founded")
	term.run(awaitReadyz("ready") + "; $kestrel recover --issued before")
	restart("rm -r cluster/replica?/data cluster/authority.key.issued")
	term.fail("$kestrel found", "records no certificate", "--again")
	// This copy is from before the founding, but a command that used it has seen the chain run.
	term.fail("$kestrel found --issued before", "has begun before")
	term.run("$kestrel found --again", "is founded")
}

// A proxy may bring seats from anywhere to a port on loopback.
func TestLoopbackDoesNotExcuseARealChainFromNamingABeacon(t *testing.T) { // bug 746
	term, restart := unstarted(t, "--no-trial --without uplink")
	restart("sed -i /^without/d cluster/replica?/config.toml")
	term.run("$kestrel found", "is founded")
	term.run(awaitReadyz("names no beacon"))
	restart(`sed -i "1i without = ['uplink']" cluster/replica?/config.toml`)
	term.run(awaitReadyz("ready"))
}

// The record was lost, and replacing a replica's key has begun another.
func TestARecordThatWasBegunAfterTheFoundingDoesNotFoundAChainAgain(t *testing.T) { // bug 821
	term, restart := unstarted(t, "--no-trial --without uplink")
	restart("true")
	term.run("$kestrel found", "is founded")
	term.run(awaitReadyz("ready"))
	restart(`rm -r cluster/replica?/data cluster/authority.key.issued cluster/replica3/credentials/replica.key
		$kestrel certify $($kestrel key new cluster/replica3/credentials/replica.key) --replica 3 --of 3 --generation 2 >cluster/replica3/credentials/certificate.json`)
	term.fail("$kestrel found", "cannot show that the chain has never begun", "--again")
}

func TestATrialStartsByItselfButNotASecondTime(t *testing.T) {
	term, restart := unstarted(t, "--set block_time=100ms")
	restart("true")
	term.run(awaitReadyz("ready")+"; curl -s --json {} ${KESTREL_REPLICAS%%,*}/kestrel.v1.Ledger/Status | tr -d ' '", `"trial":true`)
	restart("rm -r cluster/replica?/data")
	term.run(awaitReadyz("every log is empty"))
	term.run("$kestrel found", "is founded")
	restart("rm -r cluster/replica?/data")
	term.fail("$kestrel found", "has begun before")
	term.run("$kestrel found --again", "is founded")
}

// A link to itself can be neither read nor made, whoever runs the test.
func TestNoChainIsFoundedUnlessThatIsRecorded(t *testing.T) { // bug 2003
	term, restart := unstarted(t, "--no-trial --without uplink")
	const note = "cluster/authority.key.issued/founded-$(jq -r .chain cluster/genesis/genesis.json)"
	restart("true")
	for _, target := range []string{"$PWD/" + note, "nowhere/at-all"} {
		term.run("ln -sfn " + target + " " + note)
		term.fail("$kestrel found", "the authority's record")
		term.run(awaitReadyz("run kestrel found"))
	}
	// A run that was killed after it had made its note may be repeated, for as long as one of those replicas waits.
	term.run("rm " + note + "; curl -s --json {} ${KESTREL_REPLICAS%%,*}/kestrel.v1.Gate/Inspect | jq -r .boot >" + note)
	term.run("$kestrel found", "is founded")
	restart("rm -r cluster/replica?/data")
	term.fail("$kestrel found", "has begun before")
}

func TestARecoveryNeedsTheRecordedState(t *testing.T) { // bug 2175
	term := startHourlyChain(t)
	term.run(`until (( $(kestrel status --json | jq -r .recorded_epoch) > 0 )); do kestrel deposit 1 --anew; done`)
	for _, d := range term.chain.Daemons() {
		d.Kill()
	}
	for _, r := range term.chain.Replicas {
		term.run(fmt.Sprintf("cd %q; rm -r log states", r.Data()))
		must(t, r.Start())
	}
	const accept = "kestrel recover --yes --authority-key authority.key"
	term.fail(accept, "nothing was signed", "the recorded state")
	term.run(accept+" --without-state", "The ledger goes on")
}

func TestARecoveryNeedsTheBlocksSinceTheRecordedState(t *testing.T) {
	term := startHourlyChain(t)
	first := term.chain.Replicas[0]
	term.run(fmt.Sprintf(`until (( $(kestrel status --json | jq -r .recorded_epoch) > 0 )) && ls %q/archive/snapshot-?; do kestrel deposit 1 --anew; done`, first.Data()))
	for _, d := range term.chain.Daemons() {
		d.Kill()
	}
	for _, r := range term.chain.Replicas {
		term.run(fmt.Sprintf("cd %q; rm -r log archive/index archive/blocks/*", r.Data()))
		must(t, r.Start())
	}
	term.fail("kestrel recover --yes --authority-key authority.key --timeout 20s", "nothing was signed", "no replica has block")
}

func TestARecoverySaysThatAnOlderBlockIsLacking(t *testing.T) { // bug 2485
	term := startChain(t)
	first := term.chain.Replicas[0]
	term.run(fmt.Sprintf(`until (( $(curl -s --json {} ${KESTREL_REPLICAS%%%%,*}/kestrel.v1.Gate/Inspect | jq -r .first_needed) > 1 )) && ls %q/archive/snapshot-?; do kestrel deposit 1 --anew; done`, first.Data()))
	for _, d := range term.chain.Daemons() {
		d.Kill()
	}
	const note = "No replica has read block"
	shown := func(damage, settled string) string {
		for _, r := range term.chain.Replicas {
			term.run(fmt.Sprintf("cd %q; rm -r log archive/index; %s", r.Data(), damage))
			must(t, r.Start())
			defer r.Kill()
		}
		return term.run(`until said=$(kestrel recover --authority-key authority.key 2>&1) || [[ $said = *"add --yes"* && ` + settled + ` ]]; do sleep 0.1; done; echo "$said"`)
	}
	// The oldest blocks are read last.
	if said := shown("true", `($said != *"`+note+`"* || $SECONDS -gt 30)`); strings.Contains(said, note) {
		t.Errorf("of whole copies it says: %s", said)
	}
	if said := shown("dd if=/dev/zero of=$(ls archive/blocks/* | head -1) bs=256 count=1 conv=notrunc", "true"); !strings.Contains(said, note+" 1.") {
		t.Errorf("of copies without their first blocks it says: %s", said)
	}
}
