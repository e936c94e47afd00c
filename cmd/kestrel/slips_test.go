package main

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestAFlagWithTwoValuesIsRefused(t *testing.T) { // bug 3005
	term := offline(t)
	a, b := term.run("$kestrel key new a.key"), term.run("$kestrel key new b.key")
	for flag, command := range map[string]string{
		"to":        "withdraw 1 --to " + a + " --to=" + b,
		"reference": "pay " + a + " 1 --reference x -y --reference y",
		"guest":     "init --replicas 127.0.0.1:7401 --guest a.key --guest b.key",
		"call-data": "init --replicas 127.0.0.1:7401 --call-data --no-call-data",
		"config":    "replica --config a.toml --config b.toml",
		"wait":      "withdraw 1 --wait --wait=false",
	} {
		term.fail("$kestrel "+command, "--"+flag+" is given twice")
	}
	term.run("$kestrel init --dir c --tls --dir=c --tls --replicas 127.0.0.1:7401 --replicas 127.0.0.1:7402 --set window=777 --set move_fee=2")
}

func TestTheEscrowIsNotPaidByItsAddress(t *testing.T) { // bug 3011
	offline(t).fail("$kestrel pay "+chain.Escrow.String()+" 200", "credited to nobody", "kestrel deposit")
}

func TestASecretKeyIsNoTag(t *testing.T) { // bug 3014
	term := offline(t)
	to := term.run("$kestrel key new a.key")
	for _, tag := range []string{"$(cat a.key)", "$(tr a-f A-F <a.key)"} {
		for _, command := range []string{"pay " + to, "transfer " + to, "deposit", "withdraw"} {
			term.fail("$kestrel "+command+" 1 --key a.key --timeout 1s --tag "+tag, "your secret key")
		}
	}
}

func TestNoErrorShowsAPassword(t *testing.T) { // bug 3023
	term := offline(t)
	for _, url := range []string{"http://ann:sesame@127.0.0.1:1", "http://sesame@127.0.0.1:1", "http://ann:se%same@127.0.0.1:1", "ann:sesame@127.0.0.1:1"} {
		for _, command := range []string{"status --timeout 1s --replicas ", "game --timeout 1s --replicas ", "generations --replicas "} {
			out, complaint, err := term.try("timeout 20 $kestrel " + command + url)
			if err == nil || strings.Contains(out+complaint, "same") {
				t.Errorf("%s%s gives %v: %s%s", command, url, err, out, complaint)
			}
		}
	}
}

func TestSettingsThatCouldBeMisreadAreNot(t *testing.T) { // bugs 3019, 3024 and 3026
	term := offline(t)
	term.run("$kestrel init --replicas 127.0.0.1:7401 --providers 127.0.0.1:7801")
	term.fail("$kestrel replica --config cluster/replica1/config.toml --listen nowhere --retention 6m", "months or minutes")
	term.fail("$kestrel watcher --genesis none --data-dir data --listen=", "--listen is empty")
	// An empty variable leaves the default, so the watcher gets as far as its genesis.
	term.fail("KESTREL_DAEMON_LISTEN= $kestrel watcher --genesis no-genesis --data-dir data --replicas 127.0.0.1:1", "no-genesis")
	term.fail("echo 'max_withdrawal = 1000000.00' >>cluster/provider1/config.toml; $kestrel provider --config cluster/provider1/config.toml --genesis no-genesis", "no-genesis")
}

func TestAStrayFileBesideAnOrderIsPassedOver(t *testing.T) { // bug 3025
	term := startChain(t)
	const withdraw = "kestrel withdraw 1 --reference rent --force --watchers="
	term.run(withdraw + "; for order in treasury.key.orders/references/*/*.json; do echo junk >${order%/*}/._${order##*/}; done")
	term.run(withdraw, "already made this move")
}

func TestNoCommandSendsTheSecretKeyAsAnId(t *testing.T) { // bug 5033
	term := startKernel(t)
	shop, secret := term.newAccount("shop"), "$(cat $KESTREL_KEY)"
	for _, command := range []string{
		"kestrel status " + secret, "kestrel receipt " + secret, "kestrel app show " + secret, "kestrel app events $(tr a-f A-F <$KESTREL_KEY)",
		"kestrel read 0 --app=" + secret, "KESTREL_APP=" + secret + " kestrel call --dry-run", "kestrel call --dry-run --hex 00" + secret,
		"kestrel call --dry-run --text key:" + secret, "kestrel balance --asset " + secret, "kestrel balance --chain " + secret,
		"kestrel pay " + shop + " 1 --after " + secret, "kestrel pay " + shop + " 1 --reference " + secret,
	} {
		term.fail(command, "your secret key")
	}
}
