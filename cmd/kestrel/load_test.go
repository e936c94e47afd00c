package main

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// These are the commands of docs/testing.md.
func TestALoadLeavesARecordThatChecks(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Users = load.Accounts(1, 1000) })
	const load = "kestrel load --genesis genesis --record run --withdrawals 100 --zipf 1.1 --overdraft 0.1 --replay 0.05"
	term.fail(load+" --seed 2", "use the seed and accounts")
	term.run(load, "98 requests saved and 5 refused")
	term.run("kestrel check run --json", `"ok":true`, `"paid":85,"rejected":10`)
	term.run("kestrel check run --dump", `{"submission":`, `{"block":`, `{"read":`)
	term.fail("rm run/observer-*; kestrel check run", "needs an observer")
}

// Cutting the observer's file stands for a load that was stopped before it had fetched the last blocks (bug 1400).
func TestAStoppedLoadsRecordIsIncompleteUntilAnotherLoadFetchesTheRest(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Users = load.Accounts(1, 1000) })
	const load = "kestrel load --genesis genesis --record run --withdrawals 10"
	term.run(load + " && truncate --size $(($(cat run/observer-* | wc -c) / 2)) run/observer-*")
	term.fail("kestrel check run", "the record is incomplete")
	term.run(load+" && kestrel check run --json", `"ok":true`, `"unjudged":0`, `"paid":20`)
}

func TestTwoLoadsShareTheUsersAndComeThroughGateways(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Users = load.Accounts(1, 1000) })
	const load = "kestrel load --genesis genesis --for 1s --per-s 100 --gateways 2 --own-share 0.2 --each-once --overdraft 0.1 --replay 0.05 --bad-signature 0.05 --parts 2"
	term.run(load+" --part 0 --record first & "+load+" --part 1 --record second && wait $!", "91 requests saved and 10 refused", "100.00% of the valid")
	term.run("kestrel check first --json", `"ok":true`, `"bad_signature":5`)
	term.run("kestrel check second --json", `"ok":true`, `"bad_signature":5`)
}

func TestLoadAndAttackJoinAPrunedChain(t *testing.T) {
	needs.Time(t)
	term := startChainOver(t, setup.Layout{Retention: applied.Retention(time.Second)}, func(p *setup.Plan) {
		p.Constants.BlockTime, p.Constants.MoveLifetime = chain.Duration(50*time.Millisecond), 40
		p.Constants.Window, p.Constants.AbsenceBudget = 60, 40
		p.Users, p.Others = load.Accounts(1, 1000), attack.Plan{Seed: 1, Dishonest: 1}.Accounts(p.Constants)
	})
	const load = "kestrel load --genesis genesis --record run --withdrawals 10"
	for _, node := range term.chain.Replicas {
		c, err := client.Dial([]string{node.API})
		must(t, err)
		defer c.Close()
		for pruned := false; !pruned; {
			status, err := c.Replica(term.ctx)
			must(t, err)
			pruned = status.GetDisk().GetFloor() > 1
			if !pruned {
				term.run(load, "saved and 0 refused")
			}
		}
	}
	term.fail("kestrel attack --genesis genesis --epoch 1", "epoch 1 is decided already")
	term.run("kestrel attack --genesis genesis --start after_honest & sleep 1; "+load+"; wait $!",
		"saved and 0 refused", "made 1 false claims", "no lie was confirmed")
}
