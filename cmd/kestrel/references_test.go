package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// Equal rows of a spreadsheet are paid in parallel, from one directory and from machines that share nothing (bug 601).
func TestAsManyPaymentsAreMadeAsCommandsExitZero(t *testing.T) {
	term := startChain(t)
	shop, pay := term.shop()
	race := func(flag string) string {
		return term.run(fmt.Sprintf(`for row in 1 2 3 4; do
				(set +e; %s >/dev/null 2>&1; echo $?) & (set +e; %s%[1]s >/dev/null 2>&1; echo $?) &
			done | sort | xargs`, pay+flag, inNewBox))
	}
	for i, c := range []struct {
		flag func() string
		want string
	}{
		{func() string { return "" }, "0 3 3 3 3 3 3 3"},
		{func() string { return " --after " + term.repeat(pay) }, "0 3 3 3 3 3 3 3"},
		{func() string { return " --reference row" }, "0 0 0 0 0 0 0 0"},
	} {
		if codes := race(c.flag()); codes != c.want {
			t.Errorf("in round %d they exit %s", i, codes)
		}
		term.holds(shop, 10*(i+1))
	}
	if codes := race(" --anew"); codes != "0 0 0 0 0 0 0 0" {
		t.Errorf("with --anew they exit %s", codes)
	}
	term.holds(shop, 110)
}

func TestExitThreeNamesTheLastEqualPaymentAndATerminalAsks(t *testing.T) {
	needs.Program(t, "script")
	term := startChain(t)
	shop, pay := term.shop()
	first := anID.FindString(term.run(pay))
	term.repeat(pay+" --json", `{"earlier":"`+first+`"}`, "--reference", "--after "+first)
	second := anID.FindString(term.run(pay + " --after " + first))
	term.repeat(inNewBox+pay, "--after "+second)
	term.repeat(inNewBox+pay+" --after "+first, "--after "+second)
	term.repeat(typed("n", pay), second, "Sign another? [y/N]")
	term.repeat(typed("y", pay+" --yes"), second)
	term.holds(shop, 20)
	term.run(typed("y", pay), second, "Sign another?", "Saved in block")
	term.repeat(pay + " --after " + second)
	term.holds(shop, 30)
	term.fail(pay+" --after "+first+" --reference one", "--after")
	term.fail(pay+` --after ""`, "--after")
}

func TestARejectedPaymentIsReplacedOnceFromAnyMachine(t *testing.T) {
	for name, flag := range map[string]string{"named": " --reference one", "unnamed": ""} {
		t.Run(name, func(t *testing.T) {
			term := startChain(t)
			alice, shop := term.run("kestrel key new alice.key"), term.run("kestrel key new shop.key")
			term.run("kestrel pay " + alice + " 5; kestrel pay " + shop + " 1")
			term.env = append(term.env, "KESTREL_KEY=alice.key")
			transfer := "kestrel transfer " + shop + " 9" + flag
			term.fail(transfer+" --force", "rejected: overdraft")
			term.run("kestrel transfer " + alice + " 100 --key treasury.key")
			term.fail(inNewBox+transfer, "sent nothing", "rejected", "--anew")
			term.fail(transfer+" --watchers=", "sent nothing", "rejected")
			id := anID.FindString(strings.SplitAfter(term.run(inNewBox+transfer+" --anew", "This is a new payment", "Kestrel accepted it"), "Sending")[1])
			if flag == "" {
				term.repeat(inNewBox+transfer, id)
				term.repeat(transfer, id)
			} else {
				term.run(inNewBox+transfer+" --anew", "already made this move, as "+id)
				term.run(transfer, "already made this move, as "+id)
				term.run(inNewBox+"kestrel status"+flag, "Move "+id, "Kestrel accepted it")
			}
			term.run("kestrel balance "+shop, "$9.00, unconfirmed")
		})
	}
}

func TestRequestsThatArePrintedForOneReferencePayOnce(t *testing.T) {
	needs.Program(t, "curl")
	term := startChain(t)
	shop, pay := term.shop()
	pay += " --reference one"
	const submit = "curl -sS ${KESTREL_REPLICAS%%,*}/kestrel.v1.Ledger/Submit --json @"
	term.fail("kestrel status --reference one", "no move with the reference")
	term.run(inNewBox + pay + " --print >a; " + inNewBox + pay + " --print >b; ! cmp a b")
	id := anID.FindString(term.run(submit+"a", `"ok"`))
	term.run(submit+"b", `"duplicate"`, id)
	term.run(pay+" --print | "+submit+"-", `"duplicate"`, id)
	term.run(pay, "already made this move, as "+id)
	term.run("kestrel status --reference one", "Move "+id, "a payment of $10.00")
	term.holds(shop, 10)
}

