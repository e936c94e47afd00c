package main

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func openWithAssets(t *testing.T) (_ *terminal, _ browser, site string) {
	program := needs.Program(t, "chromium")
	term := startChainWith(t, func(p *setup.Plan) {
		withAssets(t)(p)
		p.Faucet, p.Capital = playMoney, 100_000_00
	})
	return term, openBrowser(term, program), client.URL(term.chain.Watchers[0].API)
}

// choose picks the option of a list that has some label.
func (b browser) choose(list, label string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`((list, option = [...list.options].find(o => o.label === %q)) =>
		!!option && (list.value = option.value, ['input', 'change'].every(type => list.dispatchEvent(new Event(type, {bubbles: true})))))(document.querySelector(%q))`, label, list))
}

func TestTheWalletPageMovesAnotherAssetForAUserWhoHasNoDollars(t *testing.T) {
	term, b, site := openWithAssets(t)
	b.visit(site + "/wallet")
	b.see("Make a new key")
	b.click("Make a new key")
	b.see("Your account opens when")
	b.choose("#asset", "JPY")
	b.see(`In Kestrel\s+0 JPY`)
	b.click("Get 1,000 JPY")
	b.see(`On the ledger\s+1,000 JPY`, `Payment of 1,000 JPY`)
	b.fill("deposit", "600", "")
	b.see(`Fees are dollars, and this takes \$0\.01`)
	b.fill("deposit", "6.5", "")
	b.see("a whole number of JPY")

	me := b.address()
	term.run("kestrel transfer " + me + " 700 --asset JPY")
	b.see(`In Kestrel\s+700 JPY`, `Transfer of 700 JPY`)
	b.fill("withdraw", "701", "")
	b.see(`This is an overdraft\. You hold 700 JPY`)
	b.press("#all")
	b.see(`You get\s+700 JPY`, `Fee, from your ledger balance\s+None`, `Fast\s+Not now[^]*has a fee of \$0\.01`)
	b.sign("Withdraw 700 JPY")
	b.see("700 JPY reached your ledger balance", `On the ledger\s+1,700 JPY`)
	b.lacks(`\$(7|10|17)\.00`)
	b.onBothScreens("wallet-yen")

	term.run("kestrel pay " + me + " 0.05; kestrel transfer " + me + " 5000 --asset JPY")
	b.fill("withdraw", "5000", "")
	b.press("[value=fast]")
	b.see(`Fees, from the amount\s+at most \d+ JPY`, `Fee, from your ledger balance\s+\$0\.01`, `Tip, from your ledger balance\s+\$0\.01`, `at least 4,9\d\d JPY`)
	b.shoot("wallet-yen-fast")
	b.sign("Withdraw 5,000 JPY fast")
	b.see(`4,9\d\d JPY reached your ledger balance at .*Fees took \d+ JPY`, `fee \$0\.02`)
	b.visit(site + "/#/find/" + term.run("kestrel status "+me+" --asset JPY --json | jq -r '.withdrawals[0].id'"))
	b.see(`4,9\d\d JPY arrived, from a buyer`)
	b.lacks(`\$`)

	b.visit(site + "/wallet?asset=jpy")
	b.choose("#asset", "Dollars")
	b.see(`On the ledger\s+\$0\.03`, "You also have an account in JPY")
	b.visit(site + "/wallet?asset=YEN")
	b.see(`No asset "YEN" is listed`)
	b.lacks("On the ledger")
}

