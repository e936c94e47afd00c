package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func withNewRules(p *setup.Plan) { p.Constants.Rules, p.Capital = chain.KnownRules, 10_000_00 }

func TestATagReachesTheFeedTheReceiptAndTheExampleExchange(t *testing.T) {
	needs.Program(t, "jq")
	term := startChainWith(t, withNewRules)
	if out, err := exec.Command("go", "build", "-o", filepath.Join(term.dir, "exchange"), module+"examples/exchange").CombinedOutput(); err != nil {
		t.Fatalf("building the example: %v\n%s", err, out)
	}
	shared := term.run("kestrel key new shared.key")
	named := "kestrel transfer " + shared + " 1 --reference r --tag "
	id := anID.FindString(term.run(named+"007", "has no account", "accepted"))
	term.run(named+"007", "already made")
	term.fail(named+"7", "another move")
	term.fail(named+"''", "a tag has 1 to 64")
	term.fail(named+"=1+1", "a tag has 1 to 64")
	term.run(fmt.Sprintf(`kestrel transfer %s 1 --tag ann; kestrel pay %[1]s 2 --tag ann; kestrel deposit 4 --to %[1]s --tag ann; kestrel pay %[1]s 32
		kestrel transfer %[1]s 99999999 --tag thief --force || kestrel withdraw 8 --to %[1]s --tag bob --wait
		kestrel deposit 1 --key shared.key --tag ann`, shared))
	term.run("kestrel receipt "+id+" --json | jq -r .tag", "007")
	term.run("kestrel feed "+shared, "tag 007")
	term.run("kestrel feed --csv "+shared, ",007")

	term.run(`./exchange -key $KESTREL_KEY -replicas $KESTREL_REPLICAS -watcher $KESTREL_WATCHERS -chain $(kestrel status --json | jq -r .chain) -shared ` + shared + ` &
		trap "kill $!" EXIT; kestrel pay ` + shared + ` 1 --tag last; until grep -s last books.json; do sleep 0.1; done`)
	text, err := os.ReadFile(filepath.Join(term.dir, "books.json"))
	must(t, err)
	var books exchangeBooks
	must(t, json.Unmarshal(text, &books))
	if want := map[string]uint64{"007": 1_00, "ann": 7_00, "bob": 8_00, "": 32_00, "last": 1_00}; !maps.Equal(books.Credited, want) {
		t.Errorf("it credited %v", books.Credited)
	}
}

func TestMoneyReachesNewAccountsAndLeavesThemWithNothingOnTheLedger(t *testing.T) {
	term := startChainWith(t, withNewRules)
	address := func(name string) string { return term.run("kestrel key new " + name + ".key") }
	ann, bob, cyd, dan := address("ann"), address("bob"), address("cyd"), address("dan")
	term.fail("kestrel transfer "+ann+" 50 --max-account-fee 0", "unknown_account")
	term.fail("kestrel transfer "+ann+" 50 --max-account-fee 0.99", "account_too_dear")
	term.run("kestrel transfer " + ann + " 50")

	fromAnn := "kestrel transfer " + bob + " 20 --key ann.key"
	term.fail(fromAnn, "no_funds", "--fee-from-kestrel")
	term.fail("kestrel transfer "+bob+" 50 --key ann.key --fee-from-kestrel", "give a lower amount")
	term.run(fromAnn+" --fee-from-kestrel", "First withdrawing $1.11", "accepted")
	term.run("kestrel balance "+ann, "Ledger   $0.10", "$28.89")

	term.run("until kestrel withdraw 10 --fast --key bob.key --to " + cyd + "; do sleep 0.2; done")
	term.run("kestrel balance "+cyd, "Ledger   $8.")

	term.run(fmt.Sprintf(`printf 'reference,to,amount\nr-a,%s,3\nr-b,%[1]s,4\n' >rows.csv`, dan))
	term.fail("kestrel payout rows.csv", "--max-account-fee")
	term.run("kestrel payout rows.csv --max-account-fee 1 --wait")
	term.run("kestrel balance "+dan, "Ledger   $7.00")
}

func TestAPayoutSendsItsRowsTags(t *testing.T) { // bug 1122
	term := startChainWith(t, withNewRules)
	ann := term.run("kestrel key new ann.key")
	payout := `printf 'reference,to,amount,tag\nr,` + ann + `,3.00,%s\n' $tag >rows.csv; kestrel payout rows.csv --max-account-fee 1`
	term.run("tag=007; " + payout)
	term.run("kestrel status --reference r", `with the tag "007"`)
	term.fail("tag=7; "+payout, "it has been changed")
}

func TestAFeeFromKestrelIsCountedOnce(t *testing.T) { // bug 1121
	term := startHourlyChainWith(t, withNewRules) // Votes would pay the refill before the second run could find it under way.
	ann, bob := term.run("kestrel key new ann.key"), term.run("kestrel key new bob.key")
	term.run("kestrel transfer " + ann + " 10; kestrel transfer " + bob + " 10")
	term.run("kestrel withdraw 10 --key bob.key --fee-from-kestrel", "accepted")
	// This is the refill of a run that was then killed.
	term.run("kestrel withdraw 0.11 --key ann.key")
	term.run("kestrel transfer "+bob+" 9.89 --key ann.key --fee-from-kestrel", "accepted")
	term.run("kestrel balance "+ann, "Ledger   $0.10")
}

func TestAChainWithTheOldRulesRefusesAsItDid(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { firstEdition(&p.Constants) })
	term.fail("kestrel withdraw 1 --to $(kestrel key new ann.key)", "unknown_account")
	term.fail("kestrel deposit 1 --tag 7", "not_enabled")
	term.fail("kestrel call 7", "not_enabled")
	term.fail("kestrel read 0", "built-in guest")
	term.run("kestrel call", "accepted")
}

func TestTheWalletPageSendsATag(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startChainWith(t, withNewRules)
	shared, b := term.run("kestrel key new shared.key"), openBrowser(term, program)
	b.visit(term.chain.Watchers[0].URL() + "/wallet")
	b.loadTreasury(term)
	b.fill("pay", "25", shared)
	tag := func(text string) {
		b.holds(fmt.Sprintf(`(e => (e.value = %q, e.dispatchEvent(new Event('input', {bubbles: true})), e.checkVisibility()))(document.querySelector('#tag'))`, text))
	}
	tag("two words")
	b.see("Correct the tag")
	tag("007")
	b.sign("Pay $25.00")
	b.see(`Payment of \$25\.00\s+done`, "tag 007")
	term.run("kestrel feed "+shared, "tag 007")
	b.visit(term.chain.Watchers[0].URL() + "/#/find/" + shared)
	b.see("tag 007")
}

func TestTheWalletPageOpensAnAccountByATransferOrAWithdrawal(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startHourlyChainWith(t, withNewRules)
	b := openBrowser(term, program)
	b.visit(term.chain.Watchers[0].URL() + "/wallet")
	b.loadTreasury(term)
	for kind, verb := range map[string]string{"transfer": "Transfer", "withdraw": "Withdraw"} {
		b.fill(kind, "25", term.run("kestrel key new "+kind+".key"))
		b.press("[value=free]")
		b.see(`the fee includes \$1\.00 to open its account`, `\$1\.01`)
		b.sign(verb + " $25.00")
		b.see(verb + `\w* of \$25\.00\s+(done|on its way)`)
		term.run("kestrel feed --key "+kind+".key", "$25.00")
	}
}
