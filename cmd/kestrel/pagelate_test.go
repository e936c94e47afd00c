package main

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
)

// delayAnswers holds each answer back for a time of its own, so that the page gets them in another order than they were given.
func (b browser) delayAnswers() {
	b.t.Helper()
	b.holds(`(window.fetch = (real => async (url, init) => {
		const answer = await real(url, init);
		await new Promise(resolve => setTimeout(resolve, Math.random() * 500));
		return answer;
	})(window.fetch), true)`)
}

func TestTheWalletsAllIsRightWhileAnswersOvertakeEachOther(t *testing.T) {
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.loseAnswers("Submit")
	b.delayAnswers()
	left := 1000
	for dollars := 1; dollars <= 2; dollars++ {
		b.fill("transfer", fmt.Sprint(dollars), shop)
		b.sign(fmt.Sprintf("Transfer $%d.00", dollars))
		left -= dollars
		// Each figure is checked as it first appears, since a wrong one would soon mend itself.
		for range 8 {
			b.holds(`(document.querySelector('#amount').value = '', true)`)
			b.press("#all")
			b.holds(`document.querySelector('#amount').value !== ''`)
			b.holds(fmt.Sprintf(`document.querySelector('#amount').value === '999,%d.00'`, left))
			term.awaitBlocks(1)
		}
	}
	term.run(`until kestrel balance ` + shop + ` | grep -F '$3.00, unconfirmed'; do sleep 0.05; done`)
}

func TestTheWalletPaysOnceThoughItIsReloadedBeforeAnyAnswer(t *testing.T) {
	term, b := openWallet(t)
	shop := term.newAccount("shop")
	b.loadTreasury(term)
	b.loseAnswers("Submit")
	b.loseAnswers("Move")
	b.fill("pay", "7", shop)
	b.sign("Pay $7.00")
	term.run(`until kestrel balance ` + shop + ` | grep -F '$8.00'; do sleep 0.05; done`)
	b.lacks("No money moved")
	other := b.newTab(term)
	b.do(chromedp.Reload())
	for _, tab := range []browser{other, b} {
		tab.see(`Payment of \$7\.00\s+done`, `On the ledger\s+\$999,990\.98`)
	}
	term.holds(shop, 8)
}
