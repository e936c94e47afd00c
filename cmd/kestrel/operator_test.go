package main

import "testing"

func TestAValidatorSaysAtOnceThatItHasNoSeat(t *testing.T) {
	term := startChain(t)
	term.run(`kestrel validator --config validator1/config.toml --key $KESTREL_KEY --data-dir spare --listen 127.0.0.1:0 2>log &
		trap "kill $!" EXIT
		until grep -q 'has no seat' log; do sleep 0.1; done
		metrics=$(grep -oP 'listen=\K\S+' log)/metrics
		curl -s $metrics | grep seatless
		kestrel bond 100000.00
		until curl -s $metrics | grep '^kestrel_validator_seatless 0'; do sleep 0.1; done`, "kestrel_validator_seatless 1")
}

func TestAMistakeNamesItsKeyAndItsRemedy(t *testing.T) {
	term := startChain(t)
	const (
		ledger    = "timeout 20 kestrel replica --config replica1/config.toml --data-dir spare --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 "
		validator = "timeout 20 kestrel validator --config validator1/config.toml --data-dir spare --listen 127.0.0.1:0 "
	)
	// Told of no others, a replica would elect itself and fork the ledger.
	term.fail(ledger+"--peers 127.0.0.1:1", "peers (--peers, KESTREL_NODE_PEERS): lists 1, but this ledger has 3 replicas; list them all")
	term.fail(ledger+"--election-timeout 1ms", "election_timeout (", "; leave it out")
	term.fail("KESTREL_NODE_RETAIN_ENTRIES=-1 "+ledger, "retain_entries (", "; leave it out")
	term.fail(ledger+"--genesis nowhere", "genesis (", "; name the genesis directory")
	term.fail(ledger+"--credentials nowhere", "credentials (", "; name the directory")
	term.fail(validator+"--replicas localhost", "replicas (", "; write each as host:port")
	term.fail(validator+"--replicas 'a b:1'", "replicas (", "; write each as host:port")
	term.fail(validator+"--key nowhere", "key (", "for a watcher")
	term.fail("kestrel replica --config validator1/config.toml", `unknown key "authority"; the keys are `)
}

// A second validator with the first one's key starts on an empty disk and a
// damaged genesis. It has nothing but its settings and the replicas.
func TestAValidatorNeedsNoOperatorForADamagedGenesis(t *testing.T) {
	term := startChain(t)
	for _, damage := range []string{"sed -i s/name/nbme/ bad/genesis.json", "truncate -s 9 bad/guest.elf", "truncate -s 9 bad/accounts.bin", "rm -r bad"} {
		term.run(`rm -rf bad spare log; cp -r genesis bad; `+damage+`
			kestrel validator --config validator1/config.toml --genesis bad --data-dir spare --listen 127.0.0.1:0 2>log &
			trap "kill $!" EXIT
			until grep -s 'has the confirmed state' log; do kill -0 $! || exit 1; sleep 0.1; done`, "from=replicas")
	}
}

func TestSafeToStopAnswersInItsExitStatus(t *testing.T) {
	term := startChain(t)
	term.run("kestrel safe-to-stop 1 --wait", "replica 2 is sound", "replica 3 is sound", "Replica 1 is safe to stop")
	term.fail("kestrel safe-to-stop 1 --despite 2", "replica 1 is not safe to stop", "the ledger needs 2")
	term.fail("kestrel safe-to-stop 1 --replicas ${KESTREL_REPLICAS%,*} --json", `"safe":false`, "replica 3 does not answer")
	term.fail("kestrel safe-to-stop 4", "there is no replica 4")
}
