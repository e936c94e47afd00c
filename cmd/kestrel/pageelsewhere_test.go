package main

import (
	"regexp"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// These tests retry a payment where nothing of its first try is stored (bug 5381).

// anotherBrowser opens the treasury's wallet in a browser that shares no storage with the first.
func (term *terminal) anotherBrowser() browser {
	b := openBrowser(term, needs.Program(term.t, "chromium"))
	b.visit(term.chain.Watchers[0].URL() + "/wallet")
	b.loadTreasury(term)
	return b
}

func TestTheWalletAsksBeforeItRepeatsWhatWasPaidElsewhere(t *testing.T) {
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	b.see(`Payment of \$7\.00\s+done`)
	term.fail("kestrel pay "+shop+" 7", "An equal move is saved already")

	term.run("kestrel pay " + shop + " 20; kestrel pay " + shop + " 300 --reference rent")
	other := term.anotherBrowser()
	for _, amount := range []string{"300", "20", "7"} {
		other.fill("pay", amount, shop)
		other.see(`They get\s+\$`+amount, "from another browser or program")
		other.holds(deadButton)
	}
	other.press("[name=anyway]")
	other.sign("Pay $7.00")
	other.see(`Payment of \$7\.00\s+done[^]*Payment of \$7\.00\s+done`)
	term.run("kestrel balance "+shop, "Ledger   $335.00")

	// This one is made while the review is open.
	other.fill("pay", "4000", shop)
	other.pressEnabled("#sign")
	term.run("kestrel pay " + shop + " 4000")
	other.pressEnabled("#confirm")
	other.see("Nothing was sent", "from another browser or program")
	term.run("kestrel balance "+shop, "Ledger   $4,335.00")
}

func TestTwoBrowsersPayOnceThoughNeitherMoveWasSavedWhenTheOtherWasSigned(t *testing.T) {
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	both := []browser{b, term.anotherBrowser()}
	for _, b := range both {
		b.cutOff("Submit")
		b.fill("pay", "7", shop)
		b.sign("Pay $7.00")
	}
	for _, b := range both {
		b.reconnect()
		b.see(`Payment of \$7\.00\s+done`)
		b.lacks("sending")
	}
	term.run("kestrel balance "+shop, "Ledger   $8.00")
}

func TestTheWalletMakesTwoEqualPaymentsThatAreBothMeant(t *testing.T) {
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	b.fill("pay", "7", shop)
	b.see("could pay twice")
	b.press("[name=anyway]")
	b.sign("Pay $7.00")
	b.reconnect()
	b.see(`Payment of \$7\.00\s+done[^]*Payment of \$7\.00\s+done`)
	term.run("kestrel balance "+shop, "Ledger   $15.00")
}

func TestTheWalletSignsWithoutARoundTripForEachEqualPayment(t *testing.T) { // bug 5483
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	term.run("after=; for i in 1 2 3 4 5; do after=\"--after $(kestrel pay " + shop + " 7 $after --json | jq -r .id)\"; done")
	b.loadTreasury(term)
	b.fill("pay", "7", shop)
	b.see("from another browser or program")
	// The link is now so slow that five calls in a row would take longer than the page waits.
	b.holds(`(window.fetch = (real => async (url, init) => {
		if (url.endsWith('/Lookup')) await new Promise(resolve => setTimeout(resolve, 3100));
		return real(url, init);
	})(window.fetch), true)`)
	b.press("[name=anyway]")
	b.sign("Pay $7.00")
	b.see(`(Payment of \$7\.00\s+done[^]*){6}`)
	term.run("kestrel balance "+shop, "Ledger   $43.00")
}

func TestTheWalletTakesNoLaterPaymentForOneThatExpiredLongAgo(t *testing.T) { // bug 5484
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("pay", "300", shop)
	b.sign("Pay $300.00")
	b.see("sending")
	// Its entry becomes that of a payment whose tries began before the ledger's memory, and have all expired.
	b.holds(`(indexedDB.open('kestrel-wallet').onsuccess = e => {
		const moves = e.target.result.transaction('moves', 'readwrite').objectStore('moves');
		moves.getAll().onsuccess = ({ target: { result: [entry] } }) =>
			moves.put({ ...entry, state: 'expired', order: { ...entry.order, expiry: 1n, conditions: { retrySpan: 1n << 40n } } });
	}, true)`)
	b.see("not made")
	b.visit(term.chain.Watchers[0].URL() + "/wallet")
	b.see("not made")
	b.fill("pay", "300", shop)
	b.sign("Pay $300.00")
	b.see(`Payment of \$300\.00\s+done`)
	b.visit(term.chain.Watchers[0].URL() + "/wallet") // The page then holds each entry against the ledger.
	b.see(`Payment of \$300\.00\s+done`, "not made")
	b.pressEnabled("[data-resend]")
	b.see("too old to tell")
	term.run("kestrel balance "+shop, "Ledger   $301.00")
}

func TestTheWalletAsksAboutANamedPaymentThatManyEventsHaveFollowed(t *testing.T) {
	bug := known.Bug(t, 5383)
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	term.run("kestrel pay " + shop + " 300 --reference rent")
	term.run("(echo to,amount,reference; for i in $(seq 100); do echo " + shop + ",0.01,row$i; done) >rows.csv; kestrel payout rows.csv --yes")
	b.loadTreasuryHolding(term, `999,999\.00`)
	b.fill("pay", "300", shop)
	b.sign("Pay $300.00")
	b.see(`Payment of \$300\.00\s+done`)
	if balance := term.run("kestrel balance " + shop); regexp.MustCompile(`Ledger +\$60\d`).MatchString(balance) {
		bug.Errorf("it was paid again with no warning:\n%s", balance)
	}
}
