package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// recordRequests notes all that the page sends, with each body in hexadecimal.
const recordRequests = `(window.sent = [], window.fetch = (real => (url, init) => (
	sent.push(url + JSON.stringify([...new Headers(init?.headers)]) + [...init?.body ?? []].map(b => b.toString(16).padStart(2, '0')).join('')),
	real(url, init)))(window.fetch), true)`

// TestTheWalletInABrowser takes a new user from no key to money that has left
// Kestrel in both ways, on a chain whose name is markup.
func TestTheWalletInABrowser(t *testing.T) {
	term, b := openHourlyWallet(t)
	b.see("Make a new key")
	b.shoot("welcome")
	b.holds(recordRequests)
	b.click("Make a new key")
	b.see("only in this browser", "Your account opens when", regexp.QuoteMeta(markup))
	b.shoot("new")
	b.click("Get $1,000")
	b.see(`On the ledger\s+\$1,000\.00`)
	b.fill("deposit", "600", "")
	b.sign("Deposit $600.00")
	b.see(`In Kestrel\s+\$600\.00`, `On the ledger\s+\$399\.99`, "Kestrel accepted it", `fee \$0\.01`)

	friend := term.run("kestrel key show $KESTREL_KEY")
	b.fill("transfer", "1.005", friend[:10]+friend[11:]+"q")
	b.see("is not an amount", "its checksum fails")
	b.holds(`document.querySelector('#sign').disabled`)
	b.fill("transfer", "40", friend)
	b.sign("Transfer $40.00")
	b.see(`In Kestrel\s+\$560\.00`)

	b.fill("withdraw", "25", "")
	b.see(`Fast\s+\$0\.10\s+In about`, `Free\s+\$0\.00\s+In about \d+ seconds`, `You get\s+at least \$24\.90`)
	b.sign("Withdraw $25.00 fast")
	b.see(`\$24\.90 reached your ledger balance`, `On the ledger\s+\$424\.88`, `In Kestrel\s+\$535\.00`)

	b.fill("withdraw", "535.01", "")
	b.see("This is an overdraft, say the providers")
	b.holds(`document.querySelector('#sign').disabled`)
	b.press("[value=free]")
	b.see(`This is an overdraft\. You hold \$535\.00`)
	b.holds(`document.querySelector('#sign').disabled`)
	b.do(chromedp.EmulateViewport(360, 740))
	b.holds(`document.documentElement.scrollWidth <= 360 && document.querySelectorAll('img').length === 1`)
	b.shoot("phone")
	b.do(chromedp.EmulateViewport(1040, 740))
	b.press("[name=anyway]")
	b.sign("Withdraw $535.01")
	b.see("the account held less than the amount")

	b.holds(`(indexedDB.open('kestrel-wallet').onsuccess = e => e.target.result.transaction('settings').objectStore('settings').get('key').onsuccess =
		e => window.secret = e.target.result.secret.trim(), !!window.secret)`)
	b.holds(`secret.length === 64 && sent.some(r => r.includes('/Submit')) && !sent.some(r => r.includes(secret))`)

	b.fill("withdraw", "100", "")
	b.press("[value=free]")
	b.sign("Withdraw $100.00")
	b.see("It should arrive in about")
	b.shoot("wallet")
	b.do(chromedp.Reload())
	term.chain.Replicas[0].Kill()
	b.see(`\$100\.00 reached your ledger balance at .*, in full`, `In Kestrel\s+\$435\.00`, `\$24\.90 reached`)

	for _, provider := range term.chain.Providers {
		provider.Kill()
	}
	b.fill("withdraw", "30", "")
	b.press("[value=fast]")
	b.see("No provider will buy it", "gave no quote")
	b.holds(`document.querySelector('#sign').disabled`)
	b.press("#forget")
	b.press("#really-forget")
	b.see("Make a new key")
}

