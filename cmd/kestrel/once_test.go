package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// The first is held up before it has made its order, or after, while others begin and end.
func TestEqualCommandsThatOverlapMakeOneMove(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	after := ""
	for i, method := range []string{"/Status", "/Submit"} {
		first := term.startHeld(pay+after, method)
		term.run(pay+after, "Saved in block")
		id := term.repeat(pay+after, "--reference", "--after")
		first.lose()
		term.holds(shop, 10*(i+1))
		term.noOrderIsLeft()
		after = " --after " + id
	}
}

// The retry is slow to hear from the ledger, and the first try ends meanwhile. Then the retry is killed too.
func TestAPaymentIsMadeOnceThoughItsRetryIsKilledAfterItsFirstTryHasEnded(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	first := term.startHeld(pay, "/Submit")
	second := term.startHeld("echo $$ >pid; exec "+pay, "/Status")
	first.finish("Saved in block")
	term.run("kill -9 $(cat pid)")
	<-second.ended
	term.repeat(pay)
	term.holds(shop, 10)
}

// The shell that started the first try is killed, as ssh would be, and that try ends before the second begins.
func TestACommandWhoseCallerHasGonePaysOnce(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	first := term.startHeld("echo $$ >pid; "+pay+" >first 2>&1; echo done", "/Submit")
	term.run("kill -9 $(cat pid)")
	<-first.ended
	first.release()
	term.run("until grep 'Saved in block' first; do sleep 0.05; done")
	term.repeat(pay)
	term.another(pay)
	term.holds(shop, 20)
}

func TestATransferThatALiarCalledRejectedIsReportedOnceAnHonestWatcherIsAsked(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	transfer := "kestrel transfer " + shop + " 9"
	term.run("kestrel pay " + shop + " 1")
	term.fail(transfer+" --watchers "+stranger[api.MessageID](t, api.WatcherVerdictProcedure, api.NewVerdict(abi.Overdraft, 1, true), nil), "rejected")
	term.repeat(transfer, "already made this move", "Kestrel accepted it")
	term.run("kestrel balance "+shop, "$9.00, unconfirmed")
}

func TestAKeyReadsOnlyItsOwnChainAndPassesOverAForeignReplica(t *testing.T) {
	term := startChain(t)
	other := term.anotherChain()
	pay := "kestrel pay " + term.run("kestrel key new alice.key") + " 1"
	term.run(pay)
	term.fail("kestrel feed --watchers= --replicas "+other, "has been used on chain")
	term.fail("kestrel balance --watchers= --replicas "+other, "has been used on chain")
	term.run("for i in $(seq 8); do " + pay + " --reference $i --replicas " + other + ",${KESTREL_REPLICAS%%,*}; done")
	term.run("kestrel balance --key alice.key", "Ledger   $9.00")
}

// A withdrawal waits because the exchange's account is empty, and its request is then given to another customer.
func TestTheExampleExchangeGivesBackToWhomItDebited(t *testing.T) {
	program, term := buildExchange(t), startChainWith(t, withLifetimeToOutwait)
	hot, deposits, to := term.run("kestrel key new exchange.key"), term.run("kestrel key new deposits.key"), term.run("kestrel key show $KESTREL_KEY")
	term.run("kestrel pay " + hot + " 0.01; kestrel pay " + deposits + " 1")
	runUntil := func(customer, condition string) {
		requests := fmt.Sprintf(`{"Addresses": {"ann": %q}, "Withdrawals": {"1": {"Customer": %q, "To": %q, "Amount": 100}}}`, deposits, customer, to)
		must(t, os.WriteFile(filepath.Join(term.dir, "requests.json"), []byte(requests), 0o644))
		term.run(program + ` -chain $(kestrel status --json | jq -r .chain) -replicas $KESTREL_REPLICAS -watcher $KESTREL_WATCHERS &
			trap 'kill $!; wait $! || true' EXIT; until jq -e '` + condition + `' books.json; do sleep 0.05; done`)
	}
	runUntil("ann", `.Orders["1"]`)
	runUntil("bob", `.Orders == {}`)
	if debited := term.run("jq -c '[.Debited[]] | unique' books.json"); debited != "[0]" {
		t.Errorf("nothing was paid, and the debits are %s", term.run("jq -c .Debited books.json"))
	}
}

