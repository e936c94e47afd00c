package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestAWatcherAndAValidatorJoinFromOneAddressAndTheChainsId(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.Bond = 1000_00 })
	var ports cluster.Ports
	defer ports.Release()
	addrs, err := ports.Take(1)
	must(t, err)
	term.env = append(term.env, "R="+term.chain.Replicas[0].API, "W="+addrs[0], "ID="+term.run("jq -r .chain genesis/genesis.json"))

	term.run(`until kestrel join validator $R --chain $ID --owner $(kestrel key show $KESTREL_KEY); do sleep 0.1; done`, "kestrel playing-key")
	term.run(`diff <(grep seat_ports validator/config.toml) <(grep seat_ports validator1/config.toml)`)
	term.run(`kestrel join watcher $R --chain $ID --listen $W`, "kestrel watcher --config")

	// Only the newcomers are left to claim the epoch and to report on it.
	term.chain.Validators[0].Kill()
	term.chain.Watchers[0].Kill()
	term.run(`kestrel watcher --config watcher/config.toml 2>watcher.log & trap 'kill $(jobs -p)' EXIT
		kestrel validator --config validator/config.toml --listen 127.0.0.1:0 2>validator.log &
		export KESTREL_WATCHERS=$W
		until curl -fs $W/readyz; do sleep 0.1; done
		kestrel bond
		kestrel playing-key $(kestrel key show validator/validator.key)
		kestrel withdraw 25 --wait
		kestrel balance`, "$999,975.00")

	term.fail(`kestrel join watcher $R --chain $ID`, "is taken")
	term.fail(`kestrel join watcher $R --chain $(echo $ID | tr 0-9a-f 1-9a-f0) --out other`, "that replica is of chain")
	accounts := filepath.Join(term.dir, "replica1", "genesis", "accounts.bin")
	must(t, os.Remove(accounts)) // It is a link to the others' file.
	must(t, os.WriteFile(accounts, make([]byte, 96), 0o600))
	term.fail(`kestrel join watcher $R --chain $ID --out other`, "accounts.bin is not the file")
	term.run(`[[ ! -e other && -z $(compgen -G '.joining*') ]]`)
	term.run(`curl -s --json '{"name":"../credentials/replica.key"}' $R/kestrel.v1.Directory/GenesisFile`, "invalid_argument")
}

func TestJoinWritesNoKeyAndNoDeadAddresses(t *testing.T) {
	term, restart := unstarted(t, "--tls --set block_time=100ms")
	const join = "$kestrel join watcher ${KESTREL_REPLICAS%%,*} --ca both.pem --chain $(jq -r .chain cluster/genesis/genesis.json)"
	const known = `until [[ $(curl -s --cacert cluster/genesis/ca.pem --json {} https://${KESTREL_REPLICAS%%,*}/kestrel.v1.Directory/Addresses | jq '[.replicas[] | select(.api != "")] | length') = 3 ]]; do sleep 0.1; done`
	restart(`cat cluster/genesis/ca.pem cluster/replica1/tls.key >both.pem`)
	term.run(known)
	term.run(join + " --out $PWD/joined/")                                                  // bug 2076
	term.run("grep CERTIFICATE joined/ca.pem && [[ -z $(grep -rl 'PRIVATE KEY' joined) ]]") // bug 2008

	restart(`sed -i '/^wallet_replicas /s/127.0.0.1/127.0.0.2/g' cluster/replica?/config.toml`)
	term.run(known)
	term.fail(join, "wallet_replicas") // bug 2071
}
