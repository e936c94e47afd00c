package main

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

var anID = regexp.MustCompile(`\b[0-9a-f]{64}\b`)

func TestASlipOfTheHandLosesNoMoney(t *testing.T) {
	term := startChain(t)
	alice := term.run("kestrel key new alice.key", "kes1")
	mistyped := alice[:20] + map[bool]string{true: "p", false: "q"}[alice[20] == 'q'] + alice[21:]
	term.fail("kestrel pay "+mistyped+" 5", "a character is wrong")
	term.fail("kestrel withdraw 5 --to "+mistyped, "a character is wrong")
	term.fail("kestrel pay "+chain.Key{}.String()+" 5", "unsafe_key")
	term.fail("kestrel pay "+alice+" 1.005", "at most two places")
	term.fail("kestrel unbond 0", "the least amount is 0.01")
	term.run("kestrel balance", "Ledger   $1,000,000.00")

	term.run("kestrel pay "+alice+" 0100", "a payment of $100.00 to "+alice)
	term.run("kestrel balance "+alice, "Ledger   $100.00")
}

func TestEveryMoveIsFoundByItsIDWithItsVerdict(t *testing.T) {
	term := startChain(t)
	alice := term.run("kestrel key new alice.key")
	payment := anID.FindString(term.run("kestrel pay " + alice + " 5"))
	term.run("kestrel status "+payment, "a payment of $5.00 to "+alice, "It is final")

	// With no watcher named, the command does not wait for a verdict, or make one up.
	good := anID.FindString(term.run("kestrel transfer "+alice+" 7 --watchers=", "Whether Kestrel accepted it is not known"))
	term.run("kestrel status --wait "+good, "a transfer of $7.00", "Kestrel accepted it. Its epoch, 1, is confirmed")

	out, complaint, err := term.try("kestrel transfer $(kestrel key show treasury.key) 7.01 --key alice.key --force")
	if err == nil || !strings.Contains(out, "held less than the amount") || !strings.Contains(complaint, "rejected: overdraft") {
		t.Fatalf("an overdrawn transfer: %v\n%s\n%s", err, out, complaint)
	}
	term.fail("kestrel status --wait --json "+anID.FindString(out), `"rejection":"overdraft","confirmed":true`)
	term.run("kestrel status "+good, "Kestrel accepted it") // from a file, by now
	term.fail("kestrel status "+strings.Repeat("0", 64), "may still be saved")
}

// lossyLink is the address of a replica as seen through a link that loses every
// answer to Submit, and the request too unless it delivers.
func (term *terminal) lossyLink(delivers bool) string {
	return term.link("/Submit", func(_ http.ResponseWriter, r *http.Request, replica http.Handler) {
		if delivers {
			replica.ServeHTTP(httptest.NewRecorder(), r)
		}
		_, _ = io.Copy(io.Discard, r.Body) // only then does the server notice that the caller has gone
		<-r.Context().Done()
	})
}

// link is the address of a replica as seen through a link that leaves the calls of one method to handle.
func (term *terminal) link(method string, handle func(w http.ResponseWriter, r *http.Request, replica http.Handler)) string {
	target, err := url.Parse(client.URL(term.chain.Replicas[0].API))
	must(term.t, err)
	replica := httputil.NewSingleHostReverseProxy(target)
	link := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, method) {
			replica.ServeHTTP(w, r)
			return
		}
		handle(w, r, replica)
	}))
	link.Start()
	term.t.Cleanup(link.Close)
	return link.Listener.Addr().String()
}

// interrupt kills a command once it has printed its move's id, and the shell
// condition holds for that $id.
func (term *terminal) interrupt(command, condition string) string {
	term.t.Helper()
	return term.run(fmt.Sprintf(`: >out; %s >>out &
		until id=$(grep -oP 'with id \K\w+' out) && %s >/dev/null; do sleep 0.05; done
		kill -9 $!; wait $! || echo $id`, command, condition))
}

func TestACommandThatIsRunAgainMakesNoSecondMove(t *testing.T) {
	term := startChain(t)
	alice := term.run("kestrel key new alice.key")
	pay := "kestrel pay " + alice + " 10"

	id := term.interrupt(pay+" --replicas "+term.lossyLink(true), "kestrel status $id")
	term.repeat(pay, "already made this move, as "+id, "Saved in block")
	term.run("kestrel balance "+alice, "Ledger   $10.00")

	pay += " --after " + id
	term.interrupt(pay+" --replicas "+term.lossyLink(false), "true")
	term.run("kestrel pay " + alice + " 0.50") // another move leaves it be
	id = anID.FindString(term.run(pay, "It is sent again with the same reference", "Saved in block"))
	term.run("kestrel balance "+alice, "Ledger   $20.50")

	// A refused move could be replayed after a top-up, so it too is sent again.
	term.fail("kestrel deposit 25 --key alice.key", "no_funds")
	pay = "kestrel pay " + alice + " 10"
	first := term.startHeld(pay+" --after "+id, "/Submit")
	term.run(pay+" --anew", "This one makes another") // at once, and two moves, as is asked for
	first.finish("Saved in block")
	term.run("kestrel deposit 25 --key alice.key", "sent again with the same reference", "Saved in block")
	term.run("kestrel balance "+alice, "Ledger   $15.49")
	term.run("test -z $(find *.orders -name '*.json')")

	term.run("echo rubbish >treasury.key.orders/" + id + ".json")
	term.fail(pay, "sent nothing", "it is damaged")
	term.fail(pay+" --orders-dir treasury.key/x", "sent nothing")
}

