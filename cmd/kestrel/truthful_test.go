package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// These tests hold the command and the pages to telling the truth.

const deadButton = `document.querySelector('#sign').disabled`

// runBeside starts a command, and ends it with the test.
func (term *terminal) runBeside(command string) {
	ctx, end := context.WithCancel(term.ctx)
	beside := *term
	beside.ctx = ctx
	var running sync.WaitGroup
	running.Go(func() { _, _, _ = beside.try("exec " + command) }) // The test looks at what it did to the chain.
	term.t.Cleanup(func() { end(); running.Wait() })
}

func (b browser) lacks(pattern string) {
	b.t.Helper()
	b.holds(fmt.Sprintf("!new RegExp(%q).test(document.body.innerText)", pattern))
}

// inSight waits until the first element that a selector finds matches a pattern, and lies wholly within the window.
func (b browser) inSight(selector, pattern string) {
	b.t.Helper()
	b.holds(fmt.Sprintf(`(e => !!e && new RegExp(%q).test(e.innerText) && (r => r.height > 0 && r.top >= 0 && r.bottom <= innerHeight)(e.getBoundingClientRect()))(document.querySelector(%q))`, pattern, selector))
}

func (b browser) phone() { b.do(chromedp.EmulateViewport(390, 740)) }

// onBothScreens takes a picture on a desktop and on a phone, where the page must not scroll sideways.
func (b browser) onBothScreens(name string) {
	b.t.Helper()
	b.do(chromedp.EmulateViewport(1040, 740))
	b.shoot(name)
	b.phone()
	b.holds(`document.documentElement.scrollWidth <= 390`)
	b.shoot(name + "-390")
}

// Bug 603. The explorer is a replica's, which has no watcher of its own.
func TestEveryoneIsToldOfALieThatWon(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startChainWith(t, func(p *setup.Plan) { p.Others = attack.Plan{Seed: 1, Dishonest: 1}.Accounts(p.Constants) })
	b, replica := openBrowser(term, program), client.URL(term.chain.Replicas[0].API)
	b.visit(replica + "/wallet")
	b.loadTreasury(term)
	b.fill("deposit", "7", "")
	b.holds(`(e => !e.disabled && (e.click(), true))(document.querySelector('#sign'))`)

	term.chain.Validators[0].Kill()
	term.runBeside("kestrel attack --genesis genesis --members 1 --claims 1 --lies 1 --lie-at withdrawal --epoch 1")
	id := term.run("kestrel withdraw 25.00 --watchers= --json | jq -r .id")
	term.awaitStatus(term.chain.Watchers[0], func(s *api.WatcherStatus) bool { return s.GetAlarm() != "" })
	term.fail("kestrel status --timeout 1s --wait "+id, "The recipient got nothing", "mispaid", "ALARM", "confirmed a false claim")
	term.run("! kestrel feed --watchers= | grep -F -- '+$25.00'")
	term.run("kestrel status", "ALARM", "confirmed a false claim", "Do not deposit")
	term.run("kestrel status --json | jq -er '.alarms.raised[0].text'; ! kestrel status | grep Promise", "confirmed a false claim")
	term.fail("kestrel deposit 100", "nothing was deposited", "confirmed a false claim")

	// The review was opened before the alarm.
	b.see("An alarm stands", "confirmed a false claim")
	b.holds(`(e => !e.disabled && (e.click(), true))(document.querySelector('#confirm'))`)
	b.see("Nothing was sent", "No deposit is taken", `Withdrawal of \$25\.00\s+not paid\s+The recipient got nothing`)
	b.holds(deadButton)
	b.onBothScreens("lie-wallet")
	b.fill("withdraw", "1", "")
	b.see("No time can be promised")
	term.run("! kestrel feed --watchers= | grep deposit")

	b.visit(replica + "/")
	b.see("An alarm stands", "confirmed a false claim", "promises may no longer hold")
	b.lacks("calm")
	b.see(`Epoch 1\s+1 withdrawal\.[^\n]*may be false\.\s+in doubt`) // Bug 2034.
	b.onBothScreens("lie-explorer")
	b.find(id)
	b.see(`\$25\.00 was not paid`, "Paid in its place")
	b.onBothScreens("lie-withdrawal")
}

