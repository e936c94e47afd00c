package main

import "testing"

func TestAValidatorSaysAtOnceThatItHasNoSeat(t *testing.T) {
	term := startChain(t)
	term.run(`kestrel validator --config validator1/config.toml --key $KESTREL_KEY --owner= --data-dir spare --listen 127.0.0.1:0 2>log &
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
	term.fail(ledger+"--peers 127.0.0.1:1", "peers (--peers, KESTREL_DAEMON_PEERS): lists 1, but this ledger has 3 replicas; list them all")
	term.fail(ledger+"--election-timeout 1ms", "election_timeout (", "; leave it out")
	term.fail("KESTREL_DAEMON_RETAIN_ENTRIES=-1 "+ledger, "retain_entries (", "; leave it out")
	term.fail(ledger+"--genesis nowhere", "genesis (", "; name the genesis directory")
	term.fail(ledger+"--credentials nowhere", "credentials (", "; name the directory")
	term.fail(validator+"--seat-ports localhost", "seat_ports (", "; write each as host:port")
	term.fail(validator+"--seat-ports 'a b:1'", "seat_ports (", "; write each as host:port")
	term.fail(validator+"--key nowhere", "key (", "; name the file")
	term.fail("kestrel replica --config validator1/config.toml", `unknown key "authority"; the keys are `)
}

// The chain's only validator loses its disk and every genesis. It has nothing but its settings and the replicas.
func TestAValidatorNeedsNoGenesis(t *testing.T) {
	term := startChain(t)
	term.chain.Validators[0].Kill()
	term.run(`rm -rf genesis validator1/data
		kestrel validator --config validator1/config.toml --listen 127.0.0.1:0 2>log &
		trap "kill $!" EXIT
		until grep -qs 'caught up' log; do kill -0 $! || exit 1; sleep 0.1; done
		grep 'has the recorded state' log`, "downloaded=true")
}

func TestADaemonOutlivesItsTerminalAndTheReaderOfItsLog(t *testing.T) {
	term := startChain(t)
	term.run(`mkfifo pipe
		kestrel validator --config validator1/config.toml --data-dir spare --listen 127.0.0.1:0 2>pipe &
		daemon=$!; trap "kill $daemon" EXIT
		exec 3<pipe
		while read -r line <&3 && [[ $line != *listen=* ]]; do :; done
		kill -HUP $daemon
		grep -m1 SIGHUP <&3
		exec 3<&-
		kill -HUP $daemon # It logs this one to a pipe that nobody reads.
		sleep 0.5
		curl -s $(grep -oP 'listen=\K\S+' <<<$line)/healthz`, "ignoring SIGHUP", "ok")
}

// A validator is assumed to have 100 Mbit/s, and the game may need nearly all of it.
func TestStrangersTakeLittleOfAValidatorsLink(t *testing.T) {
	term := startChain(t)
	term.run(`kestrel validator --config validator1/config.toml --data-dir spare --listen 127.0.0.1:0 --exempt 192.0.2.1 2>log &
		trap "kill $!" EXIT
		until grep -qs listen= log; do sleep 0.1; done
		began=$(date +%s%N)
		bytes=$(curl -s "$(grep -oP 'listen=\K\S+' log)/metrics?[1-150]" | wc -c)
		mbit=$((bytes * 8000 / ($(date +%s%N) - began)))
		echo "$bytes bytes at $mbit Mbit/s"
		((bytes > 1000000 && mbit <= 5))`)
}
