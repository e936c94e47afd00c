package main

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// These tests are of commands that want one payment, and do not meet in one party.

// The first job follows the signpost to another job's orders, which are deleted before it has made its own (bug 361).
func TestAJobWhoseOrdersAreDeletedUnderItDoesNotPayBesideItsRetry(t *testing.T) {
	for name, flag := range map[string]string{"with a reference": " --reference one", "without": ""} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop := term.run("kestrel key new shop.key")
			term.run(`for job in other first retry; do mkdir $job; cp "$KESTREL_KEY" $job/key; done; kestrel pay ` + shop + " 1 --key other/key")
			pay := "kestrel pay " + shop + " 10" + flag + " --key "
			var calls atomic.Int32
			retry := sync.OnceFunc(func() { _, _, _ = term.try("rm -r other; " + pay + "retry/key") }) // The balance shows whether it paid.
			link := term.link("/Status", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
				if calls.Add(1) >= 3 { // The first two find the orders and check the chain. The third prepares the order.
					retry()
				}
				replica.ServeHTTP(w, r)
			})
			term.fail(pay+"first/key --replicas "+link, "sent nothing")
			term.run("kestrel balance "+shop, "Ledger   $11.00")
		})
	}
}

func TestACommandThatIsStillLookingForItsOrdersJoinsAnEqualOne(t *testing.T) { // bug 362
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	term.run(`cp "$KESTREL_KEY" copy.key; kestrel pay ` + shop + " 1")
	first := term.startHeld(pay+" --key copy.key", "/Status")
	term.run(pay, "Saved in block")
	first.finish("already made this move")
	term.run(pay)
	term.run("kestrel balance "+shop, "Ledger   $21.00")
}

func TestPaymentsWithAnewAreMadeWhileACommandLooksForItsOrders(t *testing.T) { // bug 440
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	term.run(`cp "$KESTREL_KEY" copy.key; kestrel pay ` + shop + " 1")
	plain := term.startHeld(pay+" --key copy.key", "/Status")
	for range 3 {
		term.run(pay + " --anew")
	}
	plain.finish("Saved in block")
	term.run("test $(ls treasury.key.orders) = chain; kestrel balance "+shop, "Ledger   $41.00")
}

func TestACommandThatLooksForItsOrdersJoinsJustOneThatWasRunningWithAnew(t *testing.T) { // bug 440
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	term.run(`cp "$KESTREL_KEY" copy.key; kestrel pay ` + shop + " 1")
	first, second := term.startHeld(pay+" --anew", "/Submit"), term.startHeld(pay+" --anew", "/Submit")
	plain := term.startHeld(pay+" --key copy.key", "/Status")
	first.finish("Saved in block")
	second.finish("Saved in block")
	third := term.startHeld(pay+" --anew", "/Submit")
	plain.finish("already made this move")
	third.finish("Saved in block")
	term.run("test $(ls treasury.key.orders) = chain; kestrel balance "+shop, "Ledger   $31.00")
}

func TestCommandsThatOverlapWithTwoDirectoriesOfOneKeyPayOnce(t *testing.T) { // bug 442
	for name, keys := range map[string][2]string{"the copy is slow": {" --key two/key", ""}, "the copy is quick": {"", " --key two/key"}} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop := term.run("kestrel key new shop.key")
			term.run("kestrel pay " + shop + ` 5; mkdir two; cp shop.key two/key; kestrel pay ` + shop + ` 1 --key two/key; cp "$KESTREL_KEY" two/key`)
			other := term.run("kestrel key new other.key")
			pay := "kestrel pay " + other + " 10"
			term.run("kestrel pay " + other + " 1")
			quick := sync.OnceFunc(func() { _, _, _ = term.try(pay + keys[1]) }) // The balance shows whether it paid.
			link := term.link("/Status", func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
				quick()
				replica.ServeHTTP(w, r)
			})
			term.fail(pay+keys[0]+" --replicas "+link, "a copy of this key has ordered it")
			term.run(pay+keys[1], "already made this move")
			term.run("kestrel balance "+other, "Ledger   $11.00")
			term.run(pay+keys[0]+"; kestrel balance "+other, "Ledger   $21.00")
		})
	}
}

func TestAnOrderStaysForARetryThatJoinedItFromAnotherPartyAndWasKilled(t *testing.T) { // bug 363
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	first := term.startHeld(pay+" --anew", "/Submit")
	term.run(pay + " --replicas " + term.lossyLink(false) + ` >said &
		until grep -qs 'with id' said; do sleep 0.05; done
		kill -9 $!; wait`)
	first.finish("Saved in block")
	term.run(pay, "already made this move")
	term.run(pay + "; test $(ls treasury.key.orders) = chain")
	term.run("kestrel balance "+shop, "Ledger   $20.00")
}

func TestTwoPartiesThatEndTogetherDeleteTheirOrder(t *testing.T) { // bug 363
	term := startChain(t)
	pay := "kestrel pay " + term.run("kestrel key new shop.key") + " 10"
	for range 5 {
		first := term.startHeld(pay+" --anew", "/Submit")
		second := term.startHeld(pay, "/Submit")
		first.release()
		second.finish("This one joins it")
		first.finish("Saved in block")
		term.run("test $(ls treasury.key.orders) = chain")
	}
}

func TestABondOfTheUsualAmountHoldsNoOrderForAnother(t *testing.T) { // bug 363
	term := startChain(t)
	term.run("kestrel bond")
	small := term.startHeld("kestrel bond 5", "/Submit")
	usual := term.startHeld("kestrel bond", "/Submit")
	small.finish("Saved in block")
	usual.finish("Saved in block")
	term.run("test $(ls treasury.key.orders) = chain")
}

