package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// startKernel starts a chain with the guest and the constants of a new devnet. Its directory has swap.app and loop.app.
func startKernel(t *testing.T) *terminal {
	term := startChainWith(t, func(p *setup.Plan) {
		devnet, err := new(devnetCmd).planNew()
		must(t, err)
		p.Constants, p.Guest, p.Capital = devnet.Constants, devnet.Guest, 1000_00
	})
	must(t, os.WriteFile(filepath.Join(term.dir, "swap.app"), samples.Swap(), 0o600))
	must(t, os.WriteFile(filepath.Join(term.dir, "loop.app"), samples.Loop(), 0o600))
	return term
}

func TestAnyoneDeploysAndAnApplicationThatLoopsCostsItsCallerOnlyTheFee(t *testing.T) {
	term := startKernel(t)
	swap := term.run(`kestrel app deploy swap.app --json | jq -r .id`)
	loop := term.run(`kestrel app deploy loop.app --json | jq -r .id`)
	term.run(`kestrel call --app `+swap+` --limit 10.00 1 1000 0`, "Result: 999")
	term.fail(`kestrel call --app `+swap+` --limit 9.99 1 1000 0`, "rejected")
	term.fail(`kestrel call --app `+loop+` --limit 500.00 --allowance 1000000`, "rejected")
	term.run(`kestrel call --app `+swap+` 2 999 0`, "Result: 999")
	// The swap has kept a cent, and the loop nothing.
	term.run(`kestrel withdraw 25.00 --fast`, "has arrived")
	term.run(`kestrel withdraw 999974.99 --wait`, "The money is in the recipient's account")
	term.fail(`kestrel withdraw 0.01 --force --wait`, "overdraft")
	term.run(`kestrel feed`, "deploy", "call       -$10.00", "call       +$9.99")
}

func TestADeploymentAndItsRoomArePaidOnce(t *testing.T) {
	term := startKernel(t)
	app := term.run(`kestrel app deploy swap.app --cells 40 --reference v1 --json | jq -r .id`)
	term.run(`kestrel app deploy swap.app --cells 40 --reference v1 --json --orders-dir elsewhere | jq -r .id`, app)
	term.fail(`kestrel app deploy loop.app --reference v1`, "v1")
	term.fail(`kestrel app deploy swap.app --cells 41 --max-room-fee 1.00`, "--max-room-fee allows $1.00")
	term.fail(`kestrel app deploy kestrel`, "cannot be deployed")
	for range 2 {
		term.run(`kestrel app room ` + app + ` 2 --reference more`)
	}
	// A second try of a call may have another estimate of its fuel and its room.
	term.run(`kestrel call --app `+app+` --limit 1.00 --cells 3 --reference buy 1 100 0`, "Result: 99")
	term.run(`kestrel call --app `+app+` --limit 1.00 --allowance 50000 --reference buy 1 100 0`, "Result: 99")
	term.run(`kestrel app show `+app, "is number 1", "room for 45 cells")
	term.run(`kestrel feed | grep -c ' call '`, "1")
	term.fail(`kestrel call 1 100 0`, "needs --app")
}

func TestTheLargestImageIsDeployedWithCurl(t *testing.T) {
	term := startKernel(t)
	must(t, os.WriteFile(filepath.Join(term.dir, "large.app"), appfile.Image{Code: make([]byte, abi.MaxImage-8)}.File(), 0o600))
	term.run(`kestrel app deploy large.app --print | curl -sS --json @- ${KESTREL_REPLICAS%%,*}/kestrel.v1.Ledger/Submit | jq -r '.receipts[0].reason'`, "ok")
	term.fail(`echo >>large.app; kestrel app deploy large.app`, "too large")
}

