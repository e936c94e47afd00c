package main

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
)

// These tests are of equal commands that overlap, with copies of one key. Of those that ask for one payment, just one exits 0.

// The first job's directory is deleted while its order is on its way (bug 361).
func TestAJobWhoseOrdersAreDeletedUnderItDoesNotPayBesideItsRetry(t *testing.T) {
	for name, flag := range map[string]string{"with a reference": " --reference one", "without": ""} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shop()
			term.copyKey("first retry")
			term.run("kestrel pay " + shop + " 1 --key first/key")
			retry := sync.OnceFunc(func() { _, _, _ = term.try("rm -r first/key.orders; " + pay + flag + " --key retry/key") })
			link := term.link("/Submit", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
				retry()
				replica.ServeHTTP(w, r)
			})
			if first := pay + flag + " --key first/key --replicas " + link; flag == "" {
				term.repeat(first, "paid nothing")
			} else {
				term.run(first, "already made this move")
			}
			term.holds(shop, 11)
		})
	}
}

func TestACommandThatIsSlowToBeginDoesNotPayBesideAnEqualOne(t *testing.T) { // bugs 362 and 442
	for name, keys := range map[string][2]string{
		"a new copy is slow": {" --key copy.key", ""}, "the copy is slow": {" --key two/key", ""}, "the copy is quick": {"", " --key two/key"},
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shopAndTwoDirectories()
			term.run(`cp "$KESTREL_KEY" copy.key`)
			slow := term.startHeld(pay+keys[0], "/Status")
			term.run(pay+keys[1], "Saved in block")
			slow.lose()
			term.repeat(pay + keys[1])
			term.holds(shop, 11)
			term.another(pay + keys[0])
			term.holds(shop, 21)
		})
	}
}

func TestPaymentsWithAnewAreMadeWhileAPlainCommandIsSlowToBegin(t *testing.T) { // bug 440
	term := startChain(t)
	shop, pay := term.shopAndTwoDirectories()
	plain := term.startHeld(pay+" --key two/key", "/Status")
	for range 3 {
		term.run(pay + " --anew")
	}
	plain.lose()
	term.holds(shop, 31)
	term.another(pay + " --key two/key")
	term.holds(shop, 41)
	term.noOrderIsLeft()
}

// The first two race for the reference that is derived from the move.
func TestCommandsWithAnewThatOverlapEachPayAndAPlainOneDoesNot(t *testing.T) { // bug 440
	term := startChain(t)
	shop, pay := term.shopAndTwoDirectories()
	first, second := term.startHeld(pay+" --anew", "/Submit"), term.startHeld(pay+" --anew", "/Submit")
	plain := term.startHeld(pay+" --key two/key", "/Status")
	first.finish("Saved in block")
	second.finish("Saved in block")
	third := term.startHeld(pay+" --anew", "/Submit")
	plain.lose()
	third.finish("Saved in block")
	term.holds(shop, 31)
	term.noOrderIsLeft()
}

func TestARetryThatWasKilledBesideItsFirstTryLeavesNoOrderForTheNextPayment(t *testing.T) { // bugs 310 and 363
	term := startChain(t)
	shop, pay := term.shop()
	first := term.startHeld(pay+" --anew", "/Submit")
	term.killUnheard(pay)
	first.finish("Saved in block")
	term.repeat(pay)
	term.noOrderIsLeft()
	term.another(pay)
	term.holds(shop, 20)
}

func TestOfTwoCommandsThatEndTogetherOneSucceedsAndNoOrderIsLeft(t *testing.T) { // bugs 363, 494 and 533
	term := startChain(t)
	shop, pay := term.shopAndTwoDirectories()
	after := ""
	for _, key := range []string{"", "", "", " --key two/key", " --key two/key"} {
		first, second := term.startHeld(pay+after, "/Submit"), term.startHeld(pay+after+key, "/Submit")
		first.release()
		second.release()
		<-first.ended
		<-second.ended
		if a, b := exitCode(first.err), exitCode(second.err); min(a, b) != 0 || max(a, b) != 3 {
			t.Fatalf("they exit %d and %d:\n%s\n%s", a, b, first.out, second.out)
		}
		term.noOrderIsLeft()
		after = " --after " + term.repeat(pay)
	}
	term.holds(shop, 51)
}

