package main

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// These tests are of answers that a command cannot get, and must take neither for yes nor for no.

// exits is run for a script that must end with one code.
func (term *terminal) exits(code int, script string, want ...string) {
	term.t.Helper()
	stdout, stderr, err := term.try(script)
	if exitCode(err) != code {
		term.t.Errorf("%s should exit %d: %v\n%s\n%s", script, code, err, stdout, stderr)
	} else {
		term.expect(script, stdout+stderr, want)
	}
}

// withLongEpochs leaves every verdict to the watchers.
func withLongEpochs(p *setup.Plan) {
	hourly(p)
	p.Constants.EpochBlocks, p.Constants.TraceBits = 5000, 22
}

// deafWatcher is a watcher that is cut off from the ledger, and has no verdicts.
type deafWatcher struct {
	api.UnimplementedWatcherHandler
}

func (deafWatcher) Status(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
	return &api.WatcherStatus{Why: "it hears no replica"}, nil
}

func silentWatcher(t *testing.T) string {
	_, handler := api.NewWatcherHandler(deafWatcher{})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestNoCommandSucceedsWithAMoveThatAWatcherRejects(t *testing.T) { // bug 2026
	term := startChainWith(t, withLongEpochs)
	me := term.user(10)
	transfer := "kestrel transfer " + me + " 60 --force --reference one"
	accepting := stranger[api.MessageID](t, api.WatcherVerdictProcedure, api.NewVerdict(abi.Accepted, 1, false), nil)
	for _, other := range []string{silentWatcher(t), accepting} {
		both := " --watchers $KESTREL_WATCHERS," + other
		term.exits(1, transfer+both, "rejected")
		term.exits(1, inNewBox+transfer+" --anew"+both, "sent nothing", "cannot be confirmed")
		term.exits(1, "kestrel withdraw 60 --force --reference two"+both, "rejected")
		term.exits(1, "kestrel status --reference one"+both, "overdraft")
	}
	term.run("kestrel transfer "+me+" 1 --watchers $KESTREL_WATCHERS,"+silentWatcher(t), "is not known")

	term.exits(1, `printf 'reference,to,amount\na,%s,60.00\nb,%s,1.00\n' `+me+" "+me+" >rows.csv; kestrel payout rows.csv --force", "row 2: a watcher says", "overdraft")
}

func TestAScriptCanTellThatNoWatcherAnswered(t *testing.T) { // bug 2026
	term := startChainWith(t, withLongEpochs)
	me := term.user(10)
	term.run(`printf 'reference,to,amount\na,%s,1.00\n' ` + me + " >rows.csv")
	for _, command := range []string{"kestrel withdraw 1", "kestrel transfer " + me + " 1 --reference one", "kestrel call", "kestrel payout rows.csv"} {
		term.exits(4, command+" --watchers "+silentWatcher(t), "no watcher says")
		if strings.Contains(command, "--reference") || strings.Contains(command, "payout") {
			term.exits(0, command)
		} else {
			term.repeat(command, "already made this move")
		}
	}
	term.run("kestrel withdraw 2 --watchers=", "is not known")
	term.run("until kestrel balance | grep -F '$6.00, unconfirmed'; do sleep 0.1; done")
}

func TestNothingIsDepositedWhileNoWatcherCanSayWhetherAnAlarmStands(t *testing.T) { // bug 2007
	term := startChain(t)
	deaf := silentWatcher(t)
	term.exits(1, "kestrel deposit 1 --watchers "+deaf, "nothing was deposited", "it hears no replica", "--despite-alarm")
	term.run("kestrel status --watchers "+deaf, "Unheard", "Whether an alarm stands is not known")
	term.run("kestrel balance", "Ledger   $1,000,000.00")
	term.run("kestrel deposit 1 --watchers $KESTREL_WATCHERS,"+deaf, "Unheard", "Saved in block")
	term.exits(4, "kestrel deposit 2 --despite-alarm --watchers "+deaf, "Saved in block")
}

func TestARerunThatLearnsNothingKeepsAPayoutsResults(t *testing.T) { // bug 2040
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.MoveLifetime = 60 })
	term.payroll(2)
	term.run("sed -i s/^row-2/=row/ rows.csv; kestrel payout rows.csv --wait; cp rows.results.csv first.csv")
	term.exits(1, "kestrel payout rows.csv --replicas "+silentWatcher(t))
	term.exits(0, "cmp first.csv rows.results.csv")

	term.awaitBlocks(61)
	forgetful := " --replicas " + term.forgetful(60)
	for range 2 { // A restore may have lost a forgotten row, so only its result and its why change (bug 2235).
		term.exits(3, "kestrel payout rows.csv"+forgetful, "older than the ledger's memory")
		term.exits(0, "cmp <(cut -d, -f1-4,6,7 first.csv) <(cut -d, -f1-4,6,7 rows.results.csv)")
		term.run("grep -c ',1.00,forgotten,.*an earlier run found it paid' rows.results.csv", "2")
	}
	term.exits(3, "kestrel payout rows.csv --out new.csv"+forgetful)
	term.run("grep -c ,1.00,forgotten, new.csv", "2")
}
