package main

import "testing"

// People open the results in a spreadsheet, which saves them in its own way.
func TestResultsThatWereSavedAgainStillStopAnotherKey(t *testing.T) { // bug 3100
	term := startChain(t)
	shop := term.payroll(2)
	term.user(50)
	term.run("kestrel payout rows.csv --wait --key treasury.key; cp rows.results.csv whole")
	for _, save := range []string{`sed 's/\.00,/,/'`, `tr ,. ';,'`, `tr , '\t' | iconv -t UTF-16`, `sed 's/,*$//'`, `sed 's/^/checked,/'`, `sed s/,1.00,/,9.00,/`} {
		term.exits(3, "cat whole | "+save+" | tee saved >rows.results.csv; kestrel payout rows.csv --wait", "sent nothing", "by another key")
		term.run("cmp saved rows.results.csv")
	}
	term.holds(shop, 3)

	// The same references are no sign of a payment to somebody else.
	other := term.run("kestrel key new other.key")
	term.run("kestrel pay " + other + " 1; sed -i s/" + shop + "/" + other + "/ rows.csv; kestrel payout rows.csv --wait")
	term.holds(other, 3)
}

// Release fb3032d8 kept its ids only in the results. A file that is rewritten can be cut short, so it must not be their only copy.
func TestResultsAreNotRewrittenUntilTheRecordHasTheirIDs(t *testing.T) { // bug 3101
	term := startChain(t)
	shop := term.payroll(2)
	term.run("kestrel payout rows.csv --wait; cp rows.results.csv whole; echo new," + shop + ",1.00 >>rows.csv")
	term.logAsBefore()
	record := term.run("echo treasury.key.orders/outcomes-*")
	term.exits(1, "rm -r "+record+"; kestrel payout rows.csv --timeout 1s --replicas "+silentWatcher(t), "left as they were")
	term.run("cmp whole rows.results.csv")

	// A link that leads nowhere takes no file, as a full disk takes none.
	term.exits(1, "ln -s nowhere "+record+"; kestrel payout rows.csv --wait", "sent nothing", "left as they were")
	term.run("cmp whole rows.results.csv")
	term.holds(shop, 3)
	term.run("rm "+record+"; kestrel payout rows.csv --wait; grep -c ,paid, rows.results.csv", "Saved before: 2 rows", "\n3")
	term.holds(shop, 4)
}

func TestASwitchMayBeGivenAgainInAnotherSpelling(t *testing.T) { // bug 3102
	term := offline(t)
	term.run("$kestrel key new a.key")
	for _, again := range []string{"-y --yes", "-yy", "--yes=true -y", "--wait --wait=true"} {
		term.fail("$kestrel withdraw 1 --key a.key --replicas "+silentWatcher(t)+" --timeout 100ms "+again, "this run sent nothing")
	}
}