func TestABondOfTheUsualAmountHoldsNoOrderForAnother(t *testing.T) { // bug 363
	term := startChain(t)
	term.run("kestrel bond")
	small := term.startHeld("kestrel bond 5", "/Submit")
	usual := term.startHeld("kestrel bond --after "+term.repeat("kestrel bond 100000"), "/Submit")
	small.finish("Saved in block")
	usual.finish("Saved in block")
	term.run("kestrel balance", "Stake    $200,005.00")
	term.noOrderIsLeft()
}

func TestARetryBesideAnotherKeysOrdersDoesNotPayAgain(t *testing.T) { // bug 364
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	term.run("kestrel pay " + shop + ` 5; mkdir two; cp shop.key two/key; kestrel pay ` + shop + ` 1 --key two/key; cp "$KESTREL_KEY" two/key`)
	other := term.run("kestrel key new other.key")
	term.killOnceSaved("kestrel pay " + other + " 100")
	term.repeat("kestrel pay " + other + " 100 --key two/key")
	term.holds(other, 100)
}

func TestAnUnbondTakesWhatWasStakedSinceItsFirstTry(t *testing.T) { // bug 365
	term := startChain(t)
	term.run("kestrel bond")
	term.killUnheard("kestrel unbond")
	term.run("kestrel bond 200000")
	if out := term.run("kestrel unbond; kestrel balance"); strings.Contains(out, "Stake ") {
		t.Errorf("it succeeded, and left some stake:\n%s", out)
	}
	term.noOrderIsLeft()
}

func TestJobsThatOverlapAndDeleteTheirKeysPayOnceAndRefuseNoLaterOne(t *testing.T) { // bugs 443 and 444
	term := startChain(t)
	shop, pay := term.shop()
	job := func(command string) string {
		return `mkdir job; trap 'rm -r job' EXIT; cp "$KESTREL_KEY" job/key; ` + command + " --key job/key"
	}
	after := ""
	for _, paid := range []int{11, 21} {
		term.copyKey("slow")
		slow := term.startHeld(pay+after+" --key slow/key", "/Status")
		term.run(job(pay+after), "Saved in block")
		term.run(job("kestrel pay " + shop + " 1 --reference in-between")) // It makes the directory again.
		slow.lose()
		after = " --after " + term.repeat(pay+" --key slow/key")
		term.run("rm -r slow")
		term.holds(shop, paid)
	}
	term.another(job(pay))
	term.holds(shop, 31)
}

func TestCommandsWithTwoHomesAndOneDirectoryPayOnceAndRefuseNoLaterOne(t *testing.T) { // bugs 445 and 493
	for name, meanwhile := range map[string]string{"it stays": "true", "it is deleted under them": "rm -r shared"} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shop()
			pay += " --orders-dir shared"
			elsewhere := "env XDG_STATE_HOME=$PWD/elsewhere " + pay
			first, second := term.startHeld(pay, "/Submit"), term.startHeld(elsewhere, "/Submit")
			term.run(meanwhile)
			first.finish("Saved in block")
			second.lose()
			term.another(pay)
			term.another(elsewhere)
			term.holds(shop, 30)
		})
	}
}

func TestJobsThatOverlapPayOnceThoughTheirOrderIsDeleted(t *testing.T) { // bugs 480, 482 and 491
	for name, c := range map[string]struct{ flag, meanwhile string }{
		"under the first": {"", "rm -r first/key.orders"}, "after the first, which has anew": {" --anew", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shop()
			term.copyKey("first second later")
			first := term.startHeld(pay+" --key first/key"+c.flag, "/Submit")
			term.run(c.meanwhile)
			second := term.startHeld(pay+" --key second/key", "/Status")
			first.finish("Saved in block")
			term.run("rm -r first")
			second.lose()
			term.run("rm -r second")
			term.holds(shop, 10)
			term.another(pay + " --key later/key")
			term.holds(shop, 20)
		})
	}
}