// Until a lie has won there is no alarm, and its one claim looks like any other to the ledger.
func TestNothingIsCalledCalmWhileALieIsAhead(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startHourlyChainWith(t, func(p *setup.Plan) {
		p.Others, p.Constants.Window = attack.Plan{Seed: 1, Dishonest: 1}.Accounts(p.Constants), 3000
	})
	term.chain.Validators[0].Kill()
	term.runBeside("kestrel attack --genesis genesis --members 1 --claims 1 --lies 1 --lie-at withdrawal --epoch 1")
	term.run("kestrel withdraw 25.00 --watchers=")
	term.awaitStatus(term.chain.Watchers[0], func(s *api.WatcherStatus) bool { return s.GetFalseClaims() > 0 })
	term.run("kestrel status", "a false claim about epoch 1 is ahead")
	b := openBrowser(term, program)
	b.visit(client.URL(term.chain.Replicas[0].API) + "/")
	b.see("A false claim is ahead", "unless an honest validator answers")
	b.onBothScreens("lie-ahead")
}

// A deposit that was stored before an alarm is not sent after it, by a page that is opened again.
func TestTheWalletHoldsBackAStoredDepositDuringAnAlarm(t *testing.T) {
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.depositHeldUp("7.00", "")
	provider := term.chain.Providers[0]
	provider.Kill()
	must(t, os.WriteFile(filepath.Join(provider.Data(), "false-claim"), nil, 0o600))
	must(t, provider.Start())
	b.see("An alarm stands")
	term.run("kestrel status", "ALARM    "+provider.API)
	term.fail("kestrel deposit 100", "nothing was deposited", provider.API)
	b.do(chromedp.Reload())
	b.see(`Deposit of \$7\.00\s+held back`)
	term.run("! kestrel feed --watchers= | grep deposit")
}

// Bug 604, and the overdraft and the second withdrawal of bug 606.
func TestNobodyIsPromisedATimeWhilePayoutsAreDelayed(t *testing.T) {
	term, b := openHourlyWallet(t)
	b.loadTreasury(term)
	b.see("at the latest", "This chain is a trial")
	term.run("kestrel status", "Promise", "this chain is a trial")
	term.chain.Validators[0].Kill()
	term.run("kestrel withdraw 25.00")
	b.see("No time can be promised", "none seems to be running")
	b.lacks("at the latest")
	term.run("kestrel status; ! kestrel status | grep Promise", "No time can be promised", "none seems to be running")

	// The open epoch cannot close, so its free withdrawal stays used.
	term.run("kestrel withdraw 2000000 --watchers=")
	b.fill("withdraw", "1", "")
	b.see(`Standard\s+\$0\.01`)
	b.onBothScreens("delayed-wallet")
	term.run("kestrel status --mine", "will be rejected: overdraft", "$25.00  saved, ")

	b.visit(client.URL(term.chain.Watchers[0].API) + "/")
	b.see("This chain is a trial", "Epoch 1 is (delayed|overdue)", "none seems to be running")
	b.onBothScreens("delayed-explorer")
	b.find(term.run("kestrel key show $KESTREL_KEY"))
	b.see(`1 is on the way\. 1 will be rejected`, `\$2,000,000\.00\s+It will not be paid`)
	b.onBothScreens("delayed-account")
}

