package main

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestAFloodOfCopiesWorksOutTheTruthAndPaysAWithdrawal(t *testing.T) {
	term := startChainWith(t, func(p *setup.Plan) { p.Others = attack.Plan{Seed: 1, Dishonest: 2}.Accounts(p.Constants) })
	must(t, term.chain.Validators[0].Stop())
	term.run(`kestrel flood --genesis genesis --how copies --hosts 1 --json >flood.json &
		trap "kill $! || true" EXIT
		kestrel withdraw 1 --wait --watchers= >/dev/null
		kill $!; wait
		jq -e '.[] | select(.port == "seats") | .backings > 0 and .questions > 0 and .replies > 0' flood.json`)
}