func (b browser) address() string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.querySelector('#address').innerText`))
	must(b.t, err)
	return text
}

func TestTheWalletPageKeepsAnUnsentMoveInItsOwnAsset(t *testing.T) {
	term, b, site := openWithAssets(t)
	ann := term.newKey("ann")
	b.visit(site + "/wallet")
	b.loadTreasury(term)
	b.fill("pay", "5", ann)
	b.sign("Pay $5.00")
	b.see(`Payment of \$5\.00\s+done`)

	b.choose("#asset", "EUR")
	b.see(`In Kestrel\s+1,000,000\.00 EUR`)
	b.cutOff("Submit")
	b.fill("pay", "5", ann) // It is as many units, and no repeat.
	b.see(`Nobody has paid this address in EUR before, so the fee includes \$1\.00`, `They get\s+5\.00 EUR`)
	b.sign("Pay 5.00 EUR")
	b.see(`Payment of 5\.00 EUR\s+sending`)
	b.choose("#asset", "Dollars") // That page sends it.
	b.see(`In Kestrel\s+\$1,000,000\.00`, `Payment of 5\.00 EUR\s+done`, `Payment of \$5\.00\s+done`, `On the ledger\s+\$999,992\.98`)
	term.run("kestrel balance "+ann, "Ledger   $5.00", "5.00 EUR on the ledger")
}

func TestBothPagesShowACallAndEachOtherMoveInItsAssets(t *testing.T) {
	needs.Program(t, appbuild.Compiler)
	term, b, site := openWithAssets(t)
	app, ann := term.deployChanger(), term.newKey("ann")
	term.run("kestrel call --app " + app + " --asset JPY --limit 900 900 0")
	b.visit(site + "/wallet?asset=EUR")
	b.chooseTreasuryKey(term)
	b.see(`In Kestrel\s+1,000,000\.00 EUR`)
	b.press("#calling summary")
	b.do(chromedp.SendKeys(chromedp.CSS("#app"), app), chromedp.SendKeys(chromedp.CSS("#words"), "200 320"), chromedp.SendKeys(chromedp.CSS("#limit"), "2"))
	b.choose("#paid-in", "JPY")
	b.see(`You would pay 2\.00 EUR and get 320 JPY`)
	b.pressEnabled("#call-sign")
	b.holds(`/Call that may take 2\.00 EUR/.test(document.querySelector('#review[open]')?.innerText)`)
	b.pressEnabled("#confirm")
	b.see(`In Kestrel\s+999,998\.00 EUR`, `−2\.00 EUR in Kestrel`)
	b.onBothScreens("wallet-call")

	withdrawal := term.run("kestrel withdraw 1.5 --asset ETH --to " + ann + " --wait --json | jq -rs '.[0].id'")
	mint := term.run("kestrel asset mint 7 --asset EUR --json --to " + ann + " | jq -r .id")
	b.visit(site + "/#/find/" + withdrawal)
	b.see(`1\.50000000 ETH was paid`)
	b.lacks(`\$`)
	b.find(mint)
	b.see(`This mint of 7\.00 EUR is done`)
	b.find(app)
	b.see(`It holds\s+\$0\.00\s+2\.00 EUR\s+580 JPY`)
	b.find(ann)
	b.see("Its other assets", `7\.00 EUR on the ledger`, "Nothing has touched it")
	b.onBothScreens("account-assets")
	b.click("ETH")
	b.see(`Account [\d,]+, in ETH`, `On the ledger\s+1\.50000000 ETH`, `Payout \+1\.50000000 ETH`)
	b.lacks(`\$`)
	b.find(term.run("kestrel key show $KESTREL_KEY"))
	b.see(`Withdraw \(1\.50000000 ETH\)`, `ledger −\$2\.01`)
	b.visit(site + "/#/")
	b.click("3 other assets")
	b.see(`JPY\s+1,000,000 JPY in escrow`)
	b.onBothScreens("assets")
	b.find("eth")
	b.see("ETH is a listed asset", `In escrow\s+999,998\.50000000 ETH`)
}

func TestBothPagesTellOfANewIssuer(t *testing.T) {
	term, b, site := openWithAssets(t)
	heir := term.newKey("heir")
	term.run("kestrel asset propose p.json --change EUR --issuer " + heir + "; kestrel asset sign p.json --key authority.key; kestrel asset announce p.json")
	b.visit(site)
	b.see(heir + " may mint EUR after")
	b.visit(site + "/wallet")
	b.chooseTreasuryKey(term)
	b.see(heir + " may mint EUR after")
}