// TestTheWalletNeedsNoStorageToShowMoneyInFlight also has strangers crowd that money out of the feed's first page.
func TestTheWalletNeedsNoStorageToShowMoneyInFlight(t *testing.T) {
	term, b := openWallet(t)
	term.chain.Validators[0].Kill() // No withdrawal is paid.
	b.holds(`(navigator.storage.persist = async () => window.askedToKeep = true, true)`)
	b.loadTreasury(term)
	b.holds("window.askedToKeep === true")
	b.holds(recordRequests)

	me, friend := term.run("kestrel key show $KESTREL_KEY"), term.run("kestrel key new friend.key >/dev/null; kestrel key show friend.key")
	term.run("kestrel pay " + friend + " 5")
	b.fill("transfer", "40", friend)
	b.holds(`(e => !e.disabled && (e.click(), true))(document.querySelector('#sign'))`)
	b.holds(fmt.Sprintf(`(e => e.open && /Transfer of \$40\.00/.test(e.innerText) && e.innerText.replace(/\s/g, '').includes(%q))(document.querySelector('#review'))`, friend))
	b.press("#go-back")
	b.fill("withdraw", "100", "")
	b.press("[value=free]")
	b.sign("Withdraw $100.00")
	b.see(`In Kestrel\s+\$999,900\.00`)
	b.holds(`sent.filter(r => r.includes('/Submit')).length === 1`)

	term.run("for i in $(seq 12); do kestrel pay " + me + " 0.01 --anew --key friend.key; done; kestrel transfer " + me + " 9000 --key friend.key --watchers=")
	b.holds(`(indexedDB.deleteDatabase('kestrel-wallet'), true)`)
	b.do(chromedp.Reload())
	b.loadTreasuryHolding(term, `999,900\.00`)
	b.see(`Withdrawal of \$100\.00\s+(on its way|held up|overdue)`, `Transfer of \$9,000\.00\s+rejected`, `Payment of \$0\.01\s+done`)
	b.shoot("history")
	b.click("Older")
	b.see(`Payment of \$5\.00\s+done`)
	b.click("Newer")
	term.chain.Watchers[0].Kill()
	b.see(`Transfer of \$9,000\.00\s+no verdict`)
}

func TestTheWalletPromisesNoOverdraftThatOthersHaveCrowdedOutOfItsFeed(t *testing.T) {
	term, b := openWallet(t)
	term.chain.Validators[0].Kill() // The overdraft is never settled.
	me, friend := term.run("kestrel key show $KESTREL_KEY"), term.run("kestrel key new friend.key >/dev/null; kestrel key show friend.key")
	term.run("kestrel pay " + friend + " 5; kestrel withdraw 2000000 --yes --watchers=")
	term.run("for i in $(seq 13); do kestrel pay " + me + " 0.01 --anew --key friend.key; done")
	b.loadTreasury(term)
	b.see(`Withdrawal of \$2,000,000\.00\s+will be rejected`)
}

// TestTheWalletSellsForNoLessThanItShowed raises the price just after the user has seen it.
func TestTheWalletSellsForNoLessThanItShowed(t *testing.T) {
	term, b := openWallet(t)
	term.chain.Providers[1].Kill()
	b.loadTreasury(term)

	// signUnsold presses the button, and holds up the page's calls until the provider asks more.
	signUnsold := func(dollars, flatFee string) {
		b.fill("withdraw", dollars, "")
		b.see("You get")
		b.holds(`(window.held = new Promise(r => window.release = r), window.fetch = (real => async (url, init) => {
			if (url.endsWith('/Quote')) await held
			return real(url, {...init, signal: undefined}) })(window.fetch), true)`)
		b.sign("Withdraw $" + dollars + " fast")
		n := term.chain.Providers[0]
		term.run("sed -i /^flat_fee/d provider1/config.toml")
		term.restart(n, `flat_fee = "`+flatFee+`"\n`)
		term.awaitBook(n, "came back", func(b *api.BookResponse) bool { return b.Buying })
		b.holds("(release(), true)")
		b.see(`Withdrawal of \$`+dollars+`\s+not sold`, "which is less than", "No money moved")
	}
	signUnsold("25.00", "0.10")
	b.click("Get a new price")
	b.see(`You get\s+at least \$24\.85`)
	b.sign("Withdraw $25.00 fast")
	b.see(`\$24\.85 reached your ledger balance`)

	signUnsold("30.00", "0.20")
	b.click("Send it the free way")
	b.see(`\$30\.00 reached your ledger balance at .*, in full`, `In Kestrel\s+\$999,945\.00`)
	b.holds(`document.querySelectorAll('#activity li').length === 2`)
}

