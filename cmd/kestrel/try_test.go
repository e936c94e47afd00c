package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestACallTakesItsFuelAndItsRoomFromADryRun(t *testing.T) {
	term := startKernel(t)
	swap := term.run(`kestrel app deploy swap.app --cells 0 --json | jq -r .id`)
	loop := term.run(`kestrel app deploy loop.app --json | jq -r .id`)
	call := `kestrel call --app ` + swap + ` --limit 10.00 1 1000 0 `

	term.run(call+`--dry-run`, "would accept it", "Result: 999", "would pay $10.00", "8 cells of storage, of which 8 must be bought")
	term.run(`kestrel read --app `+swap+` 0 16`, "0 0")
	term.fail(call+`--cells 0 --reference cramped`, "no_room")
	term.fail(call+`--cells 8 --allowance 5000 --reference short`, "out_of_fuel", "Its fuel ran out at")
	term.run(call+`--reference enough`, "Result: 999")
	term.run(call+`--reference enough`, "Result: 999") // Its dry run now needs less, and it is still the same call.
	term.run(`kestrel read --app `+swap+` 0 16 --json | jq -r .holds`, "1000")

	// The least allowance that a dry run gives is exact.
	sell := `kestrel call --app ` + swap + ` 2 500 0 `
	least := term.run(sell + `--dry-run --json | jq -r .allowance`)
	term.fail(sell+`--reference less --allowance $((`+least+` - 1))`, "out_of_fuel")
	term.run(sell+`--reference least --allowance `+least, "Result: 500")

	term.fail(`kestrel call --app `+loop+` --dry-run`, "would be rejected: out_of_fuel")
	term.fail(`kestrel call --app `+loop, "out_of_fuel")
	term.fail(`kestrel call --app $(printf %064d 1)`, "no application")
	term.fail(`kestrel read 0`, "name the application with --app")
	term.fail(`kestrel read --app $(printf %064d 1) 0`, "no application")
}

func TestFeedsShowWhatAnApplicationPaysAndCallsShowItsEvents(t *testing.T) {
	needs.Program(t, appbuild.Compiler)
	term := startKernel(t)
	must(t, os.WriteFile(filepath.Join(term.dir, "tip.c"), []byte(`#include "kestrel.h"
		static enum status on_call(const struct call *call) {
			kestrel_emit(call->words[0], call->limit, call->height > 0, call->time > 0);
			return debit(call->from, call->limit) == ACCEPTED ? credit(call->words[0], call->limit) : OVERDRAFT;
		}`), 0o600))
	app := term.run(`kestrel app build tip.c >/dev/null && kestrel app deploy tip.app --json | jq -r .id`)
	waiter := term.run(`kestrel key new waiter.key --json | jq -r .key`)
	term.run(`kestrel pay ` + waiter + ` 1.00`)
	index := term.run(`curl -sS --json '{"key": "` + waiter + `"}' "${KESTREL_REPLICAS%%,*}/kestrel.v1.Ledger/Account" | jq -r .account.index`)
	term.fail(`kestrel call --app `+app+` --limit 7.00 $((`+index+` + 1))`, "invalid")
	term.run(`kestrel call --app `+app+` --limit 7.00 `+index, "Event: "+index+" 700 1 1")
	term.run(`kestrel feed --key waiter.key`, "+$7.00", "by application "+app)
	term.run(`! kestrel feed --key waiter.key --json | grep words`) // A stranger's feed has no events.
	event := "event [" + index + " 700 1 1]"
	term.run(`kestrel feed`, event)
	term.run(`kestrel app events `+app, event, "Calls with events: 1.")
	term.run(`kestrel app events `+app+` --after $(kestrel app events `+app+` --json | jq -r .cursor)`, "Calls with events: 0.")
	term.fail(`kestrel app events $(printf %064d 1)`, "no application")
	term.run(`kestrel receipt `+app+` --out deployed.json >/dev/null && jq -r .statement.app deployed.json`, app)
	term.run(`kestrel withdraw --key waiter.key 7.00 --wait`, "The money is in the recipient's account")
}

// The application is cheap to call once, and dear ever after.
func TestTheRetryOfACallReportsItWhateverADryRunNowSays(t *testing.T) { // bug 3122
	needs.Program(t, appbuild.Compiler)
	term := startKernel(t)
	must(t, os.WriteFile(filepath.Join(term.dir, "dear.c"), []byte(`#include "kestrel.h"
		static enum status on_call(const struct call *call) {
			for (volatile uint64_t i = 0; i < 10000 * scratch[0]; i++);
			return answer(++scratch[0]);
		}`), 0o600))
	call := `kestrel call --app ` + term.run(`kestrel app build dear.c >/dev/null && kestrel app deploy dear.app --json | jq -r .id`)
	term.run(call+` --reference first`, "Result: 1")
	term.run(call+` --reference first`, "Result: 1")
	term.run(`curl -sS --json "$(`+call+` --reference first --print)" "${KESTREL_REPLICAS%%,*}/kestrel.v1.Ledger/Submit"`, "duplicate")
	term.fail(call+` --reference second`, "sent nothing", "needs much fuel")
	term.run(call+` --reference second --allowance 8000000`, "Result: 2")
}