// Bug 606.
func TestAWithdrawalThatWasShownAsFreeIsNotCharged(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startHourlyChainWith(t, func(p *setup.Plan) {
		p.Constants.EpochBlocks, p.Constants.TraceBits, p.Constants.MoveLifetime = 1800, 24, 3000
	})
	b := openBrowser(term, program)
	b.visit(client.URL(term.chain.Watchers[0].API) + "/wallet")
	b.loadTreasury(term)
	b.fill("withdraw", "30", "")
	b.press("[value=free]")
	b.holds(`(e => !e.disabled && (e.click(), true))(document.querySelector('#sign'))`)
	b.holds(`/Fee, from your ledger balance\s+None/.test(document.querySelector('#review').innerText)`)
	term.run("kestrel withdraw 25.00")
	b.holds(`(e => !e.disabled && (e.click(), true))(document.querySelector('#confirm'))`)
	b.see(`Withdrawal of \$30\.00\s+held back`, `Standard\s+\$0\.01`)
	b.onBothScreens("held-back")
	term.run("kestrel balance", "Ledger   $1,000,000.00")
	b.click("Send it the standard way, for $0.01")
	b.see(`Withdrawal of \$30\.00\s+on its way`, `On the ledger\s+\$999,999\.99`)
}

// Another machine takes the free withdrawal while the page's is on its way to the ledger.
func TestAWithdrawalThatWasSignedAsFreeIsNotCharged(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startHourlyChainWith(t, func(p *setup.Plan) {
		p.Constants.EpochBlocks, p.Constants.TraceBits, p.Constants.MoveLifetime = 1800, 24, 3000
	})
	b := openBrowser(term, program)
	b.visit(client.URL(term.chain.Watchers[0].API) + "/wallet")
	b.loadTreasury(term)
	b.holds(`(window.held = new Promise(r => window.release = r), window.tried = false, window.fetch = (real => async (url, init) => {
		if (url.endsWith('/Submit')) { tried = true; await held }
		return real(url, init) })(window.fetch), true)`)
	b.fill("withdraw", "30", "")
	b.press("[value=free]")
	b.holds(`(e => !e.disabled && (e.click(), true))(document.querySelector('#sign'))`)
	b.holds(`/Fee, from your ledger balance\s+None/.test(document.querySelector('#review').innerText)`)
	b.holds(`(e => !e.disabled && (e.click(), true))(document.querySelector('#confirm'))`)
	b.holds("tried")
	term.run("kestrel withdraw 25.00")
	b.holds("(release(), true)")
	b.see(`Withdrawal of \$30\.00\s+(held back|refused|on its way)`)
	if balance := term.run("kestrel balance"); !strings.Contains(balance, "Ledger   $1,000,000.00") {
		t.Errorf("it was shown with no fee, and the account now has:\n%s", balance)
	}
}

// Whoever knows an id can open an account for the key that has its digits (bug 615).
func TestTheWalletAsksBeforeItTakesPastedDigitsThatHaveAnAccount(t *testing.T) {
	term, b := openWallet(t)
	id := term.run("kestrel withdraw 1 --json | jq -r .id")
	address := term.run("(umask 077; echo " + id + " >public.key); kestrel key show public.key")
	term.run("kestrel pay " + address + " 1")
	b.see("Choose its file")
	b.holds(fmt.Sprintf(`(document.querySelector('#secret').value = %q, document.querySelector('#paste').requestSubmit(), true)`, id))
	b.see(address)
	b.holds(`document.querySelector('#wallet').hidden`)
	b.see("anyone can open one", "anyone can take what is paid")
	b.click("It is my own secret key")
	b.see(`On the ledger\s+\$1\.00`)
}

// Bug 606.
func TestAMoveShowsItsResultWhereverTheHistoryWas(t *testing.T) {
	term, b := openWallet(t)
	me, friend := term.run("kestrel key show $KESTREL_KEY"), term.run("kestrel key new friend.key >/dev/null; kestrel key show friend.key")
	crowd := func(from int) {
		term.run(fmt.Sprintf("for i in $(seq %d %d); do kestrel pay %s 0.$i --key friend.key; done", from, from+12, me))
	}
	term.run("kestrel pay " + friend + " 20")
	crowd(10)
	b.phone()
	b.loadTreasury(term)
	b.click("Older")
	b.see("Newer")
	b.fill("pay", "3", friend)
	b.sign("Pay $3.00")
	b.inSight("#activity li", `Payment of \$3\.00`)
	b.see(`Payment of \$3\.00\s+done`)
	crowd(30)
	b.see(`Payment of \$0\.42`, `Payment of \$3\.00\s+done`)
}