func TestACommandThatAsksForAStateIsNotAnsweredByAMoveThatWasUndone(t *testing.T) {
	term := startChain(t)
	term.run("kestrel bond")
	term.interrupt("kestrel unbond --replicas "+term.lossyLink(true), "kestrel status $id")
	if out := term.run("kestrel bond --anew; kestrel unbond; kestrel balance"); strings.Contains(out, "Stake ") {
		t.Errorf("the unbond succeeded, and left the stake:\n%s", out)
	}

	// An order for a part of the stake is another move.
	term.run("kestrel bond 300000")
	term.interrupt("kestrel unbond 5 --replicas "+term.lossyLink(false), "true")
	term.run("kestrel unbond", "a return of stake of $300,000.00")

	first, second := term.run("kestrel key new first.key"), term.run("kestrel key new second.key")
	term.run("kestrel bond --anew")
	term.interrupt("kestrel playing-key "+first+" --replicas "+term.lossyLink(true), "kestrel status $id")
	term.run("kestrel playing-key "+second+"; kestrel playing-key "+first+"; kestrel balance", "Player   "+first)
}

// A key is often unpacked into memory at each boot, or into a new directory at each release, and named by a link that lasts (bug 202).
func TestACommandPaysOnceThoughTheTargetOfItsKeysLinkWasMadeAnew(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	const unpack = `rm -rf memory; mkdir memory; cp "$KESTREL_KEY" memory/key`
	term.run(unpack + "; ln -s memory/key link.key")
	pay := "kestrel pay " + shop + " 10 --key link.key --reference invoice-1"
	term.run(pay)
	term.run(unpack)
	term.run(pay)
	term.run(strings.Replace(pay, "link.key", "memory/key", 1))
	term.run("kestrel balance "+shop, "Ledger   $10.00")
}

// The key lasts, and each release has a link to it, so the orders lie in the first release (bug 153).
func TestACommandRefusesOnceTheOrdersHaveGoneWithAnEarlierLinkToItsKey(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	term.run(`cp "$KESTREL_KEY" lasting.key; for release in one two; do mkdir $release; ln -s ../lasting.key $release/key; done`)
	pay := "kestrel pay " + shop + " 10 --reference invoice-1 --key "
	term.run(pay + "one/key")
	term.run("rm -r one")
	term.fail(pay+"two/key", "orders, which have gone")
	term.run("kestrel balance "+shop, "Ledger   $10.00")
}

func TestACommandPaysOnceUnderTheSecondLinkToAKeyThatWasMadeAnew(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	const unpack = `rm -rf memory; mkdir memory; cp "$KESTREL_KEY" memory/key`
	term.run(unpack + "; ln -s memory/key first.key; ln -s memory/key second.key")
	pay := "kestrel pay " + shop + " 10 --key "
	term.run(pay + "first.key --reference invoice-1")
	term.run(pay + "second.key --reference invoice-2")
	term.run(unpack)
	term.run(pay + "second.key --reference invoice-2")
	term.run(pay + "memory/key --reference invoice-1")
	term.run("kestrel balance "+shop, "Ledger   $20.00")
}

// A command was killed between linking to its directory of orders and making it. A name that is too long stops it at the same step (bug 630).
func TestAFirstCommandThatCannotMakeItsDirectoryLeavesNoLinkToIt(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	link := strings.Repeat("k", 250)
	term.fail("ln -s treasury.key " + link + "; " + pay + " --key " + link)
	term.run(pay, "Saved in block")
	term.holds(shop, 10)
}
