package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/load"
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
