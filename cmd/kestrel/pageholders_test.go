package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheEuroPageShowsAPaymentUnderWayWhileTheLedgerIsSilent(t *testing.T) { // bug 5045
	term, b, site := openWithAssets(t)
	ann := term.newKey("ann")
	b.visit(site + "/wallet?asset=EUR")
	b.chooseTreasuryKey(term)
	b.see(`In Kestrel\s+1,000,000\.00 EUR`)
	b.cutOff("Submit")
	b.fill("pay", "5", ann)
	b.sign("Pay 5.00 EUR")
	b.visit(site + "/wallet?asset=XYZ")
	b.see(`No asset "XYZ" is listed`, `Payment of 5\.00 EUR\s+sending`, "Go to dollars")
	b.lacks("Reload")

	for _, replica := range term.chain.Replicas {
		replica.Kill()
	}
	b.visit(site + "/wallet?asset=EUR")
	b.see("The ledger does not answer", `Payment of 5\.00 EUR\s+sending`, "Do not make it again")
	b.holds(`(URL.createObjectURL = () => (window.saved = true, '#'), true)`)
	b.press("#download")
	b.holds("window.saved === true")
}

func TestBothPagesShowAHolderOfOnlyEurosWhatTheyHold(t *testing.T) { // bugs 5045 and 5382
	term, b, site := openWithAssets(t)
	ann := term.newKey("ann")
	term.run("kestrel pay " + ann + " 80 --asset EUR; kestrel transfer " + ann + " 30 --asset EUR")
	var key chain.Key
	must(t, key.UnmarshalText([]byte(ann)))
	account, err := term.ledger().Purses(term.ctx, key)
	must(t, err)
	b.visit(site)
	b.find(fmt.Sprint(account.Account.Index))
	b.see("Its other assets", `80\.00 EUR on the ledger`, "Balances in dollars")

	b.visit(site + "/wallet")
	b.see("Choose its file")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("#key-file"), []string{filepath.Join(term.dir, "ann.key")}))
	b.see("anyone can take what is paid")
	b.press("#use-anyway")
	b.see(`Nothing has touched this account lately in dollars\. Your money in EUR`)
	b.choose("#asset", "EUR")
	b.see(`In Kestrel\s+30\.00 EUR`)
	b.fill("withdraw", "20", "")
	b.see(`Fast\s+Not now[^]*has a fee of \$0\.01`)
	b.lacks("or wait")
}

func TestTheWalletReadsAndExplainsAmountsOfOtherAssets(t *testing.T) { // bug 5382
	term, b, site := openWithAssets(t)
	shop := term.newAccount("shop")
	b.visit(site + "/wallet?asset=JPY")
	b.chooseTreasuryKey(term)
	b.see(`In Kestrel\s+1,000,000 JPY`)
	b.fill("withdraw", "5,000", shop)
	b.see(`They get\s+5,000 JPY`, "That address has no account in JPY yet")
	b.fill("transfer", "2000000", shop)
	b.see(`This is an overdraft.*You would still pay \$1\.01`)

	b.choose("#asset", "EUR")
	b.see(`In Kestrel\s+1,000,000\.00 EUR`)
	b.fill("transfer", "1,000.5", shop)
	b.see("Write it without commas, as 1000.5")
	b.holds(`!document.querySelector('#asset').dispatchEvent(new KeyboardEvent('keydown', {key: 'ArrowDown', cancelable: true}))`)
	term.chain.Watchers[0].Pause()
	b.see("An alarm may go unseen")
	b.lacks("ConnectError")
}

func TestTheWalletListsAWithdrawalOnOnePage(t *testing.T) { // bug 5382
	term, b := openWallet(t)
	me := term.run("kestrel key show $KESTREL_KEY")
	term.newAccount("friend")
	term.run("kestrel withdraw 3 --wait; for i in $(seq 11); do kestrel pay " + me + " 0.01 --anew --key friend.key; done")
	b.loadTreasuryHolding(term, `999,997\.00`)
	b.see(`Withdrawal of \$3\.00`)
	b.click("Older")
	b.see(`Payment of \$1\.00`)
	b.lacks("Withdrawal of")
}

func TestTheWalletSaysThatAnotherTabMadeWhatItCouldNotSend(t *testing.T) { // bug 5382
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.fill("pay", "5", shop)
	b.pressEnabled("#sign")
	b.cutOff("Status")
	b.pressEnabled("#confirm")
	b.see("The ledger did not answer in time")
	other := b.newTab(term)
	other.see(`In Kestrel\s+\$1,000,000\.00`)
	other.fill("pay", "5", shop)
	other.sign("Pay $5.00")
	must(t, chromedp.Cancel(other.ctx))
	b.reconnect()
	b.see(`Payment of \$5\.00\s+done`, "Nothing was sent a second time")
}
