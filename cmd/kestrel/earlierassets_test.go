package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// buildIn runs a script in the last release's source.
func buildIn(t *testing.T, source, script string) {
	t.Helper()
	build := exec.Command("bash", "-eo", "pipefail", "-c", script)
	build.Dir = source
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

// sendEuros gives an address 777.77 EUR in each way that there is, and returns the ids of the moves.
func (term *terminal) sendEuros(to string) []string {
	return strings.Fields(term.run(fmt.Sprintf(`for way in "pay %[1]s" "transfer %[1]s" "deposit --to %[1]s" "withdraw --wait --to %[1]s" "asset mint --to %[1]s"; do
		kestrel $way 777.77 --asset EUR --tag ann --json | jq -rs '.[0].id'
	done`, to)))
}

// TestTheLastReleasesExchangeAndClientsCreditNoEuros has the last release's programs read a chain on which euros have been sent to them.
func TestTheLastReleasesExchangeAndClientsCreditNoEuros(t *testing.T) {
	needs.Time(t)
	source := needs.Source(t, needs.BeforeAssets)
	buildIn(t, source, "go build -buildvcs=false -trimpath -o . ./cmd/kestrel ./examples/exchange")
	x := &exchangeTrial{program: filepath.Join(source, "exchange"), credited: map[string]uint64{}, debited: map[string]uint64{}}
	x.terminal = startChainWith(t, withAssets(t))
	x.env = append(x.env, "old="+filepath.Join(source, "kestrel"), "chain="+x.run("kestrel status --json | jq -r .chain"))
	x.open()
	ann := x.requests.Addresses["ann"]
	ids := x.sendEuros(ann.String())
	x.send(chain.Transfer{To: ann, Amount: 3_00}) // Once this is credited, the euros have been passed over.
	x.credited["ann"] += 3_00
	x.withdraw("ann")
	x.expectBooks()

	// Only a receipt may have the figure, and then under names that the old program gives no meaning.
	script := fmt.Sprintf("for who in %s $(kestrel key show %s); do for form in '' --json; do $old balance $who $form; $old feed $who $form; $old status --account $who $form; done; $old feed $who --csv; done\n", ann, setup.TreasuryKey)
	for _, id := range ids {
		script += fmt.Sprintf("$old status %s; kestrel receipt %[1]s --out r.json >/dev/null; $old verify r.json --chain $chain | grep -v '^  \\(paid_\\)\\?amount '\n", id)
	}
	if said := x.run(script, "Ledger   $100.00", "Kestrel  $3.00", "asset_paid"); strings.Contains(said, "$777") || strings.Contains(said, "777.77") || strings.Contains(said, "dollars ") {
		t.Errorf("the old program says:\n%s", said)
	}
	x.run("$old feed "+ann.String()+" --json | jq -s 'map(.received | tonumber) | add'", "10300")
	x.run("$old feed --json | jq -s 'map(.move | select(.kind | test(\"asset\")) | .amount | tonumber) | [length, add]' -c", "[4,0]") // The withdrawal was free, so it is not there.
	x.run("kestrel receipt $(kestrel key show $KESTREL_KEY) --asset EUR --out held.json")
	x.fail("$old verify held.json --chain $chain", "proof does not give its balance")

	x.run("kestrel withdraw 5 --asset EUR --reference invoice")
	x.fail("$old withdraw 5 --reference invoice", "finish this order with the release that made it")
	x.fail("$old withdraw 5 --reference invoice --orders-dir elsewhere", "already that of another move")
	x.expectOldTypeScript(source, ann.String(), ids)
}

// expectOldTypeScript builds the old package with today's tools, if sdk/check has installed those.
func (x *exchangeTrial) expectOldTypeScript(source, address string, ids []string) {
	modules, err := filepath.Abs("../../sdk/node_modules")
	must(x.t, err)
	if _, err := os.Stat(modules); err != nil {
		x.t.Skip("the rest needs sdk/check to have run")
	}
	must(x.t, os.Symlink(modules, filepath.Join(source, "sdk", "node_modules")))
	buildIn(x.t, source, "sdk/node_modules/.bin/esbuild sdk/src/index.ts --bundle --format=esm --outfile="+filepath.Join(x.dir, "old.mjs"))
	program, err := filepath.Abs("testdata/dollars-only.mjs")
	must(x.t, err)
	x.run(fmt.Sprintf("cp %s .; node dollars-only.mjs %s %s", program, address, strings.Join(ids, " ")), "credited 10300, moves 0, receipts 0, refusals 3")
}
