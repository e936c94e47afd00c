package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// These tests are about whoever starts a command, and whether they learn how it ended.

// The command ends while timeout is paused. Then timeout gets the alarm that its own timer would send, and reports a failure.
func TestACommandWhoseTimeRunsOutAsItExitsPaysOnce(t *testing.T) {
	// Its retry has no --anew, since that would ask for another payment.
	for name, command := range map[string]string{
		"TERM": "timeout 100 $pay", "KILL": "timeout -s KILL 100 $pay", "foreground": "timeout --foreground 100 $pay", "anew": "timeout 100 $pay --anew",
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop := term.run("kestrel key new shop.key")
			try := strings.Replace(command, "$pay", "kestrel pay "+shop+" 10", 1)
			retry := strings.TrimSuffix(try, " --anew")
			first := term.startHeld("sh -c 'echo $$ >pid; exec "+try+"' || "+retry, "/Submit")
			term.run(`kill -STOP $(cat pid); until grep -q '^State:.T' /proc/$(cat pid)/status; do sleep 0.01; done`)
			first.release()
			term.run(`pid=$(cat pid); until grep -qs '^State:.Z' $(grep -ls "^PPid:.$pid$" /proc/[0-9]*/status); do sleep 0.01; done
				kill -ALRM $pid; kill -CONT $pid`)
			first.lose()
			term.run("kestrel balance "+shop, "Ledger   $10.00")

			// Payments that are meant are all made, though each follows the last at once.
			for range 3 {
				term.another(retry)
			}
			term.run("kestrel balance "+shop, "Ledger   $40.00")
		})
	}
}

// As above, but the order's file has a second name, as it does if the try that made it was killed before it had deleted its draft (bug 187).
func TestACommandWhoseTimeRunsOutPaysOnceThoughItsOrderHasASecondName(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	try := "timeout 100 kestrel pay " + shop + " 10"
	first := term.startHeld("sh -c 'echo $$ >pid; exec "+try+"' || "+try, "/Submit")
	term.run("ln treasury.key.orders/*.json treasury.key.orders/1.tmp")
	term.run(`kill -STOP $(cat pid); until grep -q '^State:.T' /proc/$(cat pid)/status; do sleep 0.01; done`)
	first.release()
	term.run(`pid=$(cat pid); until grep -qs '^State:.Z' $(grep -ls "^PPid:.$pid$" /proc/[0-9]*/status); do sleep 0.01; done
		kill -ALRM $pid; kill -CONT $pid`)
	first.lose()
	term.run("kestrel balance "+shop, "Ledger   $10.00")
}

// Time runs out in the same way, and the parent of timeout never waits for it (bug 149).
func TestACommandWhoseTimeRunsOutUnwaitedForPaysOnce(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	parent := term.startHeld("mkfifo line; sh -c 'echo $$ >pid; exec timeout 100 "+pay+"' & exec cat line", "/Submit")
	term.run(`kill -STOP $(cat pid); until grep -q '^State:.T' /proc/$(cat pid)/status; do sleep 0.01; done`)
	parent.release()
	term.run(`pid=$(cat pid); until grep -qs '^State:.Z' $(grep -ls "^PPid:.$pid$" /proc/[0-9]*/status); do sleep 0.01; done
		kill -ALRM $pid; kill -CONT $pid`)
	term.repeat(pay)
	term.run("kestrel balance "+shop, "Ledger   $10.00")
	term.run("echo >line")
	parent.finish()
}

// The command is run by a script, which is run by a shell. Only that shell is killed, and the first try ends before the second begins.
func TestACommandWhoseCallersCallerHasGonePaysOnce(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	first := term.startHeld("echo $$ >pid; sh -c '"+pay+"; touch ended' >first 2>&1; echo done", "/Submit")
	term.run("kill -9 $(cat pid)")
	<-first.ended
	first.release()
	term.run("until [ -e ended ]; do sleep 0.05; done")
	term.repeat(pay)
	term.run("kestrel balance "+shop, "Ledger   $10.00")
}

// The program timeout makes a process group of its own. The script above it is killed, or that script's caller is (bug 145).
func TestACommandUnderTimeoutWhoseScriptWasKilledPaysOnce(t *testing.T) {
	for name, command := range map[string]string{
		"the script":               "timeout 100 $pay",
		"the script's caller":      "sh -c 'timeout 100 $pay; true'",
		"with a shell in between":  "timeout 100 sh -c '$pay; true'",
		"with a second timeout":    "timeout 100 timeout 100 $pay",
		"the script, in its group": "timeout --foreground 100 $pay",
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop := term.run("kestrel key new shop.key")
			pay := "kestrel pay " + shop + " 10"
			try := strings.Replace(command, "$pay", pay, 1)
			// The line stays open until all that the script started has ended.
			term.run("mkfifo line")
			first := term.startHeld("echo $$ >pid; exec 3<>line; "+try+" >first 2>&1; echo done", "/Submit")
			line, err := os.Open(filepath.Join(term.run("pwd"), "line"))
			if err != nil {
				t.Fatal(err)
			}
			defer line.Close()
			term.run("kill -9 $(cat pid)")
			<-first.ended
			first.release()
			if _, err := io.ReadAll(line); err != nil {
				t.Fatal(err)
			}
			term.repeat(pay)
			term.run("kestrel balance "+shop, "Ledger   $10.00")
			term.run(strings.Replace(command, "$pay", pay+" --after "+term.repeat(pay), 1))
			term.run("kestrel balance "+shop, "Ledger   $20.00")
		})
	}
}

