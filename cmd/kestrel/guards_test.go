package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// Alice has nothing on the ledger, so an overdraft that was sent would spend the one withdrawal that she can make (bug 614).
func TestAScriptsOverdraftIsNotSent(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.EpochBlocks, p.Constants.TraceBits = 5000, 22 })
	alice := term.run("kestrel key new alice.key")
	term.run("kestrel pay " + alice + " 0.01; kestrel transfer " + alice + " 7.01; kestrel transfer " + alice + " 1 --key alice.key")
	term.fail("kestrel withdraw 70 --key alice.key", "sent nothing", "this is an overdraft", "--force")
	term.fail("kestrel transfer "+alice+" 70 --key alice.key", "sent nothing", "this is an overdraft")
	term.run("kestrel status "+alice, "has sent no withdrawals")

	// A retry finds its payment, though that has taken the money.
	term.run("kestrel withdraw 7 --key alice.key --reference one --wait", "The money is in the recipient's account")
	term.run("kestrel withdraw 7 --key alice.key --reference one --orders-dir new", "already made this move")
	term.fail("kestrel withdraw 2000000 --force", "Warning: this is an overdraft", "rejected: overdraft")
}

func TestAnUnbondThatGivesUpTheSeatSaysSoAndAsks(t *testing.T) { // bug 607
	needs.Program(t, "script")
	term := startChain(t)
	term.run("kestrel bond 100001; kestrel unbond 1")
	term.fail("kestrel unbond 0.01", "sent nothing", "gives up your seat", "--force")
	term.fail(typed("n", "kestrel unbond 0.01"), "gives up your seat", "Sign it?", "sent nothing")
	term.run("kestrel balance", "Stake    $100,000.00")
	term.run(typed("y", "kestrel unbond 0.01"), "gives up your seat", "Saved in block")
	term.run("kestrel bond; kestrel unbond", "gives up your seat", "Saved in block")
	term.run("kestrel balance --json", `"stake":0`)
}

func TestADepositIsRefusedDuringAnAlarmButItsRetryIsReported(t *testing.T) { // bug 603
	term := startChain(t)
	alarmed := stranger[api.WatcherStatusRequest](t, api.WatcherStatusProcedure, &api.WatcherStatus{Alarm: "a false claim has won"}, nil)
	term.run("kestrel deposit 5 --reference one")
	for _, flag := range []string{" --watchers $KESTREL_WATCHERS,", " --providers "} {
		term.fail("kestrel deposit 7 --force"+flag+alarmed, "sent nothing", "a false claim has won")
	}
	term.run("kestrel deposit 5 --reference one --providers "+alarmed, "already made this move")
	term.run("kestrel balance", "$1,000,005.00, unconfirmed")
}

// A spreadsheet on Windows ends its rows with a carriage return, and its editors begin a file with a byte order mark (bug 613).
func TestArgumentsAndKeysAreReadAsPeopleSaveThem(t *testing.T) {
	term := startChain(t)
	shop, me := term.run("kestrel key new shop.key"), term.run("kestrel key show $KESTREL_KEY")
	term.run(`printf '\xef\xbb\xbf%s\t$1,000.50\r\n' ` + shop + ` >rows; IFS=$'\t' read -r to amount <rows; kestrel pay "$to" "$amount"`)
	term.run(`KESTREL_REPLICAS="${KESTREL_REPLICAS//,/, }," KESTREL_WATCHERS=" $KESTREL_WATCHERS"$'\r' kestrel balance " `+shop+`"`, "Ledger   $1,000.50", "Kestrel  $0.00")
	term.run(`kestrel withdraw 1 --wait --to `+shop+`$'\r'`, "to "+shop, "The money is in the recipient's account")
	for _, save := range []string{`sed 's/$/\r/; s/^/\xef\xbb\xbf/'`, "iconv -t UTF-16", "tr a-f A-F"} {
		term.run("umask 077; "+save+" <$KESTREL_KEY >saved.key; kestrel key show saved.key", me)
	}
	term.fail("umask 077; echo "+me+" >address.key; kestrel withdraw 1 --key address.key", "holds an address")
	term.fail("kestrel pay "+shop+" '1 000'", "is not an amount")
}
