package main

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"sync"
)

// These are the helpers for the tests of paying once.

// held is a command whose calls of one method are held up on their way.
type held struct {
	term    *terminal
	release func()
	ended   chan struct{}
	out     string // It is set before ended is closed, and so is err.
	err     error
}

// startHeld returns once a script's command has made the call.
func (term *terminal) startHeld(script, method string) *held {
	reached, released := make(chan struct{}), make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	h := &held{term: term, release: sync.OnceFunc(func() { close(released) }), ended: make(chan struct{})}
	link := term.link(method, func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		reach()
		<-released
		replica.ServeHTTP(w, r)
	})
	term.t.Cleanup(h.release)
	go func() {
		defer close(h.ended)
		out, complaint, err := term.try("export KESTREL_REPLICAS=" + link + "; " + script)
		h.out, h.err = out+complaint, err
	}()
	select {
	case <-reached:
	case <-term.ctx.Done():
		term.t.Fatalf("%s never called %s", script, method)
	}
	return h
}

// finish lets the calls through, and expects the command to succeed.
func (h *held) finish(want ...string) {
	h.term.t.Helper()
	h.release()
	<-h.ended
	if h.err != nil {
		h.term.t.Fatalf("the command that was held up: %v\n%s", h.err, h.out)
	}
	h.term.expect("the command that was held up", h.out, want)
}

// lose lets the calls through, and expects the command to exit 3.
func (h *held) lose(want ...string) {
	h.term.t.Helper()
	h.release()
	<-h.ended
	if exitCode(h.err) != 3 {
		h.term.t.Fatalf("the command that was held up should exit 3: %v\n%s", h.err, h.out)
	}
	h.term.expect("the command that was held up", h.out, want)
}

func exitCode(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}

// repeat is run for a script that must exit 3. It returns the id of the earlier payment.
func (term *terminal) repeat(script string, want ...string) string {
	term.t.Helper()
	stdout, stderr, err := term.try(script)
	if exitCode(err) != 3 {
		term.t.Fatalf("%s should exit 3: %v\n%s\n%s", script, err, stdout, stderr)
	}
	term.expect(script, stdout+stderr, want)
	return anID.FindString(stderr)
}

// another makes one more equal payment, in the way that exit 3 advises.
func (term *terminal) another(pay string) {
	term.t.Helper()
	term.run(pay+" --after "+term.repeat(pay, "--after "), "Saved in block")
}

// shop makes a recipient, and gives the command that pays it $10.
func (term *terminal) shop() (address, pay string) {
	address = term.run("kestrel key new shop.key")
	return address, "kestrel pay " + address + " 10"
}

// shopAndTwoDirectories is shop, but first has the key pay $1, and copies the key and its orders to two/key.
func (term *terminal) shopAndTwoDirectories() (address, pay string) {
	address, pay = term.shop()
	term.run("kestrel pay " + address + ` 1; mkdir two; cp "$KESTREL_KEY" two/key; cp -r treasury.key.orders two/key.orders`)
	return address, pay
}

// copyKey gives each job a directory that holds a copy of the key, as JOB/key.
func (term *terminal) copyKey(jobs string) {
	term.run(`for job in ` + jobs + `; do mkdir $job; cp "$KESTREL_KEY" $job/key; done`)
}

func (term *terminal) holds(address string, dollars int) {
	term.t.Helper()
	term.run("kestrel balance --watchers= "+address, fmt.Sprintf("Ledger   $%d.00", dollars))
}

func (term *terminal) noOrderIsLeft() {
	term.t.Helper()
	term.run("test -z \"$(find . -maxdepth 3 -path '*.orders/*.json')\"")
}

// killOnceSaved runs a command whose answers are lost, and kills it when its move is in a block.
func (term *terminal) killOnceSaved(command string) {
	term.t.Helper()
	term.interrupt(command+" --replicas "+term.lossyLink(true), "kestrel status $id")
}

// killUnheard runs a command whose order is lost on its way, and kills it.
func (term *terminal) killUnheard(command string) string {
	term.t.Helper()
	return term.interrupt(command+" --replicas "+term.lossyLink(false), "true")
}

// killAtItsFirstCall runs a command that gets no answer, and kills it.
func (term *terminal) killAtItsFirstCall(command string) {
	killed := term.startHeld("(echo $BASHPID >pid; exec "+command+") || true", "/Status")
	term.run("kill -9 $(cat pid)")
	killed.finish()
}

// killTwo makes equal payments side by side, with one of the flags each, and kills both commands. If the link delivers, both are saved by then.
func (term *terminal) killTwo(pay string, delivers bool, flags ...string) {
	script, link := "", term.lossyLink(delivers)
	for i, flag := range flags {
		script += fmt.Sprintf(`%s %s --replicas %s >said%d & pids="${pids:-} $!"
			until id=$(grep -soP 'with id \K\w+' said%[4]d) && { ! %t || kestrel status $id >/dev/null; }; do sleep 0.05; done
			`, pay, flag, link, i, delivers)
	}
	term.run(script + "kill -9 $pids; wait")
}

// inNewBox prefixes a command that has a copy of the key, and shares no home and no directory with any other.
const inNewBox = `box=$(mktemp -dp .); cp "$KESTREL_KEY" $box/key; HOME=$PWD/$box XDG_STATE_HOME=$PWD/$box/state KESTREL_KEY=$box/key `