func TestAJobWithAnewPaysWhileAnEqualJobLives(t *testing.T) { // bug 482
	for name, flag := range map[string]string{"after a plain job": "", "after one with anew": " --anew"} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shop()
			term.copyKey("first plain third")
			first := term.startHeld(pay+" --key first/key"+flag, "/Submit")
			plain := term.startHeld(pay+" --key plain/key", "/Status")
			first.finish("Saved in block")
			term.run("rm -r first; " + pay + " --key third/key --anew; rm -r third")
			term.holds(shop, 20)
			plain.lose()
			term.holds(shop, 20)
		})
	}
}

func TestTheRetryOfACommandThatWasKilledInAnotherDirectoryDoesNotPayAgain(t *testing.T) { // bugs 481 and 491
	for name, first := range map[string]struct{ flag, heldAt string }{
		"the first has yet to make its order": {"", "/Status"},
		"the first has made it":               {"", "/Submit"},
		"the first has anew":                  {" --anew", "/Submit"},
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shopAndTwoDirectories()
			running := term.startHeld(pay+first.flag, first.heldAt)
			term.killAtItsFirstCall(pay + " --key two/key")
			running.finish("Saved in block")
			term.repeat(pay + " --key two/key")
			term.repeat(pay)
			term.holds(shop, 11)
			term.another(pay + " --key two/key")
			term.another(pay)
			term.holds(shop, 31)
			term.noOrderIsLeft()
		})
	}
}

func TestACommandThatFailedBeforeAnotherBeganSwallowsNoPayment(t *testing.T) { // bug 481
	term := startChain(t)
	shop, pay := term.shopAndTwoDirectories()
	term.killAtItsFirstCall(pay + " --key two/key")
	term.run(pay + " --anew")
	term.another(pay)
	term.another(pay)
	term.holds(shop, 31)
}

// The first has made its order, and the ledger has yet to see it. The second comes from another directory, and wins.
func TestNoRetryPaysAgainAfterTwoDirectoriesHaveRaced(t *testing.T) { // bugs 481, 530 to 534, and 557
	for name, c := range map[string]struct{ during, after string }{
		"nothing is deleted":                  {"true", "true"},
		"the first's order is lost under it":  {"rm -r treasury.key.orders", "true"},
		"the first's directory goes after it": {"true", "rm -r treasury.key.orders"},
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shopAndTwoDirectories()
			term.run("ln -s . link")
			term.copyKey("new")
			retries := []string{"", " --key two/key", " --key new/key", " --key two/key --orders-dir treasury.key.orders", " --orders-dir link/treasury.key.orders"}
			older, olderCopy := term.startHeld(pay+retries[1], "/Status"), term.startHeld(pay+retries[2], "/Status")
			first, named := term.startHeld(pay, "/Submit"), term.startHeld(pay+retries[3], "/Submit")
			term.run(c.during)
			older.finish("Saved in block")
			for _, loser := range []*held{olderCopy, first, named} {
				loser.lose()
			}
			term.run(c.after)
			slow := term.startHeld(pay+retries[1], "/Move")
			for _, retry := range retries {
				term.repeat(pay + retry)
			}
			slow.lose()
			term.holds(shop, 11)
			term.another(pay + " --key two/key")
			term.holds(shop, 21)
			term.another(pay)
			term.holds(shop, 31)
		})
	}
}

// One key makes an equal payment on two chains, and the first ends while the second awaits its first answer (bug 490).
func TestACommandOnAnotherChainSwallowsNoPayment(t *testing.T) {
	term := startChain(t)
	other := term.anotherChain()
	shop, pay := term.shop()
	term.run(`cp "$KESTREL_KEY" copy.key`)
	first := term.startHeld(pay, "/Submit")
	link := term.link("", func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		first.release()
		<-first.ended
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: other}).ServeHTTP(w, r)
	})
	term.run(pay+" --key copy.key --watchers= --replicas "+link, "Saved in block")
	first.finish("Saved in block")
	term.another(pay)
	term.holds(shop, 20)
}
