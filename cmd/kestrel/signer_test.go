package main

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// signerExample is the first example of docs/signers.md. It leaves a funded key of OpenSSL's in the variables.
func signerExample(t *testing.T) string {
	needs.Program(t, "openssl")
	page, err := os.ReadFile("../../docs/signers.md")
	must(t, err)
	return string(regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(page)[1])
}

const (
	openSSL   = "openssl pkeyutl -sign -rawin -in /dev/stdin -inkey "
	outsideMe = `export KESTREL_KEY=me.pub KESTREL_SIGNER_COMMAND='` + openSSL + `secret.pem'; me=$(kestrel key show me.pub); `
)

func TestAnOutsideSignerPaysOnADevnet(t *testing.T) {
	needs.RealClock(t)
	t.Parallel()
	withKestrelInstalled(t).run(fmt.Sprintf(inAnotherTerminal, "kestrel devnet --dir devnet$port")+"\n"+signerExample(t)+`
		kestrel withdraw 5 --fast
		KESTREL_SIGNER_COMMAND= kestrel status --mine`, "The money is in the recipient's account", "has arrived", "$25.00")
}

func TestASignerThatFailsLosesNoPaymentAndDoublesNone(t *testing.T) {
	example := signerExample(t)
	term := startChain(t)
	term.run(example + "openssl genpkey -algorithm ed25519 -out stranger.pem")
	term.fail(outsideMe+"KESTREL_SIGNER_COMMAND= kestrel withdraw 1", "give --signer-command")
	term.fail(outsideMe+"kestrel withdraw 1 --key treasury.key", "holds a secret key")
	for _, name := range []string{"", " --reference rent"} {
		withdraw := outsideMe + "kestrel withdraw 2" + name
		for flags, want := range map[string]string{
			"'echo the token is locked >&2; exit 3'": "the token is locked",
			"'" + openSSL + "stranger.pem'":          "it has another key",
			"'sleep 600' --signer-timeout 100ms":     "gave no signature within 100ms",
			"'echo done'":                            "no Ed25519 signature",
		} {
			term.run(withdraw+" --signer-command "+flags+" 2>&1 || echo exit $?", want, "The same command finishes that payment", "exit 1")
		}
		term.run(withdraw + " --wait")
	}
	term.run(outsideMe+"KESTREL_SIGNER_COMMAND= kestrel status --reference rent", "$2.00")
	if got := term.run(outsideMe + "kestrel status --mine --json | grep -o '\"amount\":\"200\",\"epoch' | wc -l"); got != "2" {
		t.Errorf("the two payments were made %s times", got)
	}
}

// Rows are signed together before they are sent, and here that takes longer than the command waits for an answer.
func TestAPayoutWaitsForASlowSigner(t *testing.T) {
	example := signerExample(t)
	term := startChain(t)
	term.run(example)
	term.run(outsideMe+`{ echo reference,to,amount; for n in $(seq 30); do echo row-$n,$me,0.10; done; } >rows.csv
		kestrel payout rows.csv --timeout 3s --signer-command "sleep 0.2; $KESTREL_SIGNER_COMMAND" >&2
		echo $(grep -cE ',(saved|paid),' rows.results.csv) rows`, "30 rows")
}

func TestASeatsOwnerSignsWithAnOutsideSigner(t *testing.T) {
	example := signerExample(t)
	term := startChain(t)
	term.run(example)
	term.run("kestrel pay $(kestrel key show me.pub) 200000")
	term.run(outsideMe+"kestrel bond; kestrel playing-key $(kestrel key new playing.key); kestrel unbond", "Saved in block")
}

func TestTheAuthorityAndTheCouncilSignWithAnOutsideSigner(t *testing.T) {
	needs.Program(t, "openssl")
	needs.RealClock(t)
	module := withKestrelInstalled(t)
	address := module.run(`openssl genpkey -algorithm ed25519 -out secret.pem; openssl pkey -in secret.pem -pubout -out authority.pub; kestrel key show authority.pub`)
	term, restart := unstarted(t, "--no-trial --without uplink --authority "+address)
	term.env = append(term.env, "KESTREL_AUTHORITY_KEY="+module.dir+"/authority.pub", "KESTREL_SIGNER_COMMAND="+openSSL+module.dir+"/secret.pem")
	term.fail("$kestrel certify "+address+" --replica 1 --of 3 --generation 1 --signer-command false", "the signer command failed")
	restart(`for n in 1 2 3; do
		mkdir -p cluster/replica$n/credentials; cd cluster/replica$n/credentials
		$kestrel certify $($kestrel key new replica.key) --replica $n --of 3 --generation 1 >certificate.json; cd -
	done`)
	term.fail("$kestrel found --signer-command false", "nothing was sent", "the signer command failed")
	term.run("$kestrel found", "is founded")

	term.run("$kestrel amend propose a.json --set move_fee=2")
	term.run("$kestrel amend sign a.json --key $KESTREL_AUTHORITY_KEY; $kestrel amend announce a.json; $kestrel status", "to $0.02")

	restart("true")
	term.run(awaitWitnessing(`.wait_ticks != "0"`))
	term.run("$kestrel witnesses vouch --yes", "The wait has ended")
	term.fail("$kestrel witnesses name 127.0.0.1:1 --signer-command false", "deriving the key of witness1")
	term.run("$kestrel witnesses name 127.0.0.1:1", "List 1 is signed")
	term.run("$kestrel witnesses reissue witness1 --dir again; cmp {witnesses,again}/witness1/witness.key")

	restart("rm -r cluster/replica[23]/data")
	term.run("$kestrel recover --yes", "The ledger goes on")
}

func TestAnEmptyFlagOverridesTheSignerInTheEnvironment(t *testing.T) { // bug 5443
	startChain(t).run("export KESTREL_SIGNER_COMMAND=false; kestrel deposit 2 --signer-command=; kestrel withdraw 1 --signer-command= --wait", "The money is in the recipient's account")
}
