package main

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

// These tests are of one rule: the directory that a command names never makes its payment another.

func TestARetryThatNamesAnotherDirectoryDoesNotPayAgain(t *testing.T) { // bug 555
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	for _, pay := range []string{"kestrel pay " + shop + " 10", "kestrel pay " + shop + " 10 --reference one"} {
		killOnceSaved(term, pay)
		term.fail(pay+" --orders-dir spare", "sent nothing", "may have been made")
		term.run(pay, "already made this move")
	}
	term.run("kestrel balance "+shop, "Ledger   $20.00")
}

// A file in the place of the references stands for a disk that cannot be written, since root may write anywhere.
func TestNoOtherDirectoryIsAdvisedInPlaceOfOneThatHasBeenUsed(t *testing.T) { // bug 555
	term := startChain(t)
	pay := "kestrel pay " + term.run("kestrel key new shop.key") + " 10 --reference one --orders-dir "
	term.run(pay + "used; mv used/references aside; mkdir fresh; touch used/references fresh/references")
	term.fail(pay+"used", "sent nothing", "mend that and run the same command again")
	term.fail(pay+"fresh", "sent nothing", "name another directory")
}

func TestAReferenceMakesOneMoveWhateverDirectoryIsNamed(t *testing.T) { // bug 556
	term := startChain(t)
	shop, pay := payWithTwoDirectories(term)
	pay += " --reference one"
	term.run(pay, "Saved in block")
	orders := term.run("realpath treasury.key.orders")
	for _, flag := range []string{"--orders-dir treasury.key.orders/references/*", "--key two/key", "--orders-dir new", "--orders-dir new --anew"} {
		term.fail(pay+" "+flag, "finish that with --orders-dir "+orders+",")
	}
	term.run(pay+" --key two/key --orders-dir "+orders, "already made this move")
	term.run("kestrel balance "+shop, "Ledger   $11.00")
}

func TestAnHeirKeepsTheOrderForARetryThatNamedItsLastDirectory(t *testing.T) { // bug 557
	for name, dir := range map[string]string{"by its path": "treasury.key.orders", "through a link": "link/treasury.key.orders"} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := payWithTwoDirectories(term)
			first := term.startHeld(pay, "/Submit")
			term.fail(pay+" --key two/key", "finish that with --orders-dir")
			first.finish("Saved in block")
			term.run("rm -r treasury.key.orders; ln -s . link")
			heir := term.startHeld(pay+" --key two/key", "/Move")
			term.fail(pay+" --orders-dir "+dir, "finish that with --orders-dir")
			heir.finish("Saved in block")
			term.run(pay+" --orders-dir two/key.orders; kestrel balance "+shop, "already made this move", "Ledger   $11.00")
			term.run(pay+" --key two/key; kestrel balance "+shop, "Ledger   $21.00")
		})
	}
}

func TestAnOrderInADirectoryThatWasNamedRefusesAPlainRetry(t *testing.T) { // bug 558
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	killOnceSaved(term, pay+" --orders-dir named")
	term.fail(pay, "finish that with --orders-dir")
	term.fail("mv named aside; "+pay, "orders, which have gone")
	// An earlier release added a hash of the directory's path to the trace's name.
	term.run(`trace=$(find state -name '*.open'); name=${trace##*/}; mv "$trace" "${trace%/*}/${name/./-0123456789abcdef.}"`)
	term.fail(pay, "orders, which have gone")
	term.run(pay+" --orders-dir aside; kestrel balance "+shop, "already made this move", "Ledger   $10.00")
	term.run(pay+"; kestrel balance "+shop, "Ledger   $20.00")
}

func TestAReferenceMakesOneMoveThoughTheHomeAndTheDirectoryAreBothNew(t *testing.T) {
	bug := known.Bug(t, 559)
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --reference one"
	term.run(pay, "Saved in block")
	_, _, _ = term.try("XDG_STATE_HOME=$PWD/elsewhere " + pay + " --orders-dir other") // To refuse would be right too.
	if balance := term.run("kestrel balance " + shop); !strings.Contains(balance, "Ledger   $10.00") {
		bug.Errorf("it has paid twice: %s", balance)
	}
}
