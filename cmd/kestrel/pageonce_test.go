package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
)

// These tests hold the wallet page to signing and sending only what its user has asked for.

// newTab opens the wallet in another tab, which shares the browser's storage.
func (b browser) newTab(term *terminal) browser {
	ctx, _ := chromedp.NewContext(b.ctx) // It ends with the browser.
	tab := browser{b.t, ctx}
	tab.visit(term.chain.Watchers[0].URL() + "/wallet")
	return tab
}

// pressEnabled waits until a button can be pressed, and presses it.
func (b browser) pressEnabled(selector string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(e => !!e && !e.disabled && (e.click(), true))(document.querySelector(%q))`, selector))
}

// cutOff makes the page's calls of one method fail, until it is reloaded or reconnected.
func (b browser) cutOff(method string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(window.cut = true, window.fetch = (real => (url, init) =>
		cut && url.endsWith(%q) ? Promise.reject(new Error('cut')) : real(url, init))(window.fetch), true)`, "/"+method))
}

func (b browser) reconnect() { b.holds("(window.cut = false, true)") }

// newAccount opens an account with $1 on the ledger, and returns its address.
func (term *terminal) newAccount(name string) string {
	address := term.run("kestrel key new " + name + ".key")
	term.run("kestrel pay " + address + " 1")
	return address
}

func TestTheWalletAsksBeforeASecondTabPaysTheSame(t *testing.T) { // bug 2032
	for _, first := range []string{"sending", "done"} {
		t.Run(first, func(t *testing.T) {
			term, b := openWallet(t)
			shop := term.newAccount("shop")
			b.loadTreasury(term)
			b.cutOff("Submit")
			b.fill("pay", "7", shop)
			b.pressEnabled("#sign")

			other := b.newTab(term)
			other.see(`In Kestrel\s+\$1,000,000\.00`)
			if first == "sending" {
				other.cutOff("Submit")
			}
			other.fill("pay", "7", shop)
			other.sign("Pay $7.00")
			other.see(`Payment of \$7\.00\s+` + first)
			must(t, chromedp.Cancel(other.ctx))

			b.pressEnabled("#confirm")
			b.see("Nothing was sent", "pay twice")
			b.reconnect()
			b.see(`Payment of \$7\.00\s+done`, "Another tab has made the same move")
			b.holds(deadButton)
			term.run("kestrel balance "+shop, "Ledger   $8.00")

			b.press("[name=anyway]")
			b.sign("Pay $7.00")
			b.see(`Payment of \$7\.00\s+done[^]*Payment of \$7\.00\s+done`)
			term.run("kestrel balance "+shop, "Ledger   $15.00")
		})
	}
}

func TestTheWalletSendsNothingUnaskedThatForgettingItsKeyStopped(t *testing.T) { // bug 2033
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("pay", "6.66", shop)
	b.sign("Pay $6.66")
	b.see("not yet in a block")
	b.press("#forget")
	said, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.querySelector('#forgetting').innerText"))
	must(t, err)
	b.press("#really-forget")

	b.loadTreasury(term)
	b.see(`Payment of \$6\.66\s+held back`)
	b.holds(fmt.Sprintf("/stops sending/.test(%q)", said))
	term.awaitBlocks(10)
	term.run("kestrel balance "+shop, "Ledger   $1.00")
	b.click("Send the same move again")
	b.see(`Payment of \$6\.66\s+done`)
	term.run("kestrel balance "+shop, "Ledger   $7.66")
}

func TestTheWalletForgetsItsKeyInEveryTabThoughTheLedgerIsSilent(t *testing.T) { // bug 2033
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.cutOff("Status")
	b.see("The ledger does not answer")
	other := b.newTab(term)
	other.see(`In Kestrel\s+\$1,000,000\.00`)
	other.press("#forget")
	other.press("#really-forget")
	b.see("Make a new key")
}

func TestTheWalletAsksBeforeItTakesAFileThatHoldsAPublicId(t *testing.T) { // bug 2012
	term, b := openWallet(t)
	address := term.run("(umask 077; kestrel withdraw 1 --json | jq -r .id >public.key); kestrel key show public.key")
	term.run("kestrel pay " + address + " 1")
	b.see("Choose its file")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("#key-file"), []string{filepath.Join(term.dir, "public.key")}))
	b.see(address, "anyone can open one", "anyone can take what is paid")
	b.holds(`document.querySelector('#wallet').hidden`)
}

func TestTheWalletGivesPlayMoneyOnceForADoubleClick(t *testing.T) { // bug 2034
	term, b := openWallet(t)
	b.see("Make a new key")
	b.click("Make a new key")
	b.see("Your account opens when")
	b.holds(`(e => (e.click(), e.click(), true))(document.querySelector('#faucet'))`)
	b.see(`Payment of \$1,000\.00\s+done`)
	term.awaitBlocks(10)
	b.see(`On the ledger\s+\$1,000\.00`)
	b.pressEnabled("#faucet")
	b.see(`On the ledger\s+\$2,000\.00`)
}

