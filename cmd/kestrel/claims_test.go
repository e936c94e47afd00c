package main

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// These tests are of orders that must stay for a command in another directory, and of how that command then gets at them.

// payWithTwoDirectories has the key pay a shop $1, and copies the key and its orders to two/key. It returns a command that pays $10 more.
func payWithTwoDirectories(term *terminal) (shop, pay string) {
	shop = term.run("kestrel key new shop.key")
	term.run("kestrel pay " + shop + ` 1; mkdir two; cp "$KESTREL_KEY" two/key; cp -r treasury.key.orders two/key.orders`)
	return shop, "kestrel pay " + shop + " 10"
}

// killAtItsFirstCall runs a command that gets no answer, and kills it.
func killAtItsFirstCall(term *terminal, command string) {
	killed := term.startHeld("(echo $BASHPID >pid; exec "+command+") || true", "/Status")
	term.run("kill -9 $(cat pid)")
	killed.finish()
}

func TestAnOrderStaysForACommandInAnotherDirectoryThatWasKilled(t *testing.T) { // bugs 481 and 491
	for name, first := range map[string]struct{ flag, heldAt string }{
		"the first has yet to make it": {"", "/Status"},
		"the first has made it":        {"", "/Submit"},
		"the first has anew":           {" --anew", "/Submit"},
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := payWithTwoDirectories(term)
			running := term.startHeld(pay+first.flag, first.heldAt)
			killAtItsFirstCall(term, pay+" --key two/key")
			running.finish("Saved in block")
			term.fail(pay+" --key two/key", "a copy of this key has ordered it")
			term.run(pay, "already made this move")
			term.run("test $(ls treasury.key.orders) = chain; kestrel balance "+shop, "Ledger   $11.00")
			term.run(pay+" --key two/key; "+pay+"; kestrel balance "+shop, "Ledger   $31.00")
			term.run("test -z $(find state -path '*/claims/*')")
		})
	}
}

func TestACommandThatFailedBeforeAnotherBeganKeepsNoOrder(t *testing.T) { // bug 481
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	killAtItsFirstCall(term, pay+" --key two/key")
	term.run(pay+" --anew; "+pay+"; "+pay+"; kestrel balance "+shop, "Ledger   $31.00")
}

func TestAPlainCommandInAnotherDirectoryDoesNotPayBesideOneWithAnew(t *testing.T) { // bug 491
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	first := term.startHeld(pay+" --anew", "/Submit")
	second := term.startHeld("! "+pay+" --key two/key", "/Status")
	first.finish("Saved in block")
	second.finish("a copy of this key has ordered it")
	term.run("kestrel balance "+shop, "Ledger   $11.00")
}

// The second is refused because the first one's order has been deleted under it.
func TestTheRetryOfACommandThatWasRefusedForALostOrderDoesNotPayAgain(t *testing.T) { // bug 481
	for name, flag := range map[string]string{"plain": "", "anew": " --anew"} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := payWithTwoDirectories(term)
			first := term.startHeld(pay+flag, "/Submit")
			term.run("rm -r treasury.key.orders")
			term.fail(pay+" --key two/key", "orders, which have gone")
			first.finish("Saved in block")
			term.run(pay+" --key two/key", "already made this move")
			term.run(pay+" --key two/key; kestrel balance "+shop, "Ledger   $21.00")
		})
	}
}

func TestAnOrderThatWasLeftIsReportedThoughItsDirectoryHasBeenMadeAgain(t *testing.T) { // bug 444
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	job := func(amount string) string {
		return `mkdir job; cp "$KESTREL_KEY" job/key; kestrel pay ` + shop + " " + amount + " --key job/key"
	}
	term.run(`mkdir slow; cp "$KESTREL_KEY" slow/key`)
	pay := "kestrel pay " + shop + " 10 --key slow/key"
	slow := term.startHeld("! "+pay, "/Status")
	term.run(job("10") + "; rm -r job; " + job("1"))
	slow.finish("run the command again")
	term.run(pay, "already made this move")
	term.run("rm -r slow job; "+job("10")+"; kestrel balance "+shop, "Ledger   $21.00")
}

func TestAJobWithAnewPassesByAnOrderThatWasLeftForALivingJob(t *testing.T) { // bug 482
	for name, flag := range map[string]string{"left by a plain job": "", "left by one with anew": " --anew"} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop := term.run("kestrel key new shop.key")
			pay := "kestrel pay " + shop + " 10 --key "
			term.run(`for job in first plain third; do mkdir $job; cp "$KESTREL_KEY" $job/key; done`)
			first := term.startHeld(pay+"first/key"+flag, "/Submit")
			plain := term.startHeld(pay+"plain/key", "/Status")
			first.finish("Saved in block")
			term.run("rm -r first; "+pay+"third/key --anew; rm -r third; kestrel balance "+shop, "Ledger   $20.00")
			plain.finish("already made this move")
			term.run("kestrel balance "+shop, "Ledger   $20.00")
		})
	}
}

