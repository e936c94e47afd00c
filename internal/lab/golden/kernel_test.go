package golden

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// The first is hourly, and has the first build of the built-in guest. In the second, a stranger has written into scratch, and another guest is pending.
func TestAGoldenChainMovesToTheKernelByOneAmendment(t *testing.T) {
	needs.Time(t)
	program := program(t)
	forEach(t, []Release{Releases[0], BuiltInOfEdition4}, func(t *testing.T, s Stored) {
		r := open(t, s, program)
		r.startAll()
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers)))
		r.await("a watcher that vouches", func() bool {
			_, err := r.command("amend", "propose", "kernel.json", "--kernel", "--replace")
			return err == nil
		})
		r.run("amend", "sign", "kernel.json", "--key", "cluster/authority.key")
		r.run("amend", "announce", "kernel.json", "--wait")
		r.await("the kernel", func() bool {
			r.run("deposit", "0.01", "--anew")
			return r.status().Constants.BlockFuel > 0
		})

		must(t, os.WriteFile(r.Path("swap.app"), samples.Swap(), 0o644))
		r.run("app", "deploy", "swap.app", "--reference", "swap")
		var app struct{ ID string }
		out := r.run("app", "deploy", "swap.app", "--reference", "swap", "--json")
		must(t, json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &app))
		r.run("withdraw", "2", "--to", s.Disputed.String(), "--wait")

		// Every daemon must find the kernel and the application again, and the validator with no disk.
		for _, d := range r.Daemons() {
			d.Kill()
		}
		must(t, os.RemoveAll(r.Validators[0].Data()))
		for _, d := range r.Daemons() {
			must(t, d.Start())
		}
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers)))
		if said := r.run("call", "--app", app.ID, "--limit", "10.00", "1", "1000", "0"); !strings.Contains(said, "Result: 999") {
			t.Errorf("the first purchase gives:\n%s", said)
		}
		r.run("withdraw", "3", "--to", s.Disputed.String(), "--wait")
		r.expectWon(s.Epoch)
		r.expectBalances(map[chain.Key]uint64{s.Disputed: 46_00})
		if said, err := r.command("amend", "propose", "back.json", "--built-in-guest"); err == nil || !strings.Contains(said, "kernel") {
			t.Errorf("going back to the built-in guest gives %v:\n%s", err, said)
		}
	})
}
