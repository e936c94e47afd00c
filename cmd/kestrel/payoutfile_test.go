package main

import (
	"net/http"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestTheNextRunMendsResultsThatWereTornThoughTheLedgerIsDown(t *testing.T) { // bugs 2542 and 2823
	term := startChain(t)
	term.payroll(5)
	term.run("kestrel payout rows.csv; kestrel payout rows.csv --wait; cp rows.results.csv whole; grep -c ,paid, whole", "5")
	for _, harm := range []string{"truncate -s 300", "truncate -s 0", "rm"} {
		term.exits(1, harm+" rows.results.csv; kestrel payout rows.csv --timeout 1s --replicas "+silentWatcher(t))
		term.run("cmp whole rows.results.csv")
	}
}

// logAsBefore writes the log of references that release fb3032d8 kept of a payroll of two rows, which rows.results.csv has.
func (term *terminal) logAsBefore() {
	key := chain.KeyOf(term.secret(setup.TreasuryKey))
	first, second := chain.HashReference(key, "row-1"), chain.HashReference(key, "row-2")
	term.run(`logs=treasury.key.orders/payouts-$(cat treasury.key.orders/chain); mkdir $logs
		printf '` + hexEscapes(append(first[:], second[:]...)) + `' >$logs/$(sed -n 2p rows.results.csv | cut -d, -f7)-A`)
}

func TestResultsThatAnEarlierReleaseWroteKeepTheirIDs(t *testing.T) {
	term := startChainWith(t, withShortOrders)
	term.payroll(2)
	term.run("kestrel payout rows.csv --wait; cp rows.results.csv whole; rm -r treasury.key.orders/outcomes-*")
	term.logAsBefore()
	term.exits(1, "kestrel payout rows.csv --timeout 1s --replicas "+silentWatcher(t))
	term.run("cmp whole rows.results.csv")
	term.awaitBlocks(61)
	forgetful := "kestrel payout rows.csv --replicas " + term.forgetful(60)
	term.exits(3, forgetful)
	term.exits(3, "rm rows.results.csv; "+forgetful)
	term.run("cmp <(cut -d, -f6 whole) <(cut -d, -f6 rows.results.csv)")
}

func TestAFileThatOneKeyHasPaidIsNotPaidByAnother(t *testing.T) { // bug 3015
	term := startChain(t)
	shop := term.payroll(2)
	term.user(50)
	// The user's key sends the rows first, and they are lost on their way.
	term.exits(1, "kestrel payout rows.csv --timeout 1s --replicas "+term.losing("/SubmitBatch"))
	term.run("kestrel payout rows.csv --wait --key treasury.key; cp rows.results.csv whole")
	for _, payout := range []string{"kestrel payout rows.csv", "kestrel payout rows.csv --orders-dir elsewhere"} {
		term.exits(3, payout, "sent nothing", "by another key")
		term.run("cmp whole rows.results.csv")
	}
	term.holds(shop, 3)
	term.exits(3, "rm rows.results.csv; kestrel payout rows.csv --wait", "sent nothing", "--ignore-key")
	term.holds(shop, 3)
	term.run("kestrel payout rows.csv --wait --ignore-key $(kestrel key show treasury.key)")
	term.holds(shop, 5)
}

func TestResultsCanBeAddedToAStream(t *testing.T) { // bug 3018
	term := startChain(t)
	term.payroll(3)
	term.run("kestrel payout rows.csv --wait")
	for _, out := range []string{"/dev/stdout >>log", "- >>log", "/dev/fd/3 3>>log"} {
		term.run("seq 300 >log; kestrel payout rows.csv --out " + out + "; seq 300 | cat - rows.results.csv | cmp - log")
	}
	term.run("kestrel payout rows.csv --out /dev/stdout >log; cmp log rows.results.csv")
}

func TestAPayoutSendsNothingUnlessEveryRowCanBePaid(t *testing.T) { // bugs 3010, 3013, 3014 and 3021
	term := startChain(t)
	shop := term.payroll(1)
	term.run("kestrel payout rows.csv --wait; kestrel feed --csv >statement.csv")
	term.exits(1, "kestrel payout statement.csv", "nothing was sent", "no statement", "--ignore-column=")
	for row, cause := range map[string]string{
		"row-1\u200e," + shop + ",1.00,":          "U+200E",
		"b," + chain.Escrow.String() + ",1.00,":   "nobody can own",
		"b," + shop + ",1.00,$(cat treasury.key)": "your secret key",
	} {
		term.exits(1, `printf '%s\n' reference,to,amount,tag a,`+shop+`,1.00, "`+row+`" >more.csv
			kestrel payout more.csv --max-account-fee 2 --wait`, "sent nothing", "row 3", cause)
		term.exits(1, "grep -f treasury.key more.results.csv")
	}
	term.holds(shop, 2)
}

// losing is a replica's address at which one kind of call never arrives.
func (term *terminal) losing(call string) string {
	return term.link(call, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusServiceUnavailable)
	})
}

func TestARowInDollarsNamesNoAsset(t *testing.T) { // bug 3984
	term := startChain(t)
	term.payroll(1)
	term.run(`kestrel payout rows.csv --json | jq -c '[.amount, .asset, .units]'`, "[100,null,null]")
}
