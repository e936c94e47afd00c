package golden

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestAGoldenClusterBecomesContinuousByOneAmendment(t *testing.T) {
	needs.Time(t)
	program := program(t)
	forEachRelease(t, func(t *testing.T, s Stored) {
		r := open(t, s, program)
		r.startAll()
		must(t, r.AwaitReady(r.ctx, r.Daemons()))
		id := r.status().Chain

		r.run("amend", "propose", "a.json", "--preset", "continuous", "--built-in-guest")
		r.run("amend", "sign", "a.json", "--key", "cluster/authority.key")
		r.run("amend", "announce", "a.json")
		if out, err := r.command("status"); err != nil || !strings.Contains(out, "becomes continuous") || !strings.Contains(out, "Amendment 1 takes effect") {
			t.Fatalf("kestrel status: %v\n%s", err, out)
		}
		r.run("amend", "announce", "a.json", "--wait")
		r.expectDefended(s.Epoch)

		// The first closes the last hourly epoch, and the second is executed by the new guest.
		r.run("withdraw", "2", "--to", s.Named.String())
		r.await("the new terms", func() bool { return r.status().Amendments.Since > 0 })
		r.run("withdraw", "3", "--to", s.Named.String())
		since := r.status().Amendments.Since
		r.await("their first epoch", func() bool { return r.status().ConfirmedEpoch >= since })

		// Every daemon must find the new terms again, and the validator with no disk.
		for _, d := range r.Daemons() {
			d.Kill()
		}
		must(t, os.RemoveAll(r.Validators[0].Data()))
		for _, d := range r.Daemons() {
			must(t, d.Start())
		}
		must(t, r.AwaitReady(r.ctx, slices.Concat(r.Replicas, r.Validators, r.Watchers)))
		// The first waits until the stored liars' seats are dormant.
		r.run("withdraw", "4", "--to", s.Named.String(), "--wait")
		last := r.status().OpenEpoch
		r.run("withdraw", "5", "--to", s.Named.String(), "--wait")
		r.expectBalances(map[chain.Key]uint64{s.Disputed: 41_00, s.Named: map[bool]uint64{false: 15_00, true: 85_00}[s.References]})

		status := r.status()
		if c := status.Constants.Chain(); status.Chain != id || !c.Pipelined() || c.Rules != chain.DefaultRules || status.Program.Contract < abi.RefundContract {
			t.Errorf("the chain is now %v", status)
		}
		answer, err := r.ledger.Epoch(r.ctx, last)
		must(t, err)
		if e := answer.Epoch; e.Confirmed-e.Closed >= status.Constants.Window {
			t.Errorf("no agreement confirmed %v", e)
		}
		r.expectAnswers("replica", r.Replicas[0], r.Replicas[2])
		r.expectAnswers("watcher", r.Watchers[0])
	})
}