// While one tab shows a new price for a withdrawal that was not sold, another sends it the free way (bug 305).
func TestANewPriceMakesNoSecondWithdrawalOnceAnotherTabHasSentTheFirst(t *testing.T) {
	term, b := openWallet(t)
	b.loadTreasury(term)
	const review = `(e => !e.disabled && e.innerText === 'Withdraw $25.00 fast' && (e.click(), true))(document.querySelector('#sign'))`
	const confirm = `(e => !e.disabled && (e.click(), true))(document.querySelector('#confirm'))`
	b.fill("withdraw", "25.00", "")
	b.holds(review)
	b.holds(`(window.cut = true, window.fetch = (real => (url, init) =>
		cut && url.endsWith('/Quote') ? Promise.reject(new Error('cut')) : real(url, init))(window.fetch), true)`)
	b.holds(confirm)
	b.holds(`document.querySelector('#amount').value === ''`)
	b.see(`Withdrawal of \$25\.00\s+not sold`)
	b.holds("(window.cut = false, true)")
	b.click("Get a new price")
	b.holds(review)

	b.holds("!!(window.second = open('wallet'))")
	b.holds(`(e => (e?.click(), !!e))(second.document.querySelector('[data-resend]'))`)
	term.run(`until kestrel status --mine | grep -F '$25.00'; do sleep 0.05; done`)
	b.holds("(second.close(), true)")
	b.holds(`!document.querySelector('[data-resend]')`)
	b.holds(confirm)
	b.holds(`document.querySelector('#amount').value === '' || /Nothing was sent/.test(document.body.innerText)`)
	b.holds(`!/not yet in a block/.test(document.body.innerText)`)
	if made := term.run("kestrel status --mine"); strings.Count(made, "$25.00") != 1 {
		t.Fatalf("one withdrawal was meant, and these were made:\n%s", made)
	}
	b.see("Nothing was sent")
}

// TestTheWalletMakesAMoveOnceAcrossAReload reloads the page at each moment when it cannot know a move's fate.
func TestTheWalletMakesAMoveOnceAcrossAReload(t *testing.T) {
	term, b := openWallet(t)
	b.loadTreasury(term)

	b.depositHeldUp("1.00", "") // which never leaves
	b.fill("deposit", "1", "")
	b.see("Signing another could pay twice")
	b.do(chromedp.Reload())
	b.see(`Deposit of \$1\.00\s+(accepted|done)`, `In Kestrel\s+\$1,000,001\.00`)

	b.depositHeldUp("20.00", "await real(url, init)") // whose answer never comes
	b.do(chromedp.Reload())
	b.see(`Deposit of \$20\.00\s+(accepted|done)`, `In Kestrel\s+\$1,000,021\.00`)

	// A second tab sends the same order, and so does the first once it is let go.
	b.depositHeldUp("300.00", "")
	b.holds("!!(window.second = open('wallet'))")
	b.holds(`/300\.00\s+(accepted|done)/.test(second.document.body?.innerText)`)
	b.holds("(second.close(), release(), true)")
	b.see(`Deposit of \$300\.00\s+(accepted|done)`, `In Kestrel\s+\$1,000,321\.00`, `On the ledger\s+\$999,678\.97`)
}

func TestTheWalletDoesNotMakeAnExpiredMoveAnew(t *testing.T) {
	term, b := openWalletWhereMovesLast(t, 100) // An order lasts half as long.
	b.loadTreasury(term)
	b.depositHeldUp("4,000.00", "")
	term.awaitBlocks(52)
	b.holds("(release(), true)")
	b.fill("deposit", "50000", "")
	b.sign("Deposit $50,000.00")
	b.see(`Deposit of \$50,000\.00\s+done`, `Deposit of \$4,000\.00\s+not made`, `In Kestrel\s+\$1,050,000\.00`, `On the ledger\s+\$949,999\.99`)
}

