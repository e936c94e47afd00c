package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// example is a program of examples/, which runs in a terminal's directory and logs to the file "log" there.
type example struct {
	*terminal
	program string
	flags   []string
}

func startExample(t *testing.T, name string, flags ...string) *example {
	needs.Time(t)
	program := filepath.Join(t.TempDir(), name)
	buildIn(t, ".", "go build -o "+program+" "+module+"examples/"+name)
	term := startChainWith(t, func(p *setup.Plan) {
		withAssets(t)(p)
		p.Constants.UnbondBlocks = 10
	})
	return &example{term, program, append(flags, "-chain", term.run("kestrel status --json | jq -r .chain"))}
}

func (e *example) live() (kill func()) {
	log, err := os.OpenFile(filepath.Join(e.dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(e.t, err)
	defer log.Close()
	cmd := exec.CommandContext(e.ctx, e.program, e.flags...)
	cmd.Dir, cmd.Env, cmd.Stderr = e.dir, e.env, log
	must(e.t, cmd.Start())
	return func() { _, _ = cmd.Process.Kill(), cmd.Wait() } // What it has done is judged by its files.
}

// killAtRandom gives the program a few short lives.
func (e *example) killAtRandom() {
	for range 4 {
		kill := e.live()
		time.Sleep(rand.N(200 * time.Millisecond))
		kill()
	}
}

// runUntil lets the program run until a shell's condition holds.
func (e *example) runUntil(condition string) {
	e.t.Helper()
	defer e.live()()
	e.run("until " + condition + " >/dev/null; do (( SECONDS < 60 )) || { tail log books*; exit 1; }; sleep 0.1; done")
}

func TestTheExampleExchangeDealsInOneAssetAlone(t *testing.T) {
	x := startExample(t, "exchange", "-asset", "EUR")
	shared, payer, bob, payee := x.newKey("shared"), x.newKey("exchange"), x.newKey("bob"), x.newKey("payee")
	x.flags = append(x.flags, "-shared", shared)
	x.run(fmt.Sprintf("kestrel pay %s 50; kestrel pay %[1]s 100 --asset EUR; kestrel pay %s 1 --asset EUR", payer, payee))
	withdrawal := func(cents int) string {
		return fmt.Sprintf(`{"Customer": "ann", "To": %q, "Amount": %d}`, payee, cents)
	}
	x.run(fmt.Sprintf(`echo '{"Withdrawals": {"dollars": %s}}' > requests.json`, withdrawal(7)))
	x.run(fmt.Sprintf(`echo '{"Addresses": {"bob": %q}, "Withdrawals": {"a": %s, "b": %s, "too much": %s}}' > requests.EUR.json`, bob, withdrawal(2_50), withdrawal(11_00), withdrawal(90_00)))
	for _, send := range []string{"pay", "deposit --to", "transfer", "withdraw --wait --to"} {
		for _, sum := range []string{"100", "100 --asset JPY", "5 --asset EUR"} {
			x.run(fmt.Sprintf("kestrel %s %s %s --tag ann; kestrel %[1]s %[4]s %[3]s", send, shared, sum, bob))
		}
		x.killAtRandom()
	}
	x.runUntil(`jq -e '.Credited == {ann: 2000, bob: 2000} and .Debited == {ann: 1350} and .Paid == {a: true, b: true}' books.EUR.json`)
	x.run("kestrel balance "+payee+"; ! test -e books.json", "Ledger   $0.00", "14.50 EUR on the ledger")

	x.run(`jq '.Asset[.Asset | keys[] | select(ascii_downcase == "decimals")] = 3' books.EUR.json > other; mv other books.EUR.json`)
	x.fail(x.program+" "+strings.Join(x.flags, " "), "these books are in the asset")
}

func TestTheExampleIssuerMintsAndBurnsOnceHoweverItIsKilled(t *testing.T) {
	s := startExample(t, "issuer", "-asset", "WETH")
	issuer, ann := s.newKey("issuer"), s.newKey("ann")
	s.run("kestrel pay " + issuer + " 50; kestrel asset propose w.json --list WETH:8 --issuer " + issuer + "; kestrel asset sign w.json --key authority.key; kestrel asset announce w.json")
	s.fail(s.program+" "+strings.Join(s.flags, " "), "no feed of its mints")
	s.run("for verb in mint burn; do kestrel asset $verb 0.00000001 --asset WETH --key issuer.key; done")
	locks := `"dust": {"To": "` + ann + `", "Wei": 9999999999}, "negative": {"To": "` + ann + `", "Wei": -10000000000}, "nobody": {"Wei": 10000000000}`
	lock := func(id string) {
		locks += fmt.Sprintf(`, %q: {"To": %q, "Wei": 21234567891234567891}`, id, ann)
		s.run("echo '{" + locks + "}' > new; mv new locks.json")
	}
	for _, id := range []string{"a", "b", "cafe\u0301", "d"} {
		lock(id)
		s.killAtRandom()
	}
	s.runUntil("jq -e '.Minted | length == 5' books.json") // The first opened its account.
	s.run("kestrel pay " + ann + " 5; kestrel pay " + issuer + " 1 --asset WETH --key ann.key; kestrel pay " + issuer + " 3 --asset EUR --tag 0xann")
	for range 4 {
		s.run("kestrel pay " + issuer + " 0.5 --asset WETH --tag 0xann --key ann.key --anew")
		s.killAtRandom()
	}
	for range 2 {
		s.runUntil(`jq -e '[.Releases[]] == [range(4) | {To: "0xann", Wei: 5e17}] and .Due == {} and (.Minted | length) == 5' books.json`)
		s.run("kestrel asset show WETH; kestrel balance "+ann, "Supply   82.93827156 WETH", "81.93827156 WETH on the ledger")
		s.run("rm books.json")
	}

	restore := s.backUp()
	lock("undone")
	s.runUntil("jq -e '.Minted | length == 6' books.json")
	restore()
	s.runUntil("grep 'a person must compare' log")
}

func TestTheExampleIssuerMintsNoLockAgainUnderANewKey(t *testing.T) { // bug 3762
	s := startExample(t, "issuer", "-asset", "ETH")
	heir, ann := s.newKey("heir"), s.newKey("ann")
	s.run(`cp $KESTREL_KEY issuer.key; echo '{"a": {"To": "` + ann + `", "Wei": 1000000000000000000}}' > locks.json`)
	s.runUntil("jq -e '.Minted | length == 1' books.json")
	s.run(fmt.Sprintf(`kestrel pay %s 50; kestrel pay %[1]s 1 --asset ETH; cp heir.key issuer.key
		kestrel asset propose h.json --change ETH --issuer %[1]s; kestrel asset sign h.json --key authority.key; kestrel asset announce h.json
		until [[ $(kestrel asset show ETH --json | jq .minting) == true ]]; do sleep 0.1; done`, heir))
	s.runUntil("{ grep 'first issuer' log || jq -e '.Minted | length == 2' books.json; }")
	s.run("kestrel balance "+ann+" --asset ETH", "Ledger   1.00000000 ETH")
}

func TestTheExamplePoolTradesTwoAssetsAndGivesAllBack(t *testing.T) {
	needs.Program(t, appbuild.Compiler)
	source, err := filepath.Abs("../../examples/swap/pool.c")
	must(t, err)
	term := startWithAssets(t)
	call := "kestrel call --anew --app " + term.run("cp "+source+" .; kestrel app build pool.c >/dev/null; kestrel app deploy pool.app --json | jq -r .id") + " "
	ann := term.newKey("ann")
	hers := call + "--key ann.key "
	term.run(fmt.Sprintf("kestrel pay %s 20; kestrel transfer %[1]s 300 --asset EUR; kestrel transfer %[1]s 1 --asset ETH", ann))

	// The product of these two reserves and a trade is far beyond 64 bits.
	term.fail(call+"--limit 1 2 100", "first put one asset in")
	term.run(call + "--asset ETH --limit 1000 --payee-asset EUR 2 100000000000")
	term.fail(call+"3 1", "put both assets in first")
	term.run(call + "--asset EUR --limit 900000 2 90000000; " + call + "3 100000000000")
	term.fail(call+"--asset JPY --limit 900 --payee-asset ETH 1 900 1", "does not deal in that asset")
	term.fail(call+"--limit 9 2 900", "does not deal in that asset")
	term.fail(hers+"--asset EUR --limit 100 1 10000 1", "does not deal in that asset")
	term.fail(hers+"--asset EUR --limit 100 --payee-asset EUR 1 10000 1", "payee of the other asset")
	term.fail(hers+"--asset EUR --limit 100 --payee-asset ETH 1 10000 11076551", "price is too high")
	term.run(hers+"--asset EUR --limit 100 --payee-asset ETH 1 10000 11076550; kestrel balance "+ann, "200.00 EUR in Kestrel", "1.11076550 ETH in Kestrel")

	// She joins with more ETH than matches her euros, and leaves with a unit less of each.
	term.run(hers + "--asset EUR --limit 200 2 20000; " + hers + "--asset ETH --limit 1 2 100000000; " + hers + "3 22219753")
	term.fail(hers+"4 22219754", "too few shares")
	out := func(call, shares string) string {
		return fmt.Sprintf("%s 4 %s; %[1]s --payee-asset EUR 5; %[1]s --payee-asset ETH 5; ", call, shares)
	}
	term.run(out(hers, "22219753")+"kestrel balance "+ann, "199.99 EUR in Kestrel", "1.11076549 ETH in Kestrel")
	term.fail(hers+"--payee-asset EUR 5", "none of that asset aside")
	term.run(out(call, "100000000000")+"kestrel balance", "999,800.01 EUR in Kestrel", "999,998.88923451 ETH in Kestrel")
}

func TestALockThatCannotBeReadHoldsUpNoOther(t *testing.T) { // bug 5036
	s := startExample(t, "issuer", "-asset", "ETH")
	ann := s.newKey("ann")
	s.run(fmt.Sprintf(`cp $KESTREL_KEY issuer.key
		echo '{"mistyped": {"To": "%[1]sq", "Wei": 1}, "no sum": {"To": "%[1]s", "Wei": "x"}, "sound": {"To": "%[1]s", "Wei": 1000000000000000000}}' > locks.json`, ann))
	s.runUntil("grep -q address log")
	s.run("cat log", "lock mistyped: ", "lock no sum: ")
	s.run("kestrel balance "+ann+" --asset ETH", "Ledger   1.00000000 ETH")
}
