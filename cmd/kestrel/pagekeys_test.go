package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// These tests hold both pages to erasing a key only when they say so, and to sending it nowhere.

// holdUp keeps the page's calls of one method waiting until the page calls release. Like fetch, it sends none that was ended meanwhile.
func (b browser) holdUp(method string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(window.held = new Promise(r => window.release = r), window.fetch = (real => async (url, init) => {
		if (url.endsWith(%q)) { window.waiting = true; await held }
		return real(url, init) })(window.fetch), true)`, "/"+method))
}

// neverReload stands for a user who cancels each reload, or stops it.
func (b browser) neverReload() {
	b.holds(`(navigation.addEventListener('navigate', e => e.preventDefault()), true)`)
}

func (b browser) typeIn(field, text string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(e => (e.value = %q, e.dispatchEvent(new Event('input', {bubbles: true}))))(document.querySelector(%q))`, text, field))
}

func TestTheWalletPaysNothingOnceItsKeyIsForgotten(t *testing.T) { // bug 5032
	for _, c := range []struct{ heldAt, tab string }{{"Lookup", "same"}, {"Lookup", "other"}, {"Submit", "same"}, {"Submit", "other"}} {
		t.Run(c.heldAt+" "+c.tab, func(t *testing.T) {
			term, b := openWallet(t)
			shop := term.newAccount("shop")
			b.loadTreasury(term)
			b.neverReload()
			b.fill("pay", "25", shop)
			b.pressEnabled("#sign")
			b.holdUp(c.heldAt)
			b.pressEnabled("#confirm")
			b.holds("window.waiting === true")
			forgetter := b
			if c.tab == "other" {
				forgetter = b.newTab(term)
				forgetter.see("Your address")
			}
			forgetter.press("#forget")
			forgetter.press("#really-forget")

			b.see("The key is forgotten")
			b.holds("(release(), true)")
			term.awaitBlocks(10)
			b.lacks("Keep it|Your address|Save the key")
			b.holds(`dispatchEvent(new Event('beforeunload', {cancelable: true}))`)
			term.run("kestrel balance "+shop, "Ledger   $1.00")
		})
	}
}

func TestTheWalletOpensNoOtherKeyThanWasChosen(t *testing.T) { // bug 5380
	term, b := openWallet(t)
	b.see("Choose its file")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("#key-file"), []string{filepath.Join(term.dir, setup.TreasuryKey)}))
	b.see("anyone can take what is paid")
	other := b.newTab(term)
	other.see("Make a new key")
	other.click("Make a new key")
	other.see("Your account opens when")
	b.press("#use-anyway")
	b.see("Another tab has stored another key")
	b.lacks("Your address")
}

// pastedForms lists how a key may come out of a clipboard.
func pastedForms(secret string) []string {
	return []string{secret, strings.ToUpper(secret), "0x" + secret, `"` + secret + `"`, "\u00a0" + secret + " ", secret[:32] + " " + secret[32:], secret[1:], "key:" + secret[:60]}
}

// sentNothingOf looks for a part of a secret in each address, and in each body as text and as bytes.
func (b browser) sentNothingOf(secret string) {
	b.t.Helper()
	part := secret[8:28]
	b.holds(fmt.Sprintf(`sent.length > 0 && !sent.some(r => [%q, "%x", "%x"].some(part => r.toLowerCase().includes(part)))`, part, part, strings.ToUpper(part)))
}

func TestTheWalletSendsNoKeyThatIsPastedInAField(t *testing.T) { // bug 5033
	program := needs.Program(t, "chromium")
	term := startKernel(t)
	shop, b := term.newAccount("shop"), openBrowser(term, program)
	own, another := term.run("cat $KESTREL_KEY"), term.run("cat shop.key")
	b.visit(term.chain.Watchers[0].URL() + "/wallet")
	b.loadTreasury(term)
	b.holds(recordRequests)
	b.press("#calling summary")
	b.fill("pay", "5", shop)
	oneWrong := own[:63] + map[bool]string{true: "1", false: "0"}[own[63] == '0']
	for _, pasted := range append(pastedForms(own), oneWrong) {
		b.typeIn("#app", pasted)
		b.holds(`/your secret key/.test(document.querySelector('#call-preview').innerText)`)
		b.typeIn("#tag", pasted)
		b.holds(`/your secret key/.test(document.querySelector('#tag-mistake').innerText)`)
		b.holds(deadButton)
	}
	b.typeIn("#app", another)
	b.holds(`/secret key of the account/.test(document.querySelector('#call-preview').innerText)`)
	b.typeIn("#tag", another)
	b.holds(`/secret key of the account/.test(document.querySelector('#preview').innerText)`)
	b.holds(deadButton)
	for _, field := range []string{"#words", "#limit", "#allowance", "#amount", "#to", "#max-tip"} {
		b.typeIn(field, own)
	}
	term.awaitBlocks(5)
	b.sentNothingOf(own)
	b.sentNothingOf(another)
}

func TestTheExplorerSendsNoKeyThatIsSearchedFor(t *testing.T) { // bug 5033
	term, b := openWallet(t)
	site := term.chain.Watchers[0].URL()
	term.newAccount("shop")
	another := term.run("cat shop.key")
	b.visit(site)
	b.holds(recordRequests)
	for _, pasted := range pastedForms(another) {
		b.find("nothing")
		b.see("is called nothing")
		b.find(pasted)
		b.see("was not sent")
	}
	b.sentNothingOf(another)

	// Anyone can open the account whose key is a move's id, and that must not hide the move.
	id := term.run("(umask 077; kestrel pay $(kestrel key show shop.key) 3 --json | jq -r .id | tee public.key)")
	term.run("kestrel pay $(kestrel key show public.key) 1")
	b.find(id)
	b.click("It is a public id")
	b.see(`This payment of \$3\.00 is done`)

	// The wallet's own key is known though it has no account.
	b.visit(site + "/wallet")
	b.see("Make a new key")
	b.click("Make a new key")
	b.see("Your account opens when")
	b.holds(`(indexedDB.open('kestrel-wallet').onsuccess = e => e.target.result.transaction('settings').objectStore('settings').get('key').onsuccess =
		e => window.ownKey = e.target.result.secret.trim(), !!window.ownKey)`)
	own, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("ownKey"))
	must(t, err)
	b.visit(site)
	b.holds(recordRequests)
	b.find(own)
	b.see("your secret key")
	b.holds(fmt.Sprintf("!location.href.includes(%q)", own))
	for _, path := range []string{"find", "epoch"} {
		b.find("nothing")
		b.see("is called nothing")
		b.holds(fmt.Sprintf("!!(location.hash = '#/%s/%s')", path, own))
		b.see("was not sent")
	}
	b.sentNothingOf(own)
}
