package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// These tests hold the pages' figures and sentences to what really happens (bug 2034).

func (b browser) takesAll(amount string) {
	b.t.Helper()
	b.press("#all")
	b.holds(fmt.Sprintf(`document.querySelector('#amount').value === %q`, amount))
}

func TestTheWalletsRetryNamesThePriceOfANewAccount(t *testing.T) {
	term, b := openWalletWithTags(t)
	me, other, nobody := term.run("kestrel key show $KESTREL_KEY"), term.newAccount("other"), term.run("kestrel key new nobody.key")
	b.loadTreasury(term)
	b.fill("withdraw", "3", nobody)
	b.press("[value=free]")
	b.pressEnabled("#sign")
	term.run("kestrel pay " + other + " 999997.48") // That leaves 50 cents.
	b.pressEnabled("#confirm")
	b.see(`Withdrawal of \$3\.00\s+refused`)
	term.run("kestrel pay " + me + " 9.50 --key other.key")
	b.see(`On the ledger\s+\$10\.00`)
	b.click("Send it the standard way, for $1.01")
	b.see(`Withdrawal of \$3\.00\s+(on its way|paid)`, `On the ledger\s+\$8\.99`)
}

func TestTheWalletsAllIsWhatCanBeSent(t *testing.T) {
	term, b := openWalletWithTags(t)
	shop, nobody := term.newAccount("shop"), term.run("kestrel key new nobody.key")
	b.loadTreasury(term)
	b.see(`On the ledger\s+\$999,997\.99`)
	b.fill("deposit", "", nobody)
	b.takesAll("999,996.98")
	b.fill("pay", "", "")
	b.takesAll("")
	b.see("Type the recipient’s address first")

	b.cutOff("Submit")
	b.fill("transfer", "30", shop)
	b.sign("Transfer $30.00")
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	b.fill("withdraw", "", "")
	b.takesAll("999,970.00")
	b.fill("pay", "", shop)
	b.takesAll("999,990.96")

	term.chain.Watchers[0].Kill()
	b.see("No watcher gives this balance")
	b.fill("withdraw", "", "")
	b.takesAll("")
	b.see("how much you hold in Kestrel")
}

func TestTheWalletPricesBothSpeedsForTheRealRecipient(t *testing.T) {
	term, b := openWalletWithTags(t)
	b.loadTreasury(term)
	b.fill("withdraw", "3", term.run("kestrel key new nobody.key"))
	b.press("[value=free]")
	b.see(`Fee, from your ledger balance\s+\$1\.01`, `Standard\s+\$1\.01`, `Fast\s+Not now`)
	b.lacks("Only one in each")
}

func TestTheWalletAndTheExplorerFitALongTagOnAPhone(t *testing.T) {
	term, b := openWalletWithTags(t)
	shop, tag := term.newAccount("shop"), strings.Repeat("W", 64)
	b.phone()
	b.loadTreasury(term)
	b.fill("pay", "5", shop)
	b.holds(fmt.Sprintf(`(e => (e.value = %q, e.dispatchEvent(new Event('input', {bubbles: true}))))(document.querySelector('#tag'))`, tag))
	b.pressEnabled("#sign")
	b.shoot("long-tag")
	b.holds(`(e => e.open && e.scrollWidth <= e.clientWidth)(document.querySelector('#review'))`)
	b.inSight("#reviewed dd", `\$0\.01`)
	b.lacks("opens a new account")
	b.pressEnabled("#confirm")
	b.see(`Payment of \$5\.00\s+done`)
	b.onBothScreens("long-tag-wallet")

	for _, query := range []string{shop, term.run("kestrel withdraw 1 --json --tag " + tag + " | jq -r .id")} {
		b.visit(term.chain.Watchers[0].URL() + "/?" + query + "#/find/" + query)
		b.see(tag)
		b.onBothScreens("long-tag-explorer")
	}
}

func TestTheWalletShowsAPendingPaymentAfterAReloadInAnOutage(t *testing.T) {
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.depositHeldUp("8.00", "")
	for _, replica := range term.chain.Replicas {
		replica.Kill()
	}
	b.visit(term.chain.Watchers[0].URL() + "/wallet")
	b.see("The ledger does not answer", `Deposit of \$8\.00\s+sending`, "Do not make it again")
	b.onBothScreens("outage")
}

