package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestTheWalletWithdrawsAndTheExplorerShowsApplicationsUnderTheKernel(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startKernel(t)
	app := term.run(`kestrel app deploy swap.app --json | jq -r .id`)
	call := term.run(`kestrel call --app ` + app + ` --limit 12.00 --json 1 1000 0 | jq -r .id`)
	b, site := openBrowser(term, program), client.URL(term.chain.Watchers[0].API)
	b.visit(site + "/wallet")
	b.loadTreasuryHolding(term, `999,990\.00`)
	b.fill("withdraw", "25", "")
	b.press("[value=free]")
	b.sign("Withdraw $25.00")
	b.see(`\$25\.00 reached your ledger balance`)

	b.visit(site + "/#/find/" + app)
	b.see("This deployment was accepted", `Cells bought\s+\d{3}`)
	b.visit(site + "/#/find/" + call)
	b.see("This call was accepted", `The most that it could take\s+\$12\.00`, app[:8])
	b.visit(site + "/#/find/" + term.run(`kestrel key show $KESTREL_KEY`))
	b.see(`Call −\$10\.00`, "application "+app[:10])
}

func TestTheWalletCallsAnApplicationOnceAndShowsItsAllowance(t *testing.T) {
	program := needs.Program(t, "chromium")
	needs.Program(t, appbuild.Compiler)
	term := startKernel(t)
	app := term.run(`kestrel app new tickets.c >/dev/null && kestrel app build tickets.c >/dev/null && kestrel app deploy tickets.app --cells 0 --json | jq -r .id`)
	b, site := openBrowser(term, program), client.URL(term.chain.Watchers[0].API)
	b.visit(site + "/wallet")
	b.loadTreasuryHolding(term, `1,000,000\.00`)
	b.press("#calling summary")
	typeIn := func(field, text string) {
		b.holds(fmt.Sprintf(`(document.querySelector(%q).value = '', true)`, field))
		b.do(chromedp.SendKeys(chromedp.CSS(field), text))
	}
	typeIn("#app", strings.Repeat("1", 64))
	b.see("No application 1111")
	typeIn("#app", app)
	typeIn("#words", "1,000")
	b.see("no commas")
	b.holds(`document.querySelector('#call-sign').disabled`)
	typeIn("#words", "3")
	b.see("would be rejected: over_limit")
	typeIn("#limit", "6")
	b.see(`would be accepted, with the result 3\. You would pay \$6\.00`, `Allowance of fuel\s+\d\d?,\d{3}`)
	b.holds(`(e => !e.disabled && (e.click(), e.click(), true))(document.querySelector('#call-sign'))`)
	b.holds(`/Call that may take \$6\.00[^]*Allowance of fuel\s+\d\d?,\d{3}/.test(document.querySelector('#review[open]')?.innerText)`)
	b.shoot("call-review")
	b.holds(`(e => !e.disabled && (e.click(), e.click(), true))(document.querySelector('#confirm'))`)
	b.see(`999,994\.00`, `event \d+ 3 \d+ 0`, `−\$6\.00 in Kestrel`)
	b.shoot("called")

	b.visit(site + "/#/find/" + app)
	b.see(`It holds\s+\$6\.00`, "Its events", `\d+ 3 \d+ 0`)
	b.shoot("application")
	b.visit(site + "/#/find/" + term.run(`kestrel feed --json | jq -r 'select(.move.kind == "call").move.id'`))
	b.see(`Result\s+3`, "Fuel used")
}

func TestTheWalletAsksBeforeItRepeatsACallAfterAReload(t *testing.T) { // bug 4001
	program := needs.Program(t, "chromium")
	needs.Program(t, appbuild.Compiler)
	term := startKernel(t)
	app := term.run(`kestrel app new tickets.c >/dev/null && kestrel app build tickets.c >/dev/null && kestrel app deploy tickets.app --cells 0 --json | jq -r .id`)
	b := openBrowser(term, program)
	b.visit(client.URL(term.chain.Watchers[0].API) + "/wallet")
	b.loadTreasuryHolding(term, `1,000,000\.00`)
	typeCall := func() {
		b.press("#calling summary")
		for _, typed := range [][2]string{{"#app", app}, {"#words", "3"}, {"#limit", "6"}} {
			b.do(chromedp.SendKeys(chromedp.CSS(typed[0]), typed[1]))
		}
		b.see(`You would pay \$6\.00`)
	}
	typeCall()
	b.pressEnabled("#call-sign")
	b.pressEnabled("#confirm")
	b.see(`999,994\.00`, `−\$6\.00 in Kestrel`)

	b.do(chromedp.Reload())
	b.see(`999,994\.00`)
	typeCall()
	b.holds(`document.querySelector('#call-sign').disabled`)
	b.see("would pay twice")
	b.press("#call [name=anyway]")
	b.shoot("call-repeated")
	b.pressEnabled("#call-sign")
	b.pressEnabled("#confirm")
	b.see(`999,988\.00`)
}

func TestTheWalletsHistorySaysWhatAnApplicationAnswered(t *testing.T) { // bug 5382
	program := needs.Program(t, "chromium")
	needs.Program(t, appbuild.Compiler)
	term := startKernel(t)
	app := term.run(`kestrel app new tickets.c >/dev/null && kestrel app build tickets.c >/dev/null && kestrel app deploy tickets.app --json | jq -r .id`)
	term.run("kestrel call --app " + app + " --limit 6 3; ! kestrel call --app " + app + " --limit 30 --force 11")
	b, site := openBrowser(term, program), term.chain.Watchers[0].URL()
	b.visit(site + "/wallet")
	b.loadTreasuryHolding(term, `999,994\.00`)
	b.see("The application says: “ask for at most 10 tickets", "Its fee was paid all the same", "The result is 3")
	b.visit(site + "/#/find/" + app)
	b.see(`Cells bought\s+\d{3}, for its image and its storage`)
}
