package main

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/setup"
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
			term.fail(pay+" --orders-dir "+dir, "finish that with --orders-dir "+term.run("realpath two/key.orders")+", or delete")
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

// leaveTwoOrders makes equal payments side by side in the directories a and b, and kills both commands before they have sent anything.
func leaveTwoOrders(term *terminal, pay string) {
	term.run(`for dir in a b; do
			` + pay + " --anew --orders-dir $dir --replicas " + term.lossyLink(false) + ` >$dir.said &
			pids="${pids:-} $!"
			until grep -qs 'with id' $dir.said; do sleep 0.05; done
		done
		kill -9 $pids; wait`)
}

// saveTwoOrders is leaveTwoOrders for commands that are killed once their moves are saved.
func saveTwoOrders(term *terminal, pay string) {
	term.run(`for dir in a b; do
			` + pay + " --anew --orders-dir $dir --replicas " + term.lossyLink(true) + ` >$dir.said &
			pids="${pids:-} $!"
			until id=$(grep -soP 'with id \K\w+' $dir.said) && kestrel status $id >/dev/null; do sleep 0.05; done
		done
		kill -9 $pids; wait`)
}

func TestRetriesThatOverlapWithAnOrderEachLeaveNoneForTheNextPayment(t *testing.T) {
	bug := known.Bug(t, 575)
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	saveTwoOrders(term, pay)
	older := term.startHeld(pay+" --orders-dir a", "/Move")
	newer := term.startHeld(pay+" --orders-dir b", "/Status")
	older.finish("already made this move")
	newer.finish("already made this move")
	if said := term.run(pay + " --orders-dir a; kestrel balance " + shop); !strings.Contains(said, "Ledger   $30.00") {
		bug.Errorf("the next payment was not made: %s", said)
		return
	}
	term.run(pay+" --orders-dir b; kestrel balance "+shop, "Ledger   $40.00")
}

func TestAnOrderStaysForARefusedCommandThoughANewerOneHasAnotherOrder(t *testing.T) { // bug 575
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	saveTwoOrders(term, pay)
	older := term.startHeld(pay+" --orders-dir a", "/Move")
	term.fail(pay+" --orders-dir c", "finish that with --orders-dir")
	newer := term.startHeld(pay+" --orders-dir b", "/Move")
	older.finish("already made this move")
	newer.finish("already made this move")
	term.fail(pay+" --orders-dir c", "finish that with --orders-dir "+term.run("realpath a")+",")
	term.run(pay+" --orders-dir a; kestrel balance "+shop, "already made this move", "Ledger   $20.00")
}

func TestFailedOrdersInTwoDirectoriesAreEachReplacedOnce(t *testing.T) {
	bug := known.Bug(t, 576)
	term := startChainWith(t, func(plan *setup.Plan) { plan.Constants.MoveLifetime = 60 })
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	leaveTwoOrders(term, pay)
	term.awaitBlocks(31)
	term.fail("cp -a a copy; "+pay+" --orders-dir a", "expired unsaved", "--anew")
	said, refusal, err := term.try(pay + " --anew --orders-dir a")
	if err != nil && strings.Contains(refusal, "finish that with --orders-dir") {
		bug.Errorf("it is refused for the other failed order: %s", refusal)
		return
	}
	term.expect(pay+" --anew", said, []string{"This is a new payment", "Saved in block"})
	term.fail(pay+" --anew --orders-dir copy", "finish that with --orders-dir") // Its order has been replaced already.
	term.run(pay+" --anew --orders-dir b", "This is a new payment", "Saved in block")
	term.run("test -z $(find state -name '*.open'); kestrel balance "+shop, "Ledger   $20.00")
}

// No call comes between the two deletions, so the test cannot hold a command there. It leaves the files as such a kill does.
func TestAJobThatIsKilledBetweenItsTraceAndItsOrderPaysOnce(t *testing.T) {
	bug := known.Bug(t, 577)
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	killOnceSaved(term, pay+" --orders-dir a")
	term.run(`order=$(echo a/*.json); mv $order ${order%.json}.ending-$(cat /proc/sys/kernel/random/boot_id).json
		find state -type f \( -name '*.open' -o -path '*/claims/*' \) -delete`)
	_, _, _ = term.try(pay + " --orders-dir b") // To refuse would be right.
	if balance := term.run("kestrel balance " + shop); !strings.Contains(balance, "Ledger   $10.00") {
		bug.Errorf("it has paid twice: %s", balance)
	}
}