func TestTheWalletEmptiesItsFormOnceTheMoveInItIsSentAnotherWay(t *testing.T) {
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.fill("withdraw", "25", "")
	b.pressEnabled("#sign")
	b.cutOff("Quote")
	b.pressEnabled("#confirm")
	b.see(`Withdrawal of \$25\.00\s+not sold`)
	b.reconnect()
	b.click("Get a new price")
	b.see("You get")
	b.click("Send it the free way")
	b.see(`\$25\.00 reached your ledger balance`, "Type an amount")
	b.holds(deadButton)
}

func TestTheWalletSaysInPlainWordsWhatWentWrong(t *testing.T) {
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.fill("pay", "5", shop)
	b.pressEnabled("#sign")
	b.cutOff("Status")
	b.pressEnabled("#confirm")
	b.see(`Nothing was sent\. The ledger did not answer in time\.`)
	b.fill("pay", "5", "K"+shop[1:])
	b.see("mixes capitals and small letters")
}

func TestTheWalletAndTheExplorerAgreeOnWhatAFastWithdrawalCost(t *testing.T) {
	term, b := openWallet(t)
	b.loadTreasury(term)
	b.fill("withdraw", "25", "")
	b.sign("Withdraw $25.00 fast")
	b.see(`Fees took \$0\.10`)
	b.holds(`(location = document.querySelector('#activity a').href, true)`)
	b.see(`Arrived\s+\$24\.90`, `Fees\s+\$0\.10`)
}

func TestTheWalletOpensAnAccountThatCostsNothingByATransfer(t *testing.T) { // bug 2073
	term, b := openWalletWith(t, func(c *chain.Constants) { c.MoveLifetime, c.Rules, c.AccountFee = 3000, 1, 0 })
	b.loadTreasury(term)
	b.fill("transfer", "3", term.run("kestrel key new nobody.key"))
	b.sign("Transfer $3.00")
	b.see(`Transfer of \$3\.00\s+(accepted|done)`, `On the ledger\s+\$999,999\.99`)
}

func TestTheWalletNamesTheWholePriceOfAPlaceInCrowdedBlocks(t *testing.T) {
	term, b := openWalletWithTags(t)
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("transfer", "3", term.run("kestrel key new nobody.key"))
	b.sign("Transfer $3.00")
	// The two bytes that are added to each answer of Rates make a slot cost 6 cents.
	b.holds(`(window.fetch = (real => async (url, init) => {
		const answer = await real(url, init)
		return url.endsWith('/Rates') ? new Response(new Blob([await answer.blob(), new Uint8Array([16, 6])]), answer) : answer })(window.fetch), true)`)
	b.see("Blocks are crowded: pay")
	b.onBothScreens("crowded")
	b.click("Blocks are crowded: pay $1.01 and a tip of up to $1.00")
	b.lacks("Blocks are crowded: pay")
	b.reconnect()
	b.see(`Transfer of \$3\.00\s+(accepted|done)`, `fee \$1\.07`)
}

// From edition 5, even a new order pays the old fee while it expires within a move's lifetime of the rise. That is less than the page shows.
func TestTheWalletPaysNoFeeThatRoseAfterItWasShown(t *testing.T) { // bug 2011
	for rules, left := range map[uint64]string{0: `999,990\.92`, chain.DefaultRules: `999,990\.98`} {
		t.Run(fmt.Sprint("edition ", rules), func(t *testing.T) {
			term, b := openWalletWith(t, func(c *chain.Constants) {
				c.Rules, c.CloseBlocks, c.MoveLifetime, c.UnbondBlocks = rules, 0, 3000, 10
			})
			shop := term.newAccount("shop")
			b.loadTreasury(term)
			b.cutOff("Submit")
			b.fill("pay", "7", shop)
			b.sign("Pay $7.00")
			term.run(`kestrel amend propose a.json --set move_fee=7; kestrel amend sign a.json --key authority.key; kestrel amend announce a.json --wait`)
			term.run("kestrel withdraw 1 --wait --to " + shop)
			b.visit(term.chain.Watchers[0].URL() + "/wallet") // It signs the order afresh.
			b.see(`Payment of \$7\.00\s+refused`, "the fee has risen", `On the ledger\s+\$999,997\.99`)
			b.click("Send the same move again, for $0.07")
			b.see(`Payment of \$7\.00\s+done`, `On the ledger\s+\$`+left)
		})
	}
}