func TestAnAmendmentOfAKernelChainKeepsItsApplications(t *testing.T) {
	term := startKernel(t)
	app := term.run(`kestrel app deploy swap.app --json | jq -r .id`)
	term.run(`kestrel call --app `+app+` --limit 10.00 1 1000 0`, "Result: 999")
	term.fail(`kestrel amend propose a.json --built-in-guest`, "kernel")
	term.fail(`kestrel amend propose a.json --set block_fuel=0`, "kernel")
	term.run(`kestrel amend propose a.json --kernel --set window=110 --set dormant_ticks=110 --set record_epochs=200`, "block_fuel goes from", "keeps all")
	term.run(`kestrel amend sign a.json --key authority.key; kestrel amend announce a.json --wait`)
	term.run(`kestrel withdraw 1 --wait; kestrel status --json | jq -r .constants.window`, "110")
	term.run(`kestrel call --app `+app+` 2 999 0`, "Result: 999")
	term.run(`kestrel withdraw 2 --wait`)
}

func TestADevnetHasTheKernelUnlessItsFlagsAskForWhatTheKernelCannotDo(t *testing.T) {
	for name, c := range map[string]struct {
		flags  chainFlags
		kernel bool
	}{
		"no flags":        {chainFlags{}, true},
		"a longer window": {chainFlags{Set: map[string]string{"window": "200"}}, true},
		"--no-kernel":     {chainFlags{Kernel: new(false)}, false},
		"a guest":         {chainFlags{guestFlag: guestFlag{guest.ELF()}}, false},
		"hourly":          {chainFlags{presetFlag: presetFlag{chain.Hourly}}, false},
		"older rules":     {chainFlags{Set: map[string]string{"rules": "4"}}, false},
		"a short history": {chainFlags{Set: map[string]string{"trace_bits": "16"}}, false},
	} {
		plan, err := (&devnetCmd{chainFlags: c.flags}).planNew()
		if err != nil || plan.Constants.Kernel() != c.kernel || bytes.Equal(plan.Guest, guest.Kernel()) != c.kernel {
			t.Errorf("with %s it has %+v: %v", name, plan.Constants, err)
		}
	}
	if _, err := (&devnetCmd{chainFlags: chainFlags{Kernel: new(true), presetFlag: presetFlag{chain.Hourly}}}).planNew(); err == nil {
		t.Error("--kernel gave way to --preset hourly")
	}
}

func TestTheKernelDoesNotTakeOverMoneyThatAnEarlierGuestMade(t *testing.T) {
	faulty := guesttest.Faulty(t, abi.RefundContract)
	term := startChainWith(t, func(p *setup.Plan) {
		p.Constants.TraceBits, p.Constants.UnbondBlocks, p.Constants.Rules = 22, 10, chain.DefaultRules
		p.Constants, p.Guest = chain.Continuous.Fill(p.Constants), faulty
	})
	const enact = `kestrel amend sign $f --key authority.key; kestrel amend announce $f --wait; kestrel withdraw 1 --anew --wait`
	term.run(fmt.Sprintf(`kestrel call --argument 500 --seed %d`, guesttest.Mint))
	term.fail(`kestrel amend propose a.json --kernel`, "only the built-in guest")
	term.run(`f=plain.json; kestrel amend propose $f --built-in-guest; ` + enact)
	term.fail(`kestrel amend propose a.json --kernel`, "owes more than the escrow holds, by $5.00")
	term.fail(`env -u KESTREL_WATCHERS kestrel amend propose a.json --kernel`, "name a watcher")

	term.run(`kestrel pay escrow 5.00`)
	term.run(`f=a.json; until kestrel amend propose $f --kernel; do sleep 0.2; done; ` + enact)
	must(t, os.WriteFile(filepath.Join(term.dir, "swap.app"), samples.Swap(), 0o600))
	term.run(`kestrel call --app $(kestrel app deploy swap.app --json | jq -r .id) --limit 10.00 1 1000 0`, "Result: 999")
	term.run(`kestrel withdraw 2 --wait`, "The money is in the recipient's account")
}