// depositHeldUp signs a deposit, and holds up every request to submit it until the page calls release.
func (b browser) depositHeldUp(dollars, meanwhile string) {
	b.t.Helper()
	b.holds(`(window.held = new Promise(r => window.release = r), window.tried = false, window.fetch = (real => async (url, init) => {
		if (url.endsWith('/Submit')) { ` + meanwhile + `; tried = true; await held }
		return real(url, init) })(window.fetch), true)`)
	b.fill("deposit", dollars, "")
	b.sign("Deposit $" + dollars)
	b.see("not yet in a block")
	b.holds("tried")
}

// openWallet makes orders outlast the test. So one that the page sends again can always be paid, however slow the browser is.
func openWallet(t *testing.T) (*terminal, browser) {
	return openWalletWith(t, func(c *chain.Constants) { c.MoveLifetime = 3000 })
}

// On an hourly chain a move stays unconfirmed for long enough to be seen so.
func openHourlyWallet(t *testing.T) (*terminal, browser) { return openWalletWhereMovesLast(t, 3000) }

func openWalletWhereMovesLast(t *testing.T, blocks uint64) (*terminal, browser) {
	return openWalletWith(t, func(c *chain.Constants) { c.CloseBlocks, c.MoveLifetime = 0, blocks })
}

// openWalletWithTags is openWallet on a chain where moves have tags, and any of them may open an account.
func openWalletWithTags(t *testing.T) (*terminal, browser) {
	return openWalletWith(t, func(c *chain.Constants) { c.CloseBlocks, c.MoveLifetime = 0, 3000 })
}

func openWalletWith(t *testing.T, change func(*chain.Constants)) (*terminal, browser) {
	program := needs.Program(t, "chromium")
	term := startChainWith(t, func(p *setup.Plan) {
		p.Name, p.Capital, p.Faucet = markup, 10_000_00, 10_000_00
		change(&p.Constants)
	})
	b := openBrowser(term, program)
	b.do(chromedp.EmulateViewport(1040, 740))
	b.visit(client.URL(term.chain.Watchers[0].API) + "/wallet")
	return term, b
}

func (b browser) loadTreasury(term *terminal) {
	b.t.Helper()
	b.loadTreasuryHolding(term, `1,000,000\.00`)
}

func (b browser) loadTreasuryHolding(term *terminal, pattern string) {
	b.t.Helper()
	b.chooseTreasuryKey(term)
	b.see(term.run("kestrel key show $KESTREL_KEY"), `In Kestrel\s+\$`+pattern)
}

func (b browser) chooseTreasuryKey(term *terminal) {
	b.t.Helper()
	b.see("Choose its file")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("#key-file"), []string{filepath.Join(term.dir, setup.TreasuryKey)}))
	b.see("anyone can take what is paid")
	b.press("#use-anyway")
}

func (b browser) press(selector string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(e => (e?.click(), !!e))(document.querySelector(%q))`, selector))
}

// fill types a move into the wallet's form.
func (b browser) fill(kind, amount, to string) {
	b.t.Helper()
	b.press("[value=" + kind + "]")
	b.holds(`(document.querySelector('#amount').value = document.querySelector('#to').value = '', true)`)
	b.do(chromedp.SendKeys(chromedp.CSS("#amount"), amount), chromedp.SendKeys(chromedp.CSS("#to"), to))
}

// sign waits until the form's button offers a move, and presses it and then the review's twice, as an impatient user would.
func (b browser) sign(label string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(e => !e.disabled && e.innerText === %q && (e.click(), e.click(), true))(document.querySelector('#sign'))`, label))
	b.holds(`document.querySelector('#review').open`)
	b.shoot("review")
	b.holds(`(e => !e.disabled && (e.click(), e.click(), true))(document.querySelector('#confirm'))`)
	b.holds(`document.querySelector('#amount').value === ''`)
}

// shoot saves a picture of the page, if KESTREL_SCREENSHOTS names a directory for it.
//
// That is off by default because each picture adds half a second and checks nothing. Set it to look at the page after changing it.
// No gain was measured, and no journal entry covers it.
func (b browser) shoot(name string) {
	b.t.Helper()
	if dir := os.Getenv("KESTREL_SCREENSHOTS"); dir != "" {
		time.Sleep(time.Second / 2)
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		must(b.t, err)
		must(b.t, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644))
	}
}
