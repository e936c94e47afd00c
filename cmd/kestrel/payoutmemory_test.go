package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// Each machine is a directory of orders. It learns of a payment in one way, and is asked for it again once the ledger has forgotten.
func TestAMachineThatKnewOfARowDoesNotPayItOnceItIsForgotten(t *testing.T) { // bugs 841 and 842
	needs.Time(t)
	term := startPruningChain(t)
	shop, pay := term.shop()
	term.run(pay + "; kestrel pay $(kestrel key new other.key) 1000")
	payout := func(name, amount, machine string) string {
		return "echo " + name + "," + shop + "," + amount + " >rows.csv; kestrel payout rows.csv --watchers= --orders-dir " + machine
	}
	withdraw := func(name, machine string) string {
		return "kestrel withdraw 7 --to " + shop + " --reference " + name + " --watchers= --orders-dir " + machine
	}
	term.run(payout("seen", "7", "a") + "; " + payout("changed", "7", "a") + "; " + payout("row", "7", "a") + "; " + withdraw("single", "a"))
	term.run(payout("seen", "7", "b"), "Saved before: 1 row")
	term.fail(payout("changed", "8", "b"), "it has been changed")
	status, err := term.ledger().Status(term.ctx)
	must(t, err)
	term.awaitFloor(status.Height)

	for _, again := range []string{payout("seen", "7", "b"), payout("changed", "8", "b"), payout("single", "7", "a"), withdraw("row", "a")} {
		if said := term.run("(" + again + ") 2>&1 && echo EXIT 0 || true"); strings.Contains(said, "EXIT 0") || !strings.Contains(said, "older than the ledger's memory") {
			t.Errorf("%s says:\n%s", again, said)
		}
	}
	term.run(payout("new", "7", "b") + "; " + withdraw("newer", "a"))
}

// An earlier release kept a payment's name only beside the key, so the ledger cannot find it.
func TestAPayoutDoesNotRepeatWhatAnEarlierReleasePaid(t *testing.T) { // bug 842
	term := startChain(t)
	term.payroll(1)
	ledger, secret := term.ledger(), term.secret(setup.TreasuryKey)
	me := chain.KeyOf(secret)
	o, err := ledger.Prepare(term.ctx, me, chain.Withdraw{To: chain.KeyOf(term.secret("shop.key")), Amount: 1_00})
	must(t, err)
	o = asBefore(o)
	_, err = ledger.SendOrder(term.ctx, secret, o)
	must(t, err)
	text, err := json.Marshal(o)
	must(t, err)
	dir := fmt.Sprintf("treasury.key.orders/references/%x", sha256.Sum256(append(me[:], "row-1"...)))
	term.run(fmt.Sprintf("mkdir -p %s; echo '%s' >%[1]s/%[3]s.json", dir, text, o.ID()))
	term.fail("kestrel payout rows.csv", "an earlier release ordered it, as "+o.ID().String())
}

func TestAPayoutFindsWhatAnEarlierReleasePaidFromAnotherDirectory(t *testing.T) { // bug 2030
	term := startChain(t)
	term.payroll(1)
	id := term.storeAsBefore("job", "row-1", chain.Withdraw{To: chain.KeyOf(term.secret("shop.key")), Amount: 1_00}, true)
	term.repeat("kestrel payout rows.csv", "an earlier release ordered it, as "+id)
	term.repeat("rm -r job; kestrel payout rows.csv", "an earlier release ordered it, as "+id)
}

func TestAFileOfResultsPaysNoRowAgain(t *testing.T) { // bug 1362
	term := startChain(t)
	shop, pay := term.shop()
	term.run(pay + "; echo 'invoice 7; -10%," + shop + ",7' >rows.csv; kestrel payout rows.csv")
	const ignoring = " --ignore-column row,result,id,height,why"
	term.fail("kestrel payout rows.results.csv", "--ignore-column=result")
	term.fail("kestrel payout rows.results.csv"+ignoring, "mark for text")
	term.run(`tr -d "'" <rows.results.csv >mended.csv; kestrel payout mended.csv`+ignoring, "Saved before: 1 row")
}