func TestAFileThatIsOlderThanTheLedgersMemoryStopsItsPayment(t *testing.T) {
	needs.Time(t)
	term := startPruningChain(t)
	shop, pay := term.shop()
	term.run("kestrel pay $(kestrel key new other.key) 1000")
	term.run(pay + " --reference mine; " + inNewBox + pay + " --reference theirs; " + pay + " --reference theirs")
	term.killOnceSaved(pay)
	status, err := term.ledger().Status(term.ctx)
	must(t, err)
	term.awaitFloor(status.Height)
	for _, flag := range []string{"", " --reference mine", " --reference mine --anew", " --reference theirs", " --reference theirs --print"} {
		term.repeat(pay+flag, "may have been made")
	}
	term.repeat("kestrel status --reference mine", "may have been made")       // bug 725
	term.repeat("flock treasury.key.orders/*.json "+pay, "may have been made") // An equal command has taken the file over.
	term.holds(shop, 30)
	term.run(pay+" --anew", "Saved in block")
	term.holds(shop, 40)
	term.noOrderIsLeft()
}

// asBefore is an order as release 1bacc1fe prepared it, with no reference.
func asBefore(o client.Order) client.Order {
	return client.Order{Chain: o.Chain, Sender: o.Sender, Expiry: o.Expiry, Salt: o.Salt, Move: o.Move}
}

// storeAsBefore writes an order with no reference where release 1bacc1fe would, with its note in the home.
func (term *terminal) storeAsBefore(dir, reference string, move chain.Move, send bool) string {
	secret := term.secret(setup.TreasuryKey)
	key := chain.KeyOf(secret)
	o, err := term.ledger().Prepare(term.ctx, key, move)
	must(term.t, err)
	o = asBefore(o)
	dir, payment := filepath.Join(term.dir, dir), "move-"+client.Order{Sender: key, Move: move}.ID().String()
	if reference != "" {
		name := fmt.Sprintf("%x", sha256.Sum256(append(key[:], reference...)))
		dir, payment = filepath.Join(dir, "references", name), "reference-"+name
	}
	text, err := json.Marshal(o)
	must(term.t, err)
	note := filepath.Join(term.dir, "state/kestrel/orders", key.String(), o.Chain.String()+".traces", payment+"."+o.ID().String()+".open")
	for path, text := range map[string][]byte{filepath.Join(dir, o.ID().String()+".json"): text, note: []byte(dir)} {
		must(term.t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(term.t, os.WriteFile(path, text, 0o600))
	}
	if send {
		_, err = term.ledger().SendOrder(term.ctx, secret, o)
		must(term.t, err)
	}
	return o.ID().String()
}

func TestOrdersOfEarlierReleasesAreHonoured(t *testing.T) {
	term := startChainWith(t, withLifetimeToOutwait)
	shop := term.run("kestrel key new shop.key")
	to := chain.KeyOf(term.secret("shop.key"))
	pay := func(dollars int) string { return fmt.Sprintf("kestrel pay %s %d", shop, dollars) }
	expired := term.storeAsBefore("treasury.key.orders", "", chain.Pay{To: to, Amount: 64_00}, false)

	for dollars, saved := range map[int]bool{1: true, 2: false} {
		id := term.storeAsBefore("treasury.key.orders", "", chain.Pay{To: to, Amount: uint64(dollars) * 100}, saved)
		term.repeat(pay(dollars), id)
		term.repeat(pay(dollars), id) // The ledger cannot find it by its move.
	}
	id := term.storeAsBefore("treasury.key.orders", "one", chain.Pay{To: to, Amount: 4_00}, true)
	for _, flag := range []string{"", " --anew", " --orders-dir new"} {
		term.run(pay(4)+" --reference one"+flag, "already made this move, as "+id)
	}
	term.fail(pay(5)+" --reference one", "already that of another move")
	term.run("kestrel status --reference one", "Move "+id)

	term.storeAsBefore("job", "two", chain.Pay{To: to, Amount: 8_00}, true)
	term.storeAsBefore("job", "", chain.Pay{To: to, Amount: 16_00}, true)
	term.run("rm -r job")
	term.repeat(pay(8)+" --reference two", "may have been made")
	term.repeat(pay(16), "may have been made")
	term.holds(shop, 31)

	term.awaitBlocks(lifetimeToOutwait/2 + 1)
	term.run(pay(64), expired+", which has expired unsaved", "Saved in block")
	term.repeat(pay(64))
	term.another(pay(1))
	term.holds(shop, 96)
}

func TestAnEmptyReferenceIsRefused(t *testing.T) { // bug 366
	term := startChain(t)
	pay := "kestrel pay " + term.run("kestrel key new shop.key") + " 10 "
	term.fail(pay+`--reference ""`, "it is empty")
	term.fail(pay+"--reference=", "it is empty")
}

func TestAReferenceThatIsNotUTF8IsRefused(t *testing.T) { // bug 446
	term := startChain(t)
	pay := "kestrel pay " + term.run("kestrel key new shop.key") + " 10 --reference "
	term.fail(pay+`"$(printf 'M\374ller')"`, "not UTF-8")
	term.run(pay+"Müller", "Saved in block")
}
