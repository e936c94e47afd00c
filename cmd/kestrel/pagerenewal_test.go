package main

import "testing"

// The page's orders last for half of a move's lifetime. If it hears nothing for as long, it takes itself to have been away.

func TestTheWalletOrdersNoWithdrawalAgainThatExpiredWhileItWasOffline(t *testing.T) { // bug 2230
	term, b := openWalletWhereMovesLast(t, 100)
	b.loadTreasury(term)
	b.holds(`(window.fetch = (real => (url, init) => window.offline ? Promise.reject(new Error('offline')) : real(url, init))(window.fetch), true)`)
	b.cutOff("Submit")
	b.fill("withdraw", "25", "")
	b.press("[value=free]")
	b.sign("Withdraw $25.00")
	term.awaitBlocks(10)
	b.holds("window.offline = true")
	term.awaitBlocks(55)
	b.holds("(window.offline = window.cut = false, true)")
	b.see(`\$25\.00\s+not made`)
	term.run("kestrel balance", "Ledger   $1,000,000.00")
}

func TestTheWalletOrdersAWithdrawalAgainThatExpiredBehindAnother(t *testing.T) { // bug 2231
	// The page must never seem to have been away. Half of this is the 30 s that any step of a page's test may take.
	const lifetime = 600
	term, b := openWalletWhereMovesLast(t, lifetime)
	b.loadTreasury(term)
	b.cutOff("Submit")
	for _, amount := range []string{"25", "30"} {
		b.fill("withdraw", amount, "")
		b.press("[value=free]")
		b.sign("Withdraw $" + amount + ".00")
	}
	term.awaitBlocks(lifetime/2 + 2)
	b.reconnect()
	b.see(`In Kestrel\s+\$999,945\.00`)
}

func TestTheWalletPricesAnAccountAgainThatARestoreHasLost(t *testing.T) { // bug 2233
	term, b := openHourlyWallet(t)
	restore := term.backUp()
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.cutOff("Submit")
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	term.awaitBlocks(10)
	b.reconnect()
	b.see(`Payment of \$7\.00\s+done`)
	restore()
	b.see(`Payment of \$7\.00\s+undone`, `again, for \$1\.01`)
	b.click("Send the same move again, for $1.01")
	b.see(`Payment of \$7\.00\s+done`)
	term.run("kestrel balance "+shop, "Ledger   $7.00")
}
