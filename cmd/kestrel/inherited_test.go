package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// The next equal command may be the retry of the one that was killed, or a second payment. Only its caller knows.
func TestAnUnnamedCommandExitsZeroOnlyForItsOwnPayment(t *testing.T) { // bug 3004
	term := startChain(t)
	shop, pay := term.shop()
	term.killOnceSaved(pay)
	out, complaint, err := term.try(pay + " --json")
	id := anID.FindString(out)
	if exitCode(err) != 3 || out != `{"earlier":"`+id+`"}` || !strings.Contains(complaint, "--after "+id) {
		t.Fatalf("it gives %v\n%s\n%s", err, out, complaint)
	}
	term.holds(shop, 10)
	term.noOrderIsLeft()

	// The killed command's order is still on its way, and arrives while the next command is sending its own.
	pay += " --after " + id
	killed := term.startHeld("echo $$ >pid; exec "+pay, "/Submit")
	term.run("kill -9 $(cat pid)")
	<-killed.ended
	ledger, secret := term.ledger(), term.secret("treasury.key")
	var order client.Order
	must(t, json.Unmarshal([]byte(term.run("cat treasury.key.orders/*.json")), &order))
	next := term.startHeld(pay, "/Submit")
	_, err = ledger.SendOrder(term.ctx, secret, order)
	must(t, err)
	next.lose()
	term.holds(shop, 20)
	term.noOrderIsLeft()

	// If that order never arrives, the next command makes the payment.
	pay = strings.Replace(pay, id, order.ID().String(), 1)
	term.killUnheard(pay)
	term.run(pay, "Saved in block")
	term.holds(shop, 30)
}

func TestARetryWithAnewDoesNotPayBesideTheKilledRunsOfItsOrder(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	term.run(pay)
	term.killUnheard(pay + " --anew")
	term.killOnceSaved(pay + " --anew")
	term.repeat(pay+" --anew", "already made this move")
	term.holds(shop, 20)
	term.run(pay + " --anew")
	term.holds(shop, 30)
}

func TestANamedPaymentWhoseOlderOrderHasExpiredIsMadeUnderItsName(t *testing.T) {
	term := startChainWith(t, withLifetimeToOutwait)
	shop, pay := term.shop()
	id := term.storeAsBefore("treasury.key.orders", "one", chain.Pay{To: chain.KeyOf(term.secret("shop.key")), Amount: 10_00}, false)
	term.fail(pay+"0 --reference one", "already that of another move")
	term.awaitBlocks(lifetimeToOutwait/2 + 2)
	term.run(pay+" --reference one", id+", which has expired unsaved", "Saved in block")
	term.run(inNewBox+pay+" --reference one; "+pay+" --reference one", "already made this move")
	term.holds(shop, 10)
}