func TestAnOrderThatHasExpiredIsSignedAgainAndPaidOnce(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.MoveLifetime = 60 })
	shop, pay := term.shop()
	id := term.killUnheard(pay)
	term.awaitBlocks(31)
	term.killOnceSaved(pay)
	term.repeat(pay, "already made this move") // The file has the first expiry, and the salt of both.
	term.fail("kestrel status "+id, "no block up to")
	term.holds(shop, 10)
	term.noOrderIsLeft()
}

// typed runs a command on a terminal, at which each word of answers is typed on a line.
func typed(answers, command string) string {
	return fmt.Sprintf("printf '%%s\\n' %s | script -qec '%s' /dev/null", answers, command)
}

// A shell turns the unquoted $25.00 into 5.00.
func TestOnATerminalACommandShowsItsTermsAndAsks(t *testing.T) {
	needs.Program(t, "script")
	term := startChain(t)
	term.fail(typed("n", "kestrel withdraw $25.00"), "a withdrawal of $5.00", "your own account", "Its fee is $0.01", "Sign it? [y/N]", "sent nothing")
	term.run("kestrel status $(kestrel key show treasury.key)", "has sent no withdrawals")
	term.run(typed("y", "kestrel withdraw 25.00"), "a withdrawal of $25.00", "Sign it?", "saved at")
	if out := term.run(typed("n", "kestrel withdraw 7 --yes"), "saved at"); strings.Contains(out, "Sign it?") {
		t.Errorf("it asked in spite of --yes:\n%s", out)
	}
	term.run("kestrel status $(kestrel key show treasury.key)", "$7.00", "$25.00")
	term.fail("kestrel status 123", "neither an address nor the id")
}

func TestAQuestionComesWithItsWarningsThoughTheOutputGoesElsewhere(t *testing.T) { // bug 5326
	needs.Program(t, "script")
	term := startChain(t)
	const warning = "The recipient has no account"
	transfer := "kestrel transfer " + term.newKey("new") + " 5"
	for _, redirected := range []string{"", " >transfer.log"} {
		out := term.run(typed("n", transfer+redirected)+" || true", "Sign it? [y/N]")
		if before, _, _ := strings.Cut(out, "Sign it?"); strings.Count(before, warning) != 1 {
			t.Errorf("with %q the screen shows:\n%s", redirected, out)
		}
	}
	term.run("cat transfer.log", warning)
}

func TestAnOverdueWithdrawalSaysSoAndWhy(t *testing.T) {
	// The test waits out the promise. With blocks this quick that is 120 of them for 25 seats, and 1,380 for 200.
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.BlockTime, p.Constants.Seats = p.Constants.BlockTime/2, 25 })
	term.chain.Validators[0].Kill()
	id := anID.FindString(term.run("kestrel withdraw 25 --watchers="))
	term.run("until kestrel status --watchers= "+id+" | grep -A1 ^overdue; do sleep 0.2; done", "No validator has claimed", "no telling")
	term.run("kestrel status --mine", "saved, overdue")

	metrics := "curl -s " + term.chain.Replicas[0].API + "/metrics | grep -oP '^kestrel_ledger_payout_%s_blocks \\K.*'"
	alarming := fmt.Sprintf("(( $("+metrics+") >= $("+metrics+") ))", "wait", "promise")
	term.run("until " + alarming + "; do sleep 0.1; done")
	must(t, term.chain.Start(term.ctx, term.chain.Validators))
	term.run("kestrel status --wait "+id, "\npaid ")
	term.run("until (( $(" + fmt.Sprintf(metrics, "wait") + ") == 0 )); do sleep 0.1; done")
}

func TestAProgramThatCannotRunIsAnError(t *testing.T) {
	term := &terminal{t: t, ctx: t.Context(), dir: t.TempDir()}
	kestrel, err := os.Executable()
	must(t, err)
	for name, word := range map[string]uint32{"halts": 0x00100073, "compressed": 0x45014501} {
		text := machine.ELFSegment{Address: 0x10000, Flags: elf.PF_R | elf.PF_X, Bytes: binary.LittleEndian.AppendUint32(nil, word)}
		must(t, os.WriteFile(filepath.Join(term.dir, name), machine.BuildELF(0x10000, text), 0o600))
		term.fail(kestrel+" init --replicas 127.0.0.1:7401 --guest "+name, "no chain was founded", "given a deposit")
	}
	term.run("test ! -e cluster")
	term.run(kestrel+" machine run halts", "halted after 0 steps")
	term.fail(kestrel+" machine run compressed", "faulted after 0 steps", "needs the C extension")
	term.fail(kestrel+" machine run compressed --json", `"fault":`)
}

// A rerun draws a new id. Its owner must not be told to watch that alone, since the first order can still be saved.
func TestARerunThatStopsNamesTheOrderThatMayYetBeMade(t *testing.T) { // bug 3103
	term := startChain(t)
	_, pay := term.shop()
	id := term.interrupt(pay+" --replicas "+term.lossyLink(false), "true")
	term.fail(typed("n", pay), "sent nothing", "Order "+id)
}
