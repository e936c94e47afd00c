package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// These tests hold the wallet page to what it knows when answers are late or lost.

// loseAnswers lets the page's calls of one method reach the ledger, and never shows it their answers.
func (b browser) loseAnswers(method string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(window.fetch = (real => (url, init) => url.endsWith(%q)
		? (real(url, init).catch(() => {}), new Promise(() => {})) : real(url, init))(window.fetch), true)`, "/"+method))
}

const lacksWarnings = `document.querySelector('#anyway').hidden`

func TestTheWalletCountsAMoveOnceThoughItsAnswerIsLost(t *testing.T) { // bug 3030
	term, b := openHourlyWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.loseAnswers("Submit")
	b.fill("transfer", "600000", shop)
	b.sign("Transfer $600,000.00")
	b.see(`In Kestrel\s+\$400,000\.00`)
	b.fill("transfer", "", shop)
	b.takesAll("400,000.00")
	b.see(`They get\s+\$400,000\.00`)
	b.holds(lacksWarnings)

	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	b.see(`On the ledger\s+\$999,990\.97`)
	b.fill("pay", "", shop)
	b.takesAll("999,990.96")
}

func TestTheWalletDoesNotSayThatNoMoneyMovedUntilTheLedgerHas(t *testing.T) { // bug 3031
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.loseAnswers("Submit")
	b.cutOff("Move")
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	term.run(`until kestrel balance ` + shop + ` | grep -F '$8.00'; do sleep 0.05; done`)
	b.press("#forget")
	b.press("#really-forget")

	b.see("Choose its file")
	b.cutOff("Status")
	b.chooseTreasuryKey(term)
	b.see(`Payment of \$7\.00\s+held back`, "has not yet said whether it was made")
	b.lacks("No money moved")
	b.reconnect()
	b.see(`Payment of \$7\.00\s+done`)
}

func TestTheWalletsAllDoesNotReplaceWhatWasTypedSince(t *testing.T) { // bug 3032
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.fill("pay", "", shop)
	b.cutOff("Account")
	b.press("#all")
	b.do(chromedp.SendKeys(chromedp.CSS("#amount"), ".5"))
	b.reconnect()
	term.awaitBlocks(10)
	b.sign("Pay $0.50")
}

func TestTheWalletWarnsOfAnEqualPaymentAfterAReload(t *testing.T) { // bug 3033
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	b.see(`Payment of \$7\.00\s+done`)
	b.do(chromedp.Reload())
	b.see(`Payment of \$7\.00\s+done`)
	b.fill("pay", "7", shop)
	b.see("would pay twice")
	b.holds(deadButton)
}

func TestTheWalletPaysForANewAccountOnce(t *testing.T) { // bug 3034
	term, b := openHourlyWallet(t)
	nobody := term.run("kestrel key new nobody.key")
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("pay", "7", nobody)
	b.sign("Pay $7.00")
	b.fill("pay", "", nobody)
	b.takesAll("999,991.98")
	b.see(`Fee, from your ledger balance\s+\$0\.01`)
	b.sign("Pay $999,991.98")
	b.reconnect()
	b.see(`On the ledger\s+\$0\.00`)
	term.run("kestrel balance "+nobody, "Ledger   $999,998.98")
}

func TestTheWalletWarnsIfMovesUnderWayLeaveTooLittle(t *testing.T) { // bug 3035
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("pay", "600000", shop)
	b.sign("Pay $600,000.00")
	b.fill("pay", "500000", shop)
	b.see(`up to \$600,000\.01 of it is already being sent`)
	b.holds(deadButton)
}

func TestTheWalletSignsNothingForTheEscrowOrWithItsKeyAsTheTag(t *testing.T) { // bugs 3011 and 3014
	term, b := openWalletWithTags(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	for _, kind := range []string{"pay", "deposit", "transfer", "withdraw"} {
		b.fill(kind, "200", strings.ToUpper(chain.Escrow.String()))
		b.see("the escrow’s address", "never comes back")
		b.holds(deadButton)
	}
	b.fill("pay", "5", shop)
	b.do(chromedp.SendKeys(chromedp.CSS("#tag"), strings.ToUpper(term.run("cat $KESTREL_KEY"))))
	b.see("is your secret key")
	b.holds(deadButton)
}

func TestTheWalletStillSavesItsKeyOnceItsStorageIsGone(t *testing.T) { // bug 3020
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.holds(`(URL.createObjectURL = file => (file.text().then(text => window.saved = text.trim()), '#'), true)`)
	b.holds(`(IDBDatabase.prototype.transaction = function () { throw new Error('the database is closed') }, true)`)
	b.see("The database is closed", "Save your key before you reload")
	b.click("Save the key")
	b.holds(fmt.Sprintf("window.saved === %q", term.run("cat $KESTREL_KEY")))
}

func TestTheWalletSendsAgainOnceForADoubleClick(t *testing.T) {
	term, b := openWallet(t)
	me, other := term.run("kestrel key show $KESTREL_KEY"), term.newAccount("other")
	b.loadTreasury(term)
	b.fill("pay", "7", other)
	b.pressEnabled("#sign")
	term.run("kestrel pay " + other + " 999997")
	b.pressEnabled("#confirm")
	b.see(`Payment of \$7\.00\s+refused`)
	term.run("kestrel pay " + me + " 10 --key other.key")
	b.holds(`(e => !!e && (e.click(), e.click(), true))(document.querySelector('[data-resend]'))`)
	b.see(`Payment of \$7\.00\s+done`)
	b.lacks("Nothing was sent")
}

// A price rises only from the five millionth account. So the page is shown a low one that is rising, and the ledger's own stands for the rise.
func TestTheWalletPaysAtMostAQuarterMoreForAnAccountThanItShowed(t *testing.T) {
	term, b := openWallet(t)
	nobody := term.run("kestrel key new nobody.key")
	lower, err := proto.Marshal(&api.StatusResponse{AccountPrice: 60, Constants: &api.Constants{AccountFee: 50}})
	must(t, err)
	// A field at the end of a message replaces an earlier one.
	b.holds(fmt.Sprintf(`(window.lower = %q, window.fetch = (real => async (url, init) => {
		const answer = await real(url, init), more = Uint8Array.from(lower.match(/../g) ?? [], digits => parseInt(digits, 16))
		return url.endsWith('Ledger/Status') ? new Response(new Blob([await answer.arrayBuffer(), more]), answer) : answer
	})(window.fetch), true)`, fmt.Sprintf("%x", lower)))
	b.loadTreasury(term)
	b.fill("pay", "7", nobody)
	b.see(`\$0\.60 to open its account`, "at most a quarter more")
	b.sign("Pay $7.00")
	b.see(`Payment of \$7\.00\s+refused`, "rose too far", `On the ledger\s+\$1,000,000\.00`)
	b.holds(`(window.lower = '', true)`)
	b.click("Send the same move again, for $1.01")
	b.see(`Payment of \$7\.00\s+done`, `On the ledger\s+\$999,991\.99`)
}
