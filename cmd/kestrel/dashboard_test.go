package main

import (
	"encoding/json"
	"os"
	"regexp"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

func TestTheDashboardReadsMetricsThatExistAndEveryDaemonNamesItsBuild(t *testing.T) {
	dashboard, err := os.ReadFile("../../deploy/dashboard.json")
	if must(t, err); !json.Valid(dashboard) {
		t.Fatal("the dashboard is not JSON")
	}
	term := startChainWith(t, func(p *setup.Plan) { p.Capital = capital })
	// A counter with labels shows only once it has counted something.
	term.run("kestrel deposit 1")
	_, _ = term.ledger().Submit(term.ctx, chain.Envelope{Moves: []chain.Move{chain.Stake{}}})

	var metrics string
	for _, d := range term.chain.Daemons() {
		metrics += term.run("curl -s --retry 20 --retry-connrefused "+d.API+"/metrics", `kestrel_build_info{version="`)
	}
	term.expect("the metrics", metrics, regexp.MustCompile(`kestrel_\w+`).FindAllString(string(dashboard), -1))
}
