package golden

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// This follows docs/runbook/witnesses.md.
func TestAGoldenChainGetsWitnessesOnceItIsAmendedToEdition5(t *testing.T) {
	needs.Time(t)
	program := program(t)
	forEach(t, []Release{BuiltInOfEdition4}, func(t *testing.T, s Stored) {
		r := open(t, s, program)
		r.startAll()
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers)))
		var ports cluster.Ports
		t.Cleanup(ports.Release)
		addresses, err := ports.Take(3)
		must(t, err)
		name := []string{"witnesses", "name", strings.Join(addresses, ","), "--authority-key", "cluster/authority.key"}
		if said, err := r.command(name...); err == nil || !strings.Contains(said, "amend this one first") {
			t.Errorf("naming witnesses on edition 4 gives %v:\n%s", err, said)
		}

		r.await("a watcher that vouches", func() bool {
			said, err := r.command("amend", "propose", "five.json", "--set", "rules=5", "--set", "window=210", "--set", "dormant_ticks=210", "--replace")
			if err != nil && !strings.Contains(said, "watcher") {
				t.Fatalf("proposing gives %v:\n%s", err, said)
			}
			return err == nil
		})
		r.run("amend", "sign", "five.json", "--key", "cluster/authority.key")
		r.run("amend", "announce", "five.json", "--wait")
		r.await("edition 5, and the end of the wait that its start began", func() bool {
			r.depositACent()
			w := r.status().Witnessing
			return w != nil && w.WaitTicks == 0
		})

		r.run(name...)
		for _, own := range []string{"witness1", "witness2", "witness3"} {
			argv := []string{program, "witness", "--config", r.Path("witnesses/" + own + "/config.toml")}
			p, err := process.Start(process.Options{Argv: argv, Env: cluster.Environment(), Log: r.Path(own + ".log")})
			must(t, err)
			t.Cleanup(p.Kill)
		}
		list, err := os.ReadFile(r.Path("witnesses/" + witness.ListFile))
		must(t, err)
		for _, d := range r.Replicas {
			must(t, os.WriteFile(r.Path("cluster/"+d.Name+"/credentials/"+witness.ListFile), list, 0o644))
		}
		r.await("a witnessed block", func() bool { return r.status().Witnessing.Witnessed > 0 })

		// Nothing is pending, so no tick counts, and only the witnesses can end this wait.
		r.run("withdraw", "2", "--to", s.Disputed.String(), "--wait")
		before := r.status().Witnessing.Incarnation
		for _, d := range r.Replicas {
			d.Kill()
		}
		must(t, r.Start(r.ctx, r.Replicas))
		r.await("the end of the wait", func() bool {
			w := r.status().Witnessing
			return w.Incarnation != before && w.WaitTicks == 0
		})
		r.run("withdraw", "3", "--to", s.Disputed.String(), "--wait")
	})
}
