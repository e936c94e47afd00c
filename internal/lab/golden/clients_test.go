package golden

import (
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestGoldenFilesOfUsersProgramsAreTakenUp(t *testing.T) {
	needs.Time(t)
	forEach(t, []Release{SwapOfEdition4, BuiltInOfEdition4, Default}, func(t *testing.T, s Stored) {
		r := open(t, s, program(t))
		r.startAll()
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Watchers)))
		r.expectBooksGoOn()
		r.expectOrderIsFound()
		r.expectTypeScriptGoesOn()
	})
}

// tool is a user's program that finds the chain by the environment.
func (r *running) tool(dir, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.ctx, program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, r.t.Output(), r.t.Output()
	cmd.Env = append(os.Environ(), "KESTREL_REPLICAS="+strings.Join(cluster.Addrs(r.Replicas), ","), "KESTREL_WATCHERS="+r.Watchers[0].API)
	return cmd
}

func (r *running) readJSON(name string, into any) {
	text, err := os.ReadFile(r.Path(name))
	must(r.t, err)
	must(r.t, json.Unmarshal(text, into))
}

// expectBooksGoOn starts today's exchange on the stored books. Their cursor is from before each outage and restore.
func (r *running) expectBooksGoOn() {
	program := filepath.Join(r.t.TempDir(), "exchange")
	must(r.t, r.tool(".", "go", "build", "-o", program, "../../../examples/exchange").Run())
	shared := r.run("key", "show", "user/shared.key")
	exchange := r.tool(r.Path("exchange"), program, "-key", "../cluster/treasury.key", "-shared", shared, "-chain", r.Chain.String())
	must(r.t, exchange.Start())
	defer func() { _, _ = exchange.Process.Kill(), exchange.Wait() }() // It ends only by a signal.

	r.run("transfer", shared, "2", "--tag", "alice")
	r.run("pay", shared, "1", "--tag", "bob")
	var books struct{ Credited map[string]uint64 }
	r.await("Bob's credit", func() bool {
		r.readJSON("exchange/books.json", &books)
		return books.Credited["bob"] > 0
	})
	if want := map[string]uint64{"alice": 7_00, "bob": 1_00}; !maps.Equal(books.Credited, want) {
		r.t.Errorf("the books have the credits %v, and not %v", books.Credited, want)
	}
}

// expectOrderIsFound has the Go client send the order that the TypeScript client stored.
func (r *running) expectOrderIsFound() {
	var order client.Order
	var stored struct{ ID chain.MoveID }
	r.readJSON("user/typescript.order", &order)
	r.readJSON("user/typescript.order", &stored)
	secret, err := client.ReadKey(r.Path("user/user.key"))
	must(r.t, err)
	if receipt, err := r.ledger.SendOrder(r.ctx, secret, order); err != nil || receipt.ID != stored.ID || receipt.Height > r.Height {
		r.t.Errorf("the order %s, sent again, gives %+v and the error %v", stored.ID, receipt, err)
	}
}

func (r *running) expectTypeScriptGoesOn() {
	node, esbuild := needs.Program(r.t, "node"), needs.Program(r.t, "../../../sdk/node_modules/.bin/esbuild")
	must(r.t, r.tool(".", esbuild, "testdata/client.mjs", "--bundle", "--format=esm", "--platform=node", "--log-level=warning", "--outdir="+r.Dir, "--out-extension:.js=.mjs").Run())
	must(r.t, r.tool(r.Dir, node, "client.mjs").Run())
	var payee chain.Key
	must(r.t, payee.UnmarshalText([]byte(r.run("key", "show", "user/typescript.key"))))
	r.expectBalances(map[chain.Key]uint64{payee: 16_00}) // It was opened with $1, and paid $13 and $2.
}