func TestCommandsWithTwoHomesLeaveNoTraceOfAnOrderThatWasDeletedUnderThem(t *testing.T) { // bug 493
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --orders-dir shared"
	elsewhere := "env XDG_STATE_HOME=$PWD/elsewhere " + pay
	first := term.startHeld(pay, "/Submit")
	second := term.startHeld(elsewhere, "/Submit")
	term.run("rm -r shared")
	first.finish("Saved in block")
	second.finish("This one joins it")
	term.run(pay+"; "+elsewhere+"; kestrel balance "+shop, "Ledger   $30.00")
}

func TestTheRetryOfARefusedCommandDoesNotPayAgainThoughItBeganFirst(t *testing.T) { // bug 530
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	older := term.startHeld("! "+pay+" --key two/key", "/Status")
	newer := term.startHeld(pay, "/Submit")
	older.finish("a copy of this key has ordered it")
	newer.finish("Saved in block")
	term.fail(pay+" --key two/key", "a copy of this key has ordered it")
	term.run(pay, "already made this move")
	term.run("kestrel balance "+shop, "Ledger   $11.00")
	term.run(pay+" --key two/key; "+pay+"; kestrel balance "+shop, "Ledger   $31.00")
}

func TestTheRetryOfAJobThatLostTheSignpostDoesNotPayAgainThoughItBeganFirst(t *testing.T) { // bug 530
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --key "
	term.run(`for job in older newer; do mkdir $job; cp "$KESTREL_KEY" $job/key; done`)
	older := term.startHeld("! "+pay+"older/key", "/Status")
	newer := term.startHeld(pay+"newer/key", "/Submit")
	older.finish("run the command again")
	newer.finish("Saved in block")
	term.run(pay+"older/key", "already made this move")
	term.run(pay+"older/key; kestrel balance "+shop, "Ledger   $20.00")
}

func TestARetryThatNamesTheOrdersDirectoryLeavesNoOrderForTheNextPayment(t *testing.T) { // bug 531
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	first := term.startHeld(pay, "/Submit")
	term.fail(pay+" --key two/key", "finish that with --orders-dir")
	term.run(pay+" --key two/key --orders-dir treasury.key.orders", "This one joins it")
	first.finish("Saved in block")
	term.run(pay+"; kestrel balance "+shop, "Ledger   $21.00")
}

func TestACommandThatNamesTheOrdersDirectoryKeepsTheOrderForOneThatIsRefused(t *testing.T) { // bug 532
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	first := term.startHeld(pay, "/Submit")
	named := term.startHeld(pay+" --orders-dir treasury.key.orders", "/Submit")
	term.fail(pay+" --key two/key", "a copy of this key has ordered it")
	first.finish("Saved in block")
	named.finish("This one joins it")
	term.fail(pay+" --key two/key", "a copy of this key has ordered it")
	term.run(pay+" --key two/key --orders-dir treasury.key.orders", "already made this move")
	term.run(pay+" --key two/key; kestrel balance "+shop, "Ledger   $21.00")
}

func TestARetryThatNamesADirectoryWhichHasGoneDoesNotPayAgain(t *testing.T) { // bug 534
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	first := term.startHeld(pay, "/Submit")
	term.fail(pay+" --key two/key", "finish that with --orders-dir")
	first.finish("Saved in block")
	term.fail("rm -r treasury.key.orders; "+pay+" --key two/key --orders-dir treasury.key.orders", "again without --orders-dir")
	term.run(pay+" --key two/key; kestrel balance "+shop, "already made this move", "Ledger   $11.00")
	term.run(pay+" --key two/key; kestrel balance "+shop, "Ledger   $21.00")
}

func TestARetryThatNamesADirectoryWhoseOrderWasInheritedDoesNotPayAgain(t *testing.T) { // bug 534
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	first := term.startHeld(pay, "/Submit")
	term.fail(pay+" --key two/key", "finish that with --orders-dir")
	first.finish("Saved in block")
	term.run("rm -r treasury.key.orders")
	heir := term.startHeld(pay+" --key two/key", "/Move")
	term.fail(pay+" --orders-dir treasury.key.orders", "finish that with --orders-dir")
	heir.finish("Saved in block")
	term.run("kestrel balance "+shop, "Ledger   $11.00")
}

func TestAnOrderIsNotKeptForACommandThatProvesToBeOnAnotherChain(t *testing.T) {
	bug := known.Bug(t, 490)
	term := startChain(t)
	other := term.anotherChain()
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	term.run(`cp "$KESTREL_KEY" copy.key`)
	first := term.startHeld(pay, "/Submit")
	link := term.link("", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		first.release()
		<-first.ended
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: other}).ServeHTTP(w, r)
	})
	term.run(pay+" --key copy.key --watchers= --replicas "+link, "Saved in block")
	first.finish("Saved in block")
	if out := term.run(pay + "; kestrel balance " + shop); !strings.Contains(out, "Ledger   $20.00") {
		bug.Errorf("the second payment was not made:\n%s", out)
	}
}
