package main

import "testing"

// These tests are of one rule: the directory that a command names never makes its payment another.

func TestARetryThatNamesAnotherDirectoryDoesNotPayAgain(t *testing.T) { // bug 555
	term := startChain(t)
	shop, pay := term.shop()
	term.killOnceSaved(pay)
	term.repeat(pay+" --orders-dir spare", "sent nothing")
	term.repeat(pay, "already made this move")
	pay += " --reference one"
	term.killOnceSaved(pay)
	term.run(pay+" --orders-dir spare", "already made this move")
	term.run(pay, "already made this move")
	term.holds(shop, 20)
}

// A file in the place of the references stands for a disk that cannot be written, since root may write anywhere.
func TestAnotherDirectoryInPlaceOfABrokenOneDoesNotPayAgain(t *testing.T) { // bug 555
	term := startChain(t)
	shop, pay := term.shop()
	pay += " --reference one --orders-dir "
	term.run(pay + "used; mv used/references aside; mkdir fresh; touch used/references fresh/references")
	term.fail(pay+"used", "sent nothing")
	term.fail(pay+"fresh", "sent nothing")
	term.fail(pay+"treasury.key/below", "sent nothing", "name another directory")
	term.run(pay+"sound", "already made this move")
	term.holds(shop, 10)
}

func TestAReferenceMakesOneMoveWhateverDirectoryIsNamed(t *testing.T) { // bug 556
	term := startChain(t)
	shop, pay := term.shopAndTwoDirectories()
	pay += " --reference one"
	term.run(pay, "Saved in block")
	for _, flag := range []string{
		"--orders-dir treasury.key.orders/references/*", "--key two/key", "--orders-dir new", "--orders-dir new --anew", "--key two/key --orders-dir treasury.key.orders",
	} {
		term.run(pay+" "+flag, "already made this move")
	}
	term.holds(shop, 11)
}

func TestAnOrderInADirectoryThatWasNamedRefusesAPlainRetry(t *testing.T) { // bug 558
	term := startChain(t)
	shop, pay := term.shop()
	term.killOnceSaved(pay + " --orders-dir named")
	term.repeat(pay)
	term.repeat("mv named aside; " + pay)
	term.repeat(pay+" --orders-dir aside", "already made this move")
	term.holds(shop, 10)
	term.another(pay)
	term.holds(shop, 20)
}

func TestAReferenceMakesOneMoveThoughTheHomeAndTheDirectoryAreBothNew(t *testing.T) { // bug 559
	term := startChain(t)
	shop, pay := term.shop()
	pay += " --reference one"
	id := anID.FindString(term.run(pay, "Saved in block"))
	term.run("XDG_STATE_HOME=$PWD/elsewhere "+pay+" --orders-dir other", "already made this move, as "+id)
	term.run(inNewBox+pay, "already made this move, as "+id)
	term.fail(inNewBox+"kestrel pay "+shop+" 10.01 --reference one", "already that of another move", id)
	term.holds(shop, 10)
}

func TestRetriesThatOverlapWithAnOrderEachLeaveNoneForTheNextPayment(t *testing.T) { // bug 575
	term := startChain(t)
	shop, pay := term.shop()
	term.killTwo(pay, true, "--anew --orders-dir a", "--anew --orders-dir b")
	older := term.startHeld(pay+" --orders-dir a", "/Move")
	term.repeat(pay + " --orders-dir c")
	newer := term.startHeld(pay+" --orders-dir b", "/Status")
	older.lose("already made this move")
	newer.lose("already made this move")
	term.repeat(pay + " --orders-dir c")
	term.holds(shop, 20)
	term.another(pay + " --orders-dir a")
	term.holds(shop, 30)
	term.another(pay + " --orders-dir b")
	term.holds(shop, 40)
}

func TestFailedOrdersInTwoDirectoriesAreEachReplacedOnce(t *testing.T) { // bug 576
	term := startChainWith(t, withLifetimeToOutwait)
	shop, pay := term.shop()
	term.killTwo(pay, false, "--anew --orders-dir a", "--anew --orders-dir b")
	term.awaitBlocks(lifetimeToOutwait/2 + 1)
	term.run("cp -a a copy")
	term.run(pay+" --anew --orders-dir a", "signed again with the same reference", "Saved in block")
	term.repeat(pay+" --anew --orders-dir copy", "already made this move") // Its order has been replaced already.
	term.run(pay+" --anew --orders-dir b", "makes another", "Saved in block")
	term.holds(shop, 20)
}

// No call comes between the deletion and the exit, so the test leaves the files as a kill before it does, and as one after it does.
func TestAJobThatIsKilledAroundTheDeletionOfItsOrderPaysOnce(t *testing.T) { // bug 577
	term := startChain(t)
	shop, pay := term.shop()
	term.killOnceSaved(pay + " --orders-dir a")
	term.repeat(pay + " --orders-dir b")
	term.run("rm a/*.json")
	term.repeat(pay + " --orders-dir b")
	term.repeat(pay + " --orders-dir a")
	term.holds(shop, 10)
}
