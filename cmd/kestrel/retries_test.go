package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// A liar once called the transfer rejected. Its script always passes --anew, so that an order which has failed is replaced (bug 300).
func TestAReferenceIsPaidOnceThoughALiarOnceCalledItRejected(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	liar := " --watchers " + stranger[api.MessageID](t, api.WatcherVerdictProcedure, api.NewVerdict(abi.Overdraft, 1, true), nil)
	transfer := "kestrel transfer " + shop + " 9 --anew --reference invoice-1"
	term.run("kestrel pay " + shop + " 1")
	term.fail(transfer+liar, "rejected")
	term.run(transfer, "already made this move", "Kestrel accepted it")
	// It has now been reported as made, so the liar's word is forgotten, and no watcher is needed.
	term.run(transfer+" --watchers=", "already made this move")
	term.run("kestrel balance "+shop, "$9.00, unconfirmed")
}

// Two equal payments are made side by side, and both are killed once they are saved. Their retries overlap too (bug 301).
func TestEqualPaymentsThatAreRetriedSideBySideAreEachMadeOnce(t *testing.T) {
	for name, flag := range map[string]string{"both anew": " --anew", "only the second anew": ""} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop, pay := term.shop()
			term.killTwo(pay, true, flag, "--anew")
			first := term.startHeld(pay+flag, "/Status")
			term.repeat(pay+" --anew", "already made this move")
			first.lose("already made this move")
			term.holds(shop, 20)
			term.noOrderIsLeft()
		})
	}
}

// A service manager stops all that a job has left behind, and a script's lock must be free once its
// command has ended. So a command must leave no process, even while timeout is suspended (bugs 302 and 351).
func TestACommandLeavesNoProcessAndSwallowsNoPayment(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	first := term.startHeld("exec 9>lock; echo $$ >pid; exec timeout 100 "+pay, "/Submit")
	term.run(`kill -STOP $(cat pid); until grep -q '^State:.T' /proc/$(cat pid)/status; do sleep 0.01; done`)
	first.release()
	term.run(`pid=$(cat pid); trap 'kill -CONT $pid' EXIT
		until grep -qs '^State:.Z' $(grep -ls "^PPid:.$pid$" /proc/[0-9]*/status); do sleep 0.01; done
		for fd in /proc/[0-9]*/fd/9; do test ! $fd -ef lock -o $fd = /proc/$pid/fd/9; done`)
	first.finish("Saved in block")
	term.another(pay)
	term.holds(shop, 20)
}

// Each command is killed as soon as it has deleted its order, and is run again if it had yet to exit (bug 303).
func TestACommandThatIsKilledInItsLastInstantPaysOnce(t *testing.T) {
	const payments = 20
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 1"
	term.run(pay)
	killed := 0
	for range payments {
		last := term.repeat(pay)
		if term.killAtItsDeletion("pay", shop, "1", "--after", last) {
			killed++
			term.repeat(pay + " --after " + last)
		}
	}
	t.Logf("%d of %d were killed before they could exit", killed, payments)
	term.run("kestrel balance "+shop, fmt.Sprintf("Ledger   $%d.00", 1+payments))
}

// killAtItsDeletion runs a command of the treasury's, and reports whether the kill came in time to fail it.
func (term *terminal) killAtItsDeletion(arguments ...string) bool {
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	must(term.t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, filepath.Join(term.dir, "treasury.key.orders"), unix.IN_DELETE)
	must(term.t, err)
	command := exec.CommandContext(term.ctx, filepath.Join(term.dir, "kestrel"), arguments...)
	command.Dir, command.Env = term.dir, term.env
	must(term.t, command.Start())
	names := make([]byte, 4096)
	for term.ctx.Err() == nil {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(events), Events: unix.POLLIN}}, 100)
		if ready <= 0 {
			continue
		}
		n, _ := unix.Read(events, names)
		if strings.Contains(string(names[:max(n, 0)]), ".json") {
			break
		}
	}
	_ = command.Process.Kill() // It may have exited.
	return command.Wait() != nil
}

// No link leads from any of these names to the orders, which were begun under another (bug 304).
func TestAReferenceIsPaidOnceUnderEveryNameOfItsKey(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	const unpack = `rm -rf memory; mkdir memory; cp "$KESTREL_KEY" memory/key`
	term.run(unpack + `; ln -s memory/key first.key; ln -s memory/key second.key; cp "$KESTREL_KEY" copy.key; ln "$KESTREL_KEY" hard.key`)
	pay := "kestrel pay " + shop + " 10 --reference invoice-1 --key "
	term.run(pay + "first.key")
	for _, name := range []string{"second.key", "memory/key", "copy.key", "hard.key"} {
		term.run(unpack)
		term.run(pay+name, "already made this move")
	}
	term.run("XDG_STATE_HOME=$PWD/elsewhere "+pay+"copy.key", "already made this move")
	term.run("kestrel balance "+shop, "Ledger   $10.00")
}

func TestAReferenceIsPaidOnceThoughItsOrdersMoveOrGoWithTheKey(t *testing.T) {
	term := startChain(t)
	other := term.anotherChain()
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --reference invoice-1 --key "
	term.run(`mkdir one; cp "$KESTREL_KEY" one/key; ` + pay + "one/key")
	term.run("mv one two; "+pay+"two/key", "already made this move")
	term.run(`cp "$KESTREL_KEY" copy.key; `+pay+"copy.key", "already made this move")
	term.run(`rm -r two; mkdir two; cp "$KESTREL_KEY" two/key`)
	for range 2 {
		term.run(pay+"two/key", "already made this move")
	}
	term.run("kestrel balance "+shop, "Ledger   $10.00")
	term.run(`rm -r two/key.orders; `+pay+"two/key --watchers= --replicas "+other, "Sending", "Saved in block") // The reference was used on the first chain alone.
}

func TestTheFirstCommandsOfTwoCopiesOfAKeyPayOnceThoughTheyOverlap(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --reference invoice-1"
	term.run(`cp "$KESTREL_KEY" copy.key`)
	first := term.startHeld(pay+" || "+pay, "/Status")
	term.run(pay + " --key copy.key")
	first.finish("already made this move")
	term.run("kestrel balance "+shop, "Ledger   $10.00")
}