// A monthly job starts the rent's payment, and does not wait for it. Its shell ends before the command has begun, or after.
func TestEachPaymentThatIsLeftToRunInTheBackgroundIsMade(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --reference month-"
	for _, month := range []string{"1", "2"} {
		term.run(`setsid -w sh -c '(while kill -0 $$ 2>/dev/null; do sleep 0.01; done; exec ` + pay + month + `) &' | cat`)
	}
	term.run("kestrel balance "+shop, "Ledger   $20.00")

	for _, month := range []string{"3", "4"} {
		job := term.startHeld("rm -f go gone; (sh -c '"+pay+month+" & until [ -e go ]; do sleep 0.01; done'; touch gone) | cat", "/Submit")
		term.run("touch go; until [ -e gone ]; do sleep 0.01; done")
		job.finish("Saved in block")
	}
	term.run("kestrel balance "+shop, "Ledger   $40.00")
}

// As cron does, the job's caller waits for it only once its output is closed, and the command holds that open (bug 146).
// A job that ends well means each of its payments. One that fails or is killed is run again, and means only one.
func TestAJobThatNobodyHasWaitedForPaysWhatItMeans(t *testing.T) {
	for name, c := range map[string]struct{ under, end, want string }{
		"it ends well":                {"", "exit 0", "$20.00"},
		"it ends well, under timeout": {"timeout 100 ", "exit 0", "$20.00"},
		"it fails":                    {"", "exit 1", "$10.00"},
		"it is killed":                {"", "kill -9 $$", "$10.00"},
	} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			shop := term.run("kestrel key new shop.key")
			pay := "kestrel pay " + shop + " 10"
			// The job's parent becomes cat, which reads its output and waits for no child.
			job := term.startHeld("mkfifo output; sh -c 'echo $$ >pid; "+c.under+pay+" & until [ -e go ]; do sleep 0.01; done; "+c.end+"' >output & exec cat output", "/Submit")
			term.run("touch go; until grep -q '^State:.Z' /proc/$(cat pid)/status; do sleep 0.01; done")
			job.finish("Saved in block")
			if c.end == "exit 0" {
				term.another(pay)
			} else {
				term.repeat(pay)
			}
			term.run("kestrel balance "+shop, "Ledger   "+c.want)
		})
	}
}

// A server runs commands for a remote script, as sshd does. The script gives up on the first try,
// and no word of that reaches the server. The try ends well before the script makes its second (bug 108).
func TestACommandWhoseRemoteCallerGaveUpPaysOnce(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10"
	term.run("mkfifo line")
	server := term.startHeld("exec 3<>line; "+pay+" >&3", "/Submit")
	term.fail("timeout 0.2 grep -m1 'Saved in block' line")
	server.finish()
	term.repeat(pay)
	if balance := term.run("kestrel balance " + shop); !strings.Contains(balance, "Ledger   $10.00") {
		t.Errorf("the script heard of one payment of $10, and its recipient has:\n%s", balance)
	}
}

// A program starts a payment and ends at once, as it means to. Its second is refused aloud unless it says that it is another (bug 108).
func TestEachPaymentOfAProgramThatDoesNotWaitIsMade(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	start := func(flag, want string) {
		term.run(`setsid -w sh -c '(while kill -0 $$ 2>/dev/null; do sleep 0.01; done; exec env --default-signal `+pay+flag+`) &' 2>&1 | cat`, want)
	}
	start("", "Saved in block")
	start("", "this run sent nothing")
	start(" --anew", "Saved in block")
	term.holds(shop, 20)
}

// The two histories of bug 108 need no guess if the caller names its payments.
func TestPaymentsWithReferencesAreEachMadeOnceWhateverTheirCallersHear(t *testing.T) {
	term := startChain(t)
	shop := term.run("kestrel key new shop.key")
	pay := "kestrel pay " + shop + " 10 --reference "
	term.run("mkfifo line")
	server := term.startHeld("exec 3<>line; "+pay+"rent-1 >&3", "/Submit")
	term.fail("timeout 0.2 grep -m1 'Saved in block' line")
	server.finish()
	for _, retry := range []string{pay + "rent-1", pay + "rent-1 --anew", "timeout 100 " + pay + "rent-1"} {
		term.run(retry, "already made this move", "another reference")
	}
	term.run("kestrel balance "+shop, "Ledger   $10.00")

	for _, month := range []string{"2", "3", "3"} {
		term.run(`setsid -w sh -c '(while kill -0 $$ 2>/dev/null; do sleep 0.01; done; exec env --default-signal ` + pay + `rent-` + month + `) &' | cat`)
	}
	term.run("kestrel balance "+shop, "Ledger   $30.00")

	// Commands with one reference overlap, before the order is made or after. One of them asks for another move.
	for i, method := range []string{"/Status", "/Submit"} {
		reference := fmt.Sprint("overlap-", i)
		first := term.startHeld(pay+reference, method)
		term.run(pay+reference+" --anew", "Saved in block")
		term.fail("kestrel pay "+shop+" 11 --reference "+reference, "already that of another move")
		first.finish("Saved in block")
	}
	term.run("kestrel pay " + shop + " 10") // A payment without a reference is none of those.
	term.run("kestrel balance "+shop, "Ledger   $60.00")
}
