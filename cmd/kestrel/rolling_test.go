package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/drill"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// The last release plays the drill, so its clients make the load, and its checker judges the blocks.
func TestUpgradeOfEachNodeDuringADisputeKeepsEveryPromise(t *testing.T) {
	needs.Time(t)
	needs.RealClock(t)
	present, err := os.Executable()
	must(t, err)
	rollDuringADispute(t, needs.Release(t, needs.LastRelease), present)
}

// rollDuringADispute has one program play a drill, in which each of its nodes moves to another.
func rollDuringADispute(t *testing.T, from, to string) {
	cmd := exec.CommandContext(t.Context(), from, "drill", "../../scenarios/roll.toml", "--roll-to", to, "--out", t.TempDir(), "--json")
	cmd.Stderr = t.Output()
	text, err := cmd.Output()
	must(t, err)
	var report drill.Report
	must(t, json.Unmarshal(text, &report))
	t.Logf("the longest gap between blocks was %d ms", report.BlockGapMaxMs)
}

func TestAValidatorAndAWatcherThatAreTooOldSaySoAndWaitForTheirUpgrade(t *testing.T) {
	needs.Time(t)
	later := buildRelease(t, nextEdition)
	r := &rollout{terminal: startChainWith(t, func(p *setup.Plan) { p.Constants.UnbondBlocks = 100 })}
	r.oneAtATime(later)
	r.expectAllPaid()
	r.run(fmt.Sprintf("%s amend propose a.json --set rules=%d; %[1]s amend sign a.json --key authority.key; %[1]s amend announce a.json --wait", later, chain.KnownRules+1))
	old := append(r.chain.Validators[:1:1], r.chain.Watchers[0])
	for _, d := range old {
		r.run(fmt.Sprintf("until grep -q 'knows rules %d' %s; do sleep 0.1; done", chain.KnownRules+1, d.Log))
	}

	watched := r.env
	r.env = append(slices.Clip(watched), "KESTREL_WATCHERS=")
	r.expectAllPaid() // This closes the last epoch of the old rules.
	r.env = watched
	// The watcher cannot judge a move under the new rules, and the command says so.
	r.exits(4, "kestrel withdraw 1 --reference unjudged", fmt.Sprint("knows rules ", chain.KnownRules+1))
	r.saved = append(r.saved, r.run("kestrel status --reference unjudged --watchers= --json | jq -r .id"))
	r.run(`field() { kestrel status --json | jq -r .$1; }
		since=$(field amendments.since)
		until (($(field open_epoch) > since)); do sleep 0.1; done
		closed=$(field height)
		until (($(field height) > closed + 2 * $(field constants.window))); do sleep 0.1; done
		((since > 0 && $(field confirmed_epoch) == since - 1))`)
	for _, d := range old {
		r.run("curl -s "+d.URL()+"/readyz", fmt.Sprint("knows rules ", chain.KnownRules+1))
		must(t, d.Stop())
		d.Program = later
	}
	must(t, r.chain.Start(r.ctx, old))
	r.expectAllPaid()
}