func TestTheWalletTellsOfAPaymentThatARestoreHasLost(t *testing.T) { // bug 2021
	for _, page := range []string{"open", "closed"} {
		t.Run(page, func(t *testing.T) {
			term, b := openWallet(t)
			shop := term.newAccount("shop")
			restore := term.backUp()
			b.loadTreasury(term)
			b.fill("pay", "7", shop)
			b.sign("Pay $7.00")
			b.see(`Payment of \$7\.00\s+done`, `On the ledger\s+\$999,990\.98`)
			lost, err := term.ledger().Status(term.ctx)
			must(t, err)
			if page == "closed" {
				b.visit("about:blank")
			}
			restore()
			if page == "closed" {
				term.run(fmt.Sprintf("until (( $(kestrel status --json | jq -r .height) > %d )); do sleep 0.1; done", lost.Height))
				b.visit(term.chain.Watchers[0].URL() + "/wallet")
			}

			b.see(`Payment of \$7\.00\s+undone`, `On the ledger\s+\$999,997\.99`)
			b.onBothScreens("undone")
			b.click("Send the same move again, for $0.01")
			b.see(`Payment of \$7\.00\s+done`)
			term.run("kestrel balance "+shop, "Ledger   $8.00")
		})
	}
}

func TestTheWalletOrdersAWithdrawalAgainThatWaitsBeyondItsExpiry(t *testing.T) { // bug 2068
	term, b := openWalletWhereMovesLast(t, 100) // An order lasts half as long.
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("withdraw", "25", "")
	b.press("[value=free]")
	b.sign("Withdraw $25.00")
	term.awaitBlocks(52)
	b.reconnect()
	b.see(`\$25\.00 reached your ledger balance`, `In Kestrel\s+\$999,975\.00`)
	b.holds(`document.querySelectorAll('#activity li').length === 1`)
}

func TestTheWalletSendsNoDepositWhileNoWatcherIsHeard(t *testing.T) { // bug 2007
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.fill("deposit", "7", "")
	b.pressEnabled("#sign")
	b.cutOff("kestrel.v1.Watcher/Status")
	b.see("An alarm may go unseen")
	b.pressEnabled("#confirm")
	b.see("Nothing was sent", "no watcher vouches")
	b.holds(deadButton)
	b.reconnect()
	b.sign("Deposit $7.00")
	b.see(`In Kestrel\s+\$1,000,007\.00`)
}

func TestTheWalletTakesNoDepositUnderANoticeThatItsFormHasYetToShow(t *testing.T) { // bug 4003
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.fill("deposit", "7", "")
	b.pressEnabled("#sign")
	// The form is drawn after the stored moves are read, and no such read ends once the notice is up.
	b.holds(`(IDBIndex.prototype.getAll = (real => function (key) {
		const stuck = this.objectStore.transaction.mode === 'readonly' && document.body.innerText.includes('An alarm may go unseen')
		return stuck ? {} : real.call(this, key) })(IDBIndex.prototype.getAll), true)`)
	b.cutOff("kestrel.v1.Watcher/Status")
	b.see("An alarm may go unseen")
	b.pressEnabled("#confirm")
	b.see(`Nothing was sent\. No deposit is taken while no watcher vouches`)
}

func TestTheWalletNamesAPortalAndGoesOnAfterIt(t *testing.T) { // bug 2059
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.holds(`(window.cut = true, window.fetch = (real => async (url, init) => cut ? new Response('Log in') : real(url, init))(window.fetch), true)`)
	b.see("The ledger does not answer", "not a replica's answer", "On the ledger")
	b.reconnect()
	term.newAccount("shop")
	b.see(`On the ledger\s+\$999,997\.99`)
	b.lacks("does not answer")
}

func TestTheWalletAsksBeforeItRepeatsARefusedMoveThatWasMadeAfterAll(t *testing.T) { // bug 2150
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	// The page is told no_funds, and whoever saw the move sends it later.
	b.holds(`(window.fetch = (real => async (url, init) => {
		if (!url.endsWith('/Submit')) return real(url, init)
		window.sendCopy = () => real(url, {...init, signal: undefined})
		return new Response('\x0a\x08no_funds', {headers: {'content-type': 'application/proto'}}) })(window.fetch), true)`)
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	b.see(`Payment of \$7\.00\s+refused`, "cannot make it twice")
	b.holds("!!sendCopy()")
	b.see(`Payment of \$7\.00\s+done`)
	b.fill("pay", "7", shop)
	b.see("made after all")
	b.holds(deadButton)
}
