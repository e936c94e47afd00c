package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// decide has the council propose, sign and announce a move about an asset.
func (term *terminal) decide(flags string) {
	term.run("rm -f move.json; kestrel asset propose move.json " + flags +
		"; kestrel asset sign move.json --key authority.key; kestrel asset announce move.json")
}

// listPounds lists GBP, and gives the treasury 900 of it, half of them in Kestrel.
func (term *terminal) listPounds(decimals int) {
	term.decide(fmt.Sprintf("--list GBP:%d --issuer $(kestrel key show $KESTREL_KEY)", decimals))
	term.run(fmt.Sprintf("until kestrel asset mint 900 --asset GBP --reference supply%d; do sleep 0.1; done; kestrel deposit 450 --asset GBP", decimals), "accepted")
}

func TestNoRetryPaysInTheAssetThatARestoreGaveItsSymbol(t *testing.T) {
	term := startWithAssets(t)
	ann := term.newKey("ann")
	term.run("printf 'reference,to,amount\nwages," + ann + ",7\n' >rows.csv")
	pay, payout := "kestrel pay "+ann+" 5 --reference invoice --asset GBP", "kestrel payout rows.csv --asset GBP"
	restore := term.backUp()
	term.listPounds(2)
	term.run(pay + "; " + payout)
	restore()
	term.listPounds(0)
	for _, retry := range []struct{ name, command, look, paid string }{
		{"a machine that stored nothing", inNewBox + pay, "kestrel balance --watchers= --asset GBP " + ann, "Ledger   5 GBP"},
		{"a payout", payout, "kestrel status --mine --asset GBP", " 7 GBP"},
	} {
		bug := known.Bug(t, 5017)
		stdout, stderr, _ := term.try(retry.command) // A refusal would be right.
		if seen := term.run(retry.look); strings.Contains(seen, retry.paid) {
			bug.Errorf("%s has paid in the other GBP: %s", retry.name, seen)
		} else {
			t.Log(stdout, stderr, seen)
		}
	}
}

// The application pays the account whose index is the call's first word.
func TestACallThatIsSentAgainAfterARestorePaysNoStranger(t *testing.T) {
	needs.Program(t, appbuild.Compiler)
	term := startWithAssets(t)
	bug, ann, stranger := known.Bug(t, 5493), term.newKey("ann"), term.newKey("stranger")
	app := term.deployTestdata("forward")
	restore := term.backUp()
	term.run("kestrel pay " + ann + " 1")
	account, err := term.ledger().Account(term.ctx, chain.KeyOf(term.secret("ann.key")))
	must(t, err)
	call := fmt.Sprintf("kestrel call --app %s --limit 5 --reference gift %d 500", app, account.Account.Index)
	term.run(call, "accepted")
	term.run("kestrel balance "+ann, "$5.00")
	restore()
	term.run("kestrel pay " + stranger + " 1")
	stdout, stderr, _ := term.try(call) // A refusal would be right.
	if balance := term.run("kestrel balance " + stranger); strings.Contains(balance, "$5.00") {
		bug.Errorf("the stranger has her money: %s", balance)
	} else {
		t.Log(stdout, stderr, balance)
	}
}

func TestAnIssuerThatWasStoppedCannotMintAfterARestore(t *testing.T) {
	term := startWithAssets(t)
	bug := known.Bug(t, 5494)
	term.listPounds(2)
	restore := term.backUp()
	term.decide("--stop GBP")
	const mint, refusal = "kestrel asset mint 1000000 --asset GBP", "has stopped the asset's minting"
	term.fail(mint, refusal)
	restore()
	if stdout, stderr, err := term.try(mint); err == nil {
		bug.Errorf("it mints at once: %s", stdout)
	} else {
		term.expect(mint, stderr, []string{refusal})
	}
}

func TestWhatOneOfAnOwnersAddressesPaysAnotherThroughAnApplicationIsNoCredit(t *testing.T) {
	needs.Program(t, appbuild.Compiler)
	term := startWithAssets(t)
	bug, ann, bob := known.Bug(t, 5027), term.newKey("ann"), term.newKey("bob")
	term.run(fmt.Sprintf("kestrel pay %[1]s 5; kestrel transfer %[1]s 9; kestrel pay %s 1", ann, bob))
	term.run("kestrel transfer "+bob+" 2 --key ann.key", "accepted")
	term.run("kestrel call --key ann.key --app "+term.deployChanger()+" --limit 3 --payee "+bob+" 300 300", "accepted")

	watcher := client.DialWatcher(term.run("echo ${KESTREL_WATCHERS%%,*}"))
	defer watcher.Close()
	var received, credited uint64
	for request, more := (&api.FeedRequest{Key: bob}), true; more; {
		page, err := watcher.Feed(term.ctx, request)
		must(t, err)
		for _, e := range page.Events {
			received += e.Received
			credited += e.Credit(chain.KeyOf(term.secret("bob.key")), chain.KeyOf(term.secret("ann.key")))
		}
		request.Cursor, more = page.Cursor, page.More
	}
	if received == 6_00 && credited == 4_00 {
		bug.Errorf("$3 that came from the owner's other address is credited")
	} else if received != 6_00 || credited != 1_00 {
		t.Errorf("of %d cents that it has received, %d are credited", received, credited)
	}
}
