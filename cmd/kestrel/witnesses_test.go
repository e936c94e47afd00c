package main

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
)

// witnessed has kestrel init lay out three replicas and three witnesses, and starts them all. It returns one more free address.
// The chain has no validator and no withdrawal, so no tick counts towards a wait.
func witnessed(t *testing.T) (term *terminal, restart func(script string), spare string) {
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	addrs, err := ports.Take(4)
	must(t, err)
	term, restartReplicas := unstarted(t, "--set block_time=50ms --witnesses "+strings.Join(addrs[:3], ","))
	restart = func(script string) {
		restartReplicas(script)
		for _, w := range term.chain.Witnesses {
			must(t, w.Start())
		}
	}
	restart("true")
	must(t, term.chain.AwaitReady(term.ctx, term.chain.Witnesses))
	return term, restart, addrs[3]
}

// awaitWitnessing is a script that waits until a test of jq holds for that part of the status.
func awaitWitnessing(test string) string {
	return `until $kestrel status --json | jq -e '.witnessing | ` + test + `' >/dev/null; do sleep 0.1; done`
}

func TestChangesOfASeatWaitUntilTheyAreWitnessed(t *testing.T) {
	term, _, _ := witnessed(t)
	const rekey = "$kestrel playing-key $($kestrel key show cluster/authority.key) --key cluster/treasury.key --yes"
	term.run("$kestrel bond --key cluster/treasury.key --yes 2>&1", "Saved in block", "It is witnessed")
	term.chain.Witnesses[0].Kill()
	term.chain.Witnesses[1].Kill()
	term.fail(rekey+" --timeout 3s", "Saved in block", "not yet witnessed", "could undo it: block", "witness1: it does not answer")
	term.run("$kestrel status", "witness2: it does not answer")
	term.run("curl -s ${KESTREL_REPLICAS%%,*}/metrics", "kestrel_ledger_unwitnessed_blocks", "kestrel_ledger_witnesses_astray 2")
	must(t, term.chain.Witnesses[0].Start())
	// A rerun of a stopped command exits 3, since it has made no move of its own.
	term.run(rekey+" 2>&1 || [[ $? == 3 ]]", "It is witnessed")
}

func TestTheAuthorityEndsAWaitAndMendsAndChangesTheWitnesses(t *testing.T) {
	term, restart, spare := witnessed(t)
	term.run("$kestrel witnesses vouch --yes", "not waiting")
	restart("rm -r cluster/witness[12]/data")
	term.run(awaitWitnessing(`.wait_ticks != "0"`))
	term.fail("$kestrel witnesses vouch", "nothing was signed", "add --yes")
	term.fail("$kestrel witnesses vouch --yes --authority-key cluster/treasury.key", "the chain's authority is")
	term.run("$kestrel witnesses vouch --yes", "The wait has ended")

	term.fail("$kestrel witnesses reissue witness9", "no witness")
	term.run("$kestrel witnesses reissue witness1 --reseed", "must never run again")
	restart("rm -r cluster/witness1; mv witnesses/witness1 cluster")
	term.run(awaitWitnessing(`.firm and .witnessed != "0" and all(.witnesses[]; .why == "")`))
	term.fail("$kestrel witnesses vouch --yes", "nobody can end that wait")

	stay := term.chain.Witnesses[1].API + "," + term.chain.Witnesses[2].API
	term.fail("$kestrel witnesses name "+stay+",nowhere", "write host:port")
	term.run("$kestrel witnesses name "+stay+","+spare, "List 2 is signed", "witnesses/witness4", "Keep witness1 running", "Never image", "witness2 keeps its key")
	term.run("$kestrel witnesses name "+stay+","+spare, "List 2 is signed", "no key is replaced")
	term.fail("$kestrel witnesses name "+stay, "list 2 must come into force first")
	argv := []string{term.chain.Replicas[0].Program, "witness", "--config", term.dir + "/witnesses/witness4/config.toml"}
	fourth, err := process.Start(process.Options{Argv: argv, Env: cluster.Environment(), Log: term.dir + "/witness4.log"})
	must(t, err)
	t.Cleanup(fourth.Kill)
	term.run("for n in 1 2 3; do cp witnesses/witnesses.json cluster/replica$n/credentials; done")
	term.run(awaitWitnessing(`.list == "2" and (.changing | not) and .witnessed != "0" and .witnesses[2].name == "witness4" and .witnesses[2].why == ""`))
	term.run("until $kestrel status | grep -q 'under list 2'; do sleep 0.1; done")
}