// Bug 615.
func TestTheWalletTakesNoIdForAKeyAndChecksTheCopy(t *testing.T) {
	term, b := openWallet(t)
	paste := func(digits string) {
		b.see("Choose its file")
		b.holds(fmt.Sprintf(`(document.querySelector('#secret').value = %q, document.querySelector('#paste').requestSubmit(), true)`, digits))
	}
	b.holds(recordRequests)
	paste(term.run("kestrel status --json | jq -r .chain"))
	b.see("That is this chain’s id")
	id := term.run("kestrel withdraw 1 --json | jq -r .id")
	paste(id)
	b.see("It has no account on this chain", "anyone can take what is paid")
	b.holds(fmt.Sprintf(`document.querySelector('#wallet').hidden && !sent.some(r => r.includes(%q) || r.includes('/Move'))`, id))
	b.onBothScreens("unknown-key")

	b.click("Make a new key")
	b.see("only in this browser")
	b.holds(`(URL.createObjectURL = blob => (blob.text().then(text => window.copy = text), '#'), HTMLAnchorElement.prototype.click = () => {}, true)`)
	b.click("Save a copy") // Nothing is downloaded.
	b.holds("!!window.copy")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("#copy-file"), []string{filepath.Join(term.dir, setup.TreasuryKey)}))
	b.see("That file holds another key", "only in this browser")
	b.onBothScreens("unsaved")
	secret, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("window.copy"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(term.dir, "copy.key"), []byte(secret), 0o600))
	b.do(chromedp.SetUploadFiles(chromedp.CSS("#copy-file"), []string{filepath.Join(term.dir, "copy.key")}))
	b.lacks("If its data is cleared")
}

// Bug 615.
func TestTheWalletSaysWhyItsButtonIsDead(t *testing.T) {
	term, b := openWallet(t)
	b.phone()
	b.loadTreasury(term)
	for _, typed := range []string{"1,000", "10,50"} {
		b.fill("deposit", typed, "")
		b.holds(`(document.querySelector('#amount').focus(), true)`)
		b.see("A comma can mean two things", "Correct the amount")
	}
	b.fill("pay", "5", "kes1qq")
	b.see("has 63 characters, but this has 6", "Correct the address")
	b.shoot("mistake")

	b.holds(`(window.fetch = (real => (url, init) => url.endsWith('/Quote') ? new Promise(() => {}) : real(url, init))(window.fetch), true)`)
	b.fill("withdraw", "1000000.01", "")
	b.see(`This is an overdraft\. You hold`, "Asking the providers")
	b.holds(deadButton)

	b.holds(`(scrollTo(0, document.body.scrollHeight), scrollY > 200)`)
	term.chain.Replicas[0].Kill()
	term.chain.Replicas[1].Kill()
	b.inSight("#notices", "The ledger does not answer")
	b.lacks("at the latest")
	b.shoot("dead-ledger")
	term.run(`until kestrel status --timeout 1s 2>&1 | grep 'replica 3 of 3'; (( PIPESTATUS[1] == 0 )); do :; done`) // Bug 662.
}

