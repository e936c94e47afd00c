package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

const markup = `<img src=x onerror="alert(1)">`

// TestTheExplorerInABrowser follows two withdrawals through a real dispute, on
// a chain whose name is markup, and then through the ledger's failure.
func TestTheExplorerInABrowser(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startHourlyChainWith(t, func(p *setup.Plan) {
		p.Name, p.Others = markup, attack.Plan{Seed: 1, Dishonest: 2}.Accounts(p.Constants)
		p.Constants.Window, p.Constants.AbsenceBudget = 200, 150
	})
	b := openBrowser(term, program)
	replica, watcher := client.URL(term.chain.Replicas[0].API), client.URL(term.chain.Watchers[0].API)

	b.visit(replica + "/")
	b.see("All is calm", "3 of 3 replicas serving", "leader", regexp.QuoteMeta(markup), `\$1,000,000\.00\s+is in escrow`)
	b.find(markup)
	b.see("No move or account is called " + regexp.QuoteMeta(markup))
	b.holds(`document.querySelectorAll('img').length === 1`)

	term.fail("kestrel game", "no epoch has closed, so there is no game yet; an epoch closes only once it holds a message")
	term.run("kestrel attack --genesis genesis --members 2 --claims 7 --lies 7 --lie-at withdrawal,uniform --start after_honest --epoch 1 >attack.log 2>&1 &")
	withdraw := func(dollars string) string {
		return term.run("kestrel withdraw " + dollars + " --watchers= --json | jq -r .id")
	}
	paid, overdraft := withdraw("25.00"), withdraw("1000000.01")
	b.find(strings.ToUpper(paid))
	b.see(`\$25\.00 should arrive in`, "8 rival claims", "Expected at", "At the latest")
	b.click("Watch the dispute")
	b.see("Epoch 1 is disputed", "refuted all but claim 1", "7 lies proved", "The liar said", "It really did", "3 more, none above", "1 of 7")
	term.run("kestrel game --watchers $KESTREL_WATCHERS,"+term.chain.Validators[0].API,
		"Epoch 1 is disputed", "7 proofs", "a liar said", "it really did", "agrees with the leading claim", "sees no false claim ahead")

	b.see("Rival B") // Numbers are for claims (bug 2034).
	b.click("Later →")
	b.see("2 of 7")
	b.click("Show more")
	b.holds(`document.querySelectorAll('.claims progress').length === 8`)
	b.do(chromedp.EmulateViewport(360, 740))
	b.holds(`document.querySelector('.tree').viewBox.baseVal.width < 360 && document.documentElement.scrollWidth <= 360`)

	term.run("kestrel game --wait", "Epoch 1 is confirmed", "beat 7 rivals", "$700,000.00")
	b.see("Epoch 1 is confirmed", "beat 7 rivals")
	b.visit(watcher + "/#/epoch/1") // which has to replay it
	b.see("Epoch 1 is confirmed", "7 lies proved", "It really did")
	b.find(term.run("kestrel key show $KESTREL_KEY"))
	b.see("All are settled", `In Kestrel, after epoch \d\s+\$999,975\.00`)
	b.see(`Payout \+\$25\.00[^$]*ledger \+\$25\.00`, `Withdrawal −\$25\.00`, `Withdrawal \(\$1,000,000\.01\)[^$]*rejected: overdraft`)
	b.shoot("account")
	b.click("$25.00")
	b.see(`\$25\.00 was paid`)
	b.find(overdraft)
	b.see(`\$1,000,000\.01 was not paid`, "the account held less than the amount")
	b.holds(`document.documentElement.scrollWidth <= 360`)
	b.find(term.run("kestrel transfer $(kestrel key show $KESTREL_KEY) 2000000 --watchers= --json | jq -r .id"))
	b.see(`This transfer of \$2,000,000\.00 was rejected`, `rejected: overdraft \(unconfirmed\)`, `Fee\s+\$0\.01`)
	b.find(term.run("kestrel key show $KESTREL_KEY"))
	b.see(`Transfer \(\$2,000,000\.00\)[^$]*fee \$0\.01 · ledger −\$0\.01`)
	b.find(strings.Repeat("0", 64))
	b.see("No block holds this move yet", "signing another could pay twice")

	b.click("Kestrel bridge")
	b.see("This watcher", `Bonds burnt so far\s+\$700,000\.00`)
	term.chain.Replicas[2].Kill()
	b.see("2 of 3 replicas serving", `Replica 3\s+No answer`)
	term.chain.Replicas[1].Kill()
	b.see("The ledger does not answer", "0 of 3 replicas serving")
}

func TestTheExplorerShowsAWithdrawalAsBought(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startWithProviders(t)
	b := openBrowser(term, program)
	b.visit(client.URL(term.chain.Watchers[0].API) + "/")
	b.find(term.run("kestrel withdraw 25.00 --fast --json | jq -r .id"))
	b.see(`\$24\.88 arrived, from a buyer`, "Bought by", "The buyer was paid")
	b.find(term.run("kestrel key show $KESTREL_KEY"))
	b.see(`\$24\.88 arrived at`, `now \(unconfirmed\)\s+\$999,975\.00`)
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

// openBrowser starts a browser, in which any exception or breach of the page's
// policy fails the test.
func openBrowser(term *terminal, program string, more ...chromedp.ExecAllocatorOption) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.WSURLReadTimeout(time.Minute))
	// A browser that is killed leaves files. TestMain deletes this directory, whose path is short enough for a socket, as a test's is not.
	litter := os.Getenv("XDG_STATE_HOME")
	options = append(options, chromedp.Env("TMPDIR="+litter, "HOME="+litter))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, stop := chromedp.NewExecAllocator(term.ctx, append(options, more...)...)
	ctx, _ = chromedp.NewContext(ctx)
	console, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range console {
			if err != nil {
				return
			}
			if m.Source != "network" { // the page shows a failed request itself
				term.t.Errorf("the browser's console says: %s", m)
			}
		}
	}()
	term.t.Cleanup(func() {
		stop()
		<-done
	})
	return browser{term.t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	must(b.t, chromedp.Do(b.ctx, steps...))
}

func (b browser) visit(url string) { b.do(chromedp.Navigate(url)) }

func (b browser) find(query string) {
	b.t.Helper()
	b.holds(`(document.querySelector('#search input').value = '', true)`)
	b.do(chromedp.SendKeys(chromedp.CSS("#search input"), query+"\r"))
}

func (b browser) click(label string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(e => (e?.click(), !!e))([...document.querySelectorAll('a, button')].find(e => e.innerText.startsWith(%q)))`, label))
}

// see waits until the page's text matches each pattern.
func (b browser) see(patterns ...string) {
	b.t.Helper()
	for _, pattern := range patterns {
		b.holds(fmt.Sprintf("new RegExp(%q).test(document.body?.innerText ?? '')", pattern)) // a page that is loading has no body
	}
}

// holds waits until an expression is true in the page.
func (b browser) holds(expression string) {
	b.t.Helper()
	for giveUp := time.Now().Add(30 * time.Second); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		ok, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))
		// A page that reloads itself cuts short a question that is under way, and Chromium tells that only by its text. The new page is asked instead.
		if err != nil && strings.Contains(err.Error(), "Inspected target navigated or closed") {
			continue
		}
		if must(b.t, err); ok {
			return
		}
	}
	text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
	b.t.Fatalf("never true: %s\nThe page says:\n%s", expression, text)
}
