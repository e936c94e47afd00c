package main

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// startVotingChain has one seat. Its validator runs at $V, and its twin is for the test to start at $T. $N is a free address.
func startVotingChain(t *testing.T) *terminal {
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	addrs, err := ports.Take(2)
	must(t, err)
	term := startChainOver(t, setup.Layout{WithTwins: true, Twins: addrs[:1]}, func(p *setup.Plan) {
		c := p.Constants
		c.Rules, c.Window, c.AbsenceBudget, c.Bond, p.OwnerFunds = chain.KnownRules, 100, 40, 1000_00, 100_00
		p.Constants = chain.Continuous.Fill(c)
	})
	term.env = append(term.env, "V="+term.chain.Validators[0].API, "T="+addrs[0], "N="+addrs[1], "R="+term.chain.Replicas[0].API)
	return term
}

func TestTwinsCoverForEachOtherAndTakeANewKeyWithNoRestart(t *testing.T) {
	term := startVotingChain(t)
	term.fail("kestrel safe-to-stop $V", "no twin is named")
	term.fail("kestrel safe-to-stop $V --twin $V", "the same validator")
	term.fail("kestrel safe-to-stop $V --twin $T", "its twin does not answer")
	term.fail("kestrel safe-to-stop $KESTREL_WATCHERS", "not a validator")
	term.fail("kestrel safe-to-stop 1 --twin $T", "are for a validator")

	term.run(`kestrel validator --config twin1/config.toml 2>twin.log & trap 'kill $(jobs -p)' EXIT
		kestrel safe-to-stop $V --twin $T --wait
		until curl -s $R/metrics | grep '^kestrel_ledger_seat_validators{.*} 2$'; do sleep 0.1; done
		says() { until [[ $(curl -s --json '{}' $1/kestrel.v1.Watcher/Status | jq -r .validator.$2) = $3 ]]; do sleep 0.1; done; }
		for _ in 1 2; do
			next=$(kestrel key new validator1/next.key)
			cp -p validator1/next.key twin1/
			for v in $V $T; do says $v next_key $next; done
			kestrel playing-key --key owner1.key $next
			for v in $V $T; do says $v playing_key $next; done
			for d in validator1 twin1; do mv --backup=numbered $d/next.key $d/validator.key; done
			kestrel withdraw 1 --wait --anew
		done
		kestrel safe-to-stop $T --twin $V --wait
		kestrel status --seats`, "its twin is up to date", "on time")
	term.run("kestrel withdraw 2 --wait; kestrel status", "Seats    1 of 1 on time")
}

func TestAValidatorPlaysAndStopsThoughTheReadOfItsNextKeyHangs(t *testing.T) {
	term := startVotingChain(t)
	term.chain.Validators[0].Kill()
	term.run(`mkfifo -m 600 twin1/next.key
		kestrel validator --config twin1/config.toml 2>twin.log & trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
		kestrel withdraw 1 --wait
		until curl -fs $T/readyz; do sleep 0.1; done
		kill $! && wait $!`)
}

func TestALateSeatIsShownEverywhereAndHandsOverWhenItIsBack(t *testing.T) {
	program := needs.Program(t, "chromium")
	term := startVotingChain(t)
	b, owner := openBrowser(term, program), term.run("kestrel key show owner1.key")
	term.run("kestrel withdraw 1 --wait")
	b.visit(client.URL(term.chain.Replicas[0].API) + "/")
	b.see("1 of 1 seat on time")

	term.chain.Validators[0].Kill()
	term.run("kestrel withdraw 2")
	b.see("0 of 1 seat on time", `Withdrawals wait for it. It has owed a vote for \d+ blocks`)
	term.run("kestrel status", "Seats    0 of 1 on time", owner, "It has voted up to epoch 1")
	b.click("See every seat")
	b.see("Worst first", `late\s+0 of \d+ tokens. Withdrawals wait for it.*Its bucket has been empty`) // Only a game would pass it over.
	b.shoot("seats")
	b.do(chromedp.EmulateViewport(360, 740))
	b.holds(`document.documentElement.scrollWidth <= 360`)
	b.find(owner)
	b.see("Its seat", `late\s+0 of \d+ tokens`)
	series := func(name, value string) string {
		return strings.NewReplacer("N", name, "V", value, "O", owner).Replace(`kestrel_ledger_seat_N{owner="O"} V`) + "\n"
	}
	term.run("curl -s $R/metrics", series("tokens", "0"), series("validators", "0"), series("voted_epoch", "1"))

	must(t, term.chain.Validators[0].Start())
	term.run(`until curl -s $V/metrics | grep '^kestrel_validator_tokens [1-9]'; do sleep 0.1; done`)
	successor := term.run("kestrel key show $KESTREL_KEY")
	term.run(`until kestrel join validator $R --chain $(jq -r .chain genesis/genesis.json) --owner ` + successor + ` --twin-listen $N; do sleep 0.1; done
		cmp validator/validator.key validator-twin/validator.key`)
	term.runBeside("kestrel validator --config validator-twin/config.toml")
	term.run("kestrel bond; kestrel playing-key $(kestrel key show validator/validator.key)")
	term.run("kestrel unbond --key owner1.key 2>&1", "until that one has voted")
	safeToStop := "kestrel safe-to-stop $V --successor " + successor
	term.fail(safeToStop, "until it is vacated")

	// A window of ticks must pass, and only those that follow users' moves count. Commands in turn would make one at a time.
	ledger, secret := term.ledger(), term.secret(setup.TreasuryKey)
	ctx, stop := context.WithCancel(term.ctx)
	var user sync.WaitGroup
	defer user.Wait()
	defer stop()
	user.Go(func() {
		for ctx.Err() == nil {
			if _, err := ledger.Send(ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 1}); err != nil && ctx.Err() == nil {
				t.Errorf("a withdrawal during the hand-over: %v", err)
				return
			}
		}
	})
	term.run("until "+safeToStop+"; do kestrel withdraw 1 --anew --wait >/dev/null; done",
		"its seat is vacated, and its successor has voted for the newest confirmed epoch")
}