func TestARetryBesideAnotherKeysOrdersDoesNotPayAgain(t *testing.T) { // bug 364
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	term.run("kestrel pay " + shop + ` 5; mkdir two; cp shop.key two/key; kestrel pay ` + shop + ` 1 --key two/key; cp "$KESTREL_KEY" two/key`)
	pay := "kestrel pay " + term.run("kestrel key new other.key") + " 100"
	killOnceSaved(term, pay)
	term.fail(pay+" --key two/key", "a copy of this key has ordered it")
}

func TestAnUnbondTakesWhatWasStakedSinceItsFirstTry(t *testing.T) { // bug 365
	term := startChain(t)
	term.run("kestrel bond")
	term.run("kestrel unbond --replicas " + term.lossyLink(false) + ` >said &
		until grep -qs 'with id' said; do sleep 0.05; done
		kill -9 $!; wait; kestrel bond 200000`)
	if out := term.run("kestrel unbond; kestrel balance"); strings.Contains(out, "Stake ") {
		t.Errorf("it succeeded, and left some stake:\n%s", out)
	}
	term.run("test $(ls treasury.key.orders) = chain")
}

func TestAnEmptyReferenceIsRefused(t *testing.T) { // bug 366
	term := startChain(t)
	pay := "kestrel pay " + term.run("kestrel key new shop.key") + " 10 "
	term.fail(pay+`--reference ""`, "it is empty")
	term.fail(pay+"--reference=", "it is empty")
}

func TestJobsThatOverlapAndDeleteTheirKeysPayOnceAndRefuseNoLaterOne(t *testing.T) { // bugs 443 and 444
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --key "
	job := `mkdir job; cp "$KESTREL_KEY" job/key; ` + pay + "job/key; rm -r job"
	for _, paid := range []string{"$10.00", "$20.00"} { // The first round has no signpost, and the second has one that leads nowhere.
		term.run(`mkdir slow; cp "$KESTREL_KEY" slow/key`)
		slow := term.startHeld(pay+"slow/key", "/Status")
		term.run(job, "Saved in block")
		slow.finish("already made this move")
		term.run("rm -r slow; kestrel balance "+shop, "Ledger   "+paid)
	}
	term.run(job+"; kestrel balance "+shop, "Ledger   $30.00")
}

func TestCommandsWithTwoHomesThatShareAnOrderLeaveNoTrace(t *testing.T) { // bug 445
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --orders-dir shared"
	elsewhere := "env XDG_STATE_HOME=$PWD/elsewhere " + pay
	first := term.startHeld(pay, "/Submit")
	second := term.startHeld(elsewhere, "/Submit")
	first.finish("Saved in block")
	second.finish("This one joins it")
	term.run(pay+"; "+elsewhere+"; kestrel balance "+shop, "Ledger   $30.00")
}

func TestAReferenceThatIsNotUTF8IsRefused(t *testing.T) { // bug 446
	term := startChain(t)
	pay := "kestrel pay " + term.run("kestrel key new shop.key") + " 10 --reference "
	term.fail(pay+`"$(printf 'M\374ller')"`, "not UTF-8")
	term.run(pay+"Müller", "Saved in block")
}

func TestJobsThatOverlapPayOnceThoughAThirdDeletesTheirOrder(t *testing.T) { // bug 480
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --key "
	term.run(`for job in other first second later; do mkdir $job; cp "$KESTREL_KEY" $job/key; done; kestrel pay ` + shop + " 1 --key other/key")
	first := term.startHeld(pay+"first/key", "/Submit") // It follows the signpost to the other job's directory.
	term.run("rm -r other")
	second := term.startHeld(pay+"second/key", "/Status")
	first.finish("Saved in block")
	term.run("rm -r first")
	second.finish("already made this move")
	term.run("rm -r second; kestrel balance "+shop, "Ledger   $11.00")
	term.run(pay+"later/key; kestrel balance "+shop, "Ledger   $21.00")
}

func TestTheRetryOfACommandThatWasRefusedForACopysOrderDoesNotPayAgain(t *testing.T) { // bug 481
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	term.run("kestrel pay " + shop + ` 1; mkdir two; cp "$KESTREL_KEY" two/key; cp -r treasury.key.orders two/key.orders`)
	first := term.startHeld(pay, "/Submit")
	term.fail(pay+" --key two/key", "a copy of this key has ordered it")
	first.finish("Saved in block")
	_, _, _ = term.try(pay + " --key two/key") // The balance shows whether it paid.
	if out := term.run("kestrel balance " + shop); !strings.Contains(out, "Ledger   $11.00") {
		t.Errorf("the retry paid again:\n%s", out)
	}
}

func TestAJobWithAnewThatDeletesItsKeyLeavesNoPaymentRefused(t *testing.T) { // bug 482
	term := startChain(t)
	pay := "kestrel pay " + term.run("kestrel key new shop.key") + " 10 --key "
	term.run(`for job in first second later; do mkdir $job; cp "$KESTREL_KEY" $job/key; done`)
	first := term.startHeld(pay+"first/key --anew", "/Submit")
	second := term.startHeld(pay+"second/key || true", "/Status") // The later job shows whether it was refused.
	first.finish("Saved in block")
	term.run("rm -r first")
	second.finish()
	term.run("rm -r second")
	if _, said, err := term.try(pay + "later/key"); err != nil {
		term.expect("the later job", said, []string{"this payment may have been made"})
		t.Errorf("a later job is refused:\n%s", said)
	}
}
