package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
	last := needs.Release(t, needs.LastRelease)
	present, err := os.Executable()
	must(t, err)
	cmd := exec.CommandContext(t.Context(), last, "drill", "../../scenarios/roll.toml", "--roll-to", present, "--out", t.TempDir(), "--json")
	cmd.Stderr = t.Output()
	text, err := cmd.Output()
	must(t, err)
	var report drill.Report
	must(t, json.Unmarshal(text, &report))
	t.Logf("the longest gap between blocks was %d ms", report.BlockGapMaxMs)
}

// format is where the source gives a version: a file, and a pattern for all that comes just before the number.
type format struct{ file, before string }

// buildRelease builds this program with some of its versions raised by one. It stands for a release that is yet to come.
func buildRelease(t *testing.T, formats []format) (program string) {
	dir, replace := t.TempDir(), map[string]string{}
	for i, f := range formats {
		path, err := filepath.Abs(filepath.Join("../../internal", f.file))
		must(t, err)
		source, err := os.ReadFile(path)
		must(t, err)
		pattern := regexp.MustCompile(`(` + f.before + `)(\d+)`)
		if !pattern.Match(source) {
			t.Fatalf("%s has no version after %s", f.file, f.before)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must(t, os.WriteFile(replace[path], pattern.ReplaceAll(source, []byte("$1 1 + $2")), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	program = filepath.Join(dir, "kestrel")
	if out, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("building a release: %v\n%s", err, out)
	}
	return program
}

func TestAValidatorAndAWatcherThatAreTooOldSaySoAndWaitForTheirUpgrade(t *testing.T) {
	needs.Time(t)
	later := buildRelease(t, []format{{"../chain/edition.go", `KnownRules = `}})
	r := &rollout{terminal: startChainWith(t, func(p *setup.Plan) { p.Constants.UnbondBlocks = 100 })}
	r.oneAtATime(later)
	r.expectAllPaid()
	r.run(fmt.Sprintf("%s amend propose a.json --set rules=%d; %[1]s amend sign a.json --key authority.key; %[1]s amend announce a.json --wait", later, chain.KnownRules+1))
	old := append(r.chain.Validators[:1:1], r.chain.Watchers[0])
	for _, d := range old {
		r.run(fmt.Sprintf("until grep -q 'knows rules %d' %s; do sleep 0.1; done", chain.KnownRules+1, d.Log))
	}

	r.expectAllPaid() // This closes the last epoch of the old rules.
	r.withdraw()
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