// Bug 616.
func TestTheExplorerFindsWhatItShowsAndNamesNodesThatServeIt(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startHourlyChainWith(t, func(p *setup.Plan) { // An epoch that votes settle has no claim to show.
		for i := range 1300 {
			p.Users = append(p.Users, genesis.Account{Key: chain.KeyOf(attack.Secret(2, i))})
		}
	})
	b := openBrowser(term, program)
	b.phone()
	b.visit(client.URL(term.chain.Watchers[0].API) + "/")
	id := term.run("kestrel withdraw 25.00 --json | jq -r .id")
	b.find("1,281")
	b.see("Account 1,281")
	b.find("Account 1,282")
	b.see("Account 1,282")
	b.find(id[1:])
	b.see("it has 63 digits")
	b.lacks("checksum")
	term.fail("kestrel pay "+id[1:]+" 1", "addresses start with kes1")

	b.visit(client.URL(term.chain.Watchers[0].API) + "/#/epoch/1")
	b.see("Epoch 1 is confirmed")
	b.holds(`(e => e.scrollWidth <= e.clientWidth && e.querySelector('a').getClientRects().length === 1)(document.querySelector('.claims .grow'))`)
	b.onBothScreens("epoch")
	term.chain.Watchers[0].Kill()
	b.see("does not answer; any other replica or watcher serves")
}

// Whoever is between the page and the ledger has the payment saved, and says that it was refused, which needs no receipt. The user believes that, and pays again.
func TestAPaymentThatThePageCalledRefusedIsMadeOnceHoweverItIsRepeated(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startChain(t)
	friend, watcher := term.run("kestrel key new friend.key"), term.chain.Watchers[0]
	watcher.Kill()
	term.run(fmt.Sprintf(`sed -i "s|^wallet_replicas = .*|wallet_replicas = ['http://%s']|" watcher1/config.toml`, term.forgeRefusal(chain.NoFunds, 200)))
	must(t, term.chain.Start(term.ctx, term.chain.Watchers))
	b := openBrowser(term, program)
	b.visit(watcher.URL() + "/wallet")
	b.loadTreasury(term)
	b.holds(`(window.answered = new Set(), window.fetch = (real => async (url, init) => {
		const answer = await real(url, init)
		if (url.endsWith('/Submit')) answered.add(String(init.body))
		return answer })(window.fetch), true)`)
	pay := func(dollars string) {
		b.fill("pay", dollars, friend)
		b.sign("Pay $" + dollars)
	}
	pay("10.00")
	b.see(`Payment of \$10\.00\s+refused`)
	term.awaitBlocks(2) // Each repeat then has another expiry and id, so only its reference can stop it.
	pay("10.00")
	b.holds("answered.size === 2")
	term.run("kestrel balance "+friend, "Ledger   $10.00")

	pay("7.00")
	b.see(`Payment of \$7\.00\s+refused`)
	term.awaitBlocks(2)
	b.holds(`(e => /7\.00\s+refused/.test(e.innerText) && (e.querySelector('button').click(), true))(document.querySelector('#activity li'))`)
	b.holds("answered.size === 4")
	term.run("kestrel balance "+friend, "Ledger   $17.00")
	term.run("kestrel feed "+friend, " reference ")
}

// The ledger knows of a refund by itself, so a replica's explorer and a command with no watcher show it too.
func TestARefundIsShownEverywhere(t *testing.T) {
	program := needs.Program(t, "chromium")
	c := startFaulty(t, abi.RefundContract)
	b, replica := openBrowser(c.terminal, program), client.URL(c.chain.Replicas[0].API)
	b.visit(replica + "/wallet")
	b.loadTreasury(c.terminal)
	release := c.holdAnEpochOpen()
	c.send(c.treasury, guesttest.Fault.Call(0, 0))
	late := c.send(c.treasury, chain.Deposit{To: chain.KeyOf(c.treasury), Amount: 700_00})
	b.see(`Deposit of \$700\.00\s+will be refunded`, "An alarm stands")
	b.onBothScreens("refund")

	release()
	b.see(`Deposit of \$700\.00\s+refunded`)
	c.fail("kestrel status --watchers= "+late.Id, "back in its sender's ledger balance")
	b.visit(replica + "/#/find/" + late.Id)
	b.see(`This deposit of \$700\.00 was refunded`)
}
