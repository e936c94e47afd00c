package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// rollout is an operator who follows "Rolling one out" in the runbook, while a user keeps withdrawing.
type rollout struct {
	*terminal
	saved []string // the ids of the withdrawals so far
}

func (r *rollout) withdraw() {
	var w struct{ ID string }
	must(r.t, json.Unmarshal([]byte(r.run("kestrel withdraw 1 --anew --json")), &w))
	r.saved = append(r.saved, w.ID)
}

// expectAllPaid asks each replica alone about every withdrawal, and about the escrow, which would show a second payout.
func (r *rollout) expectAllPaid() {
	r.withdraw()
	for i, d := range r.chain.Replicas {
		r.run(fmt.Sprint("kestrel safe-to-stop --wait ", (i+1)%len(r.chain.Replicas)+1)) // so that d is whole
		for _, id := range r.saved {
			r.run(fmt.Sprintf("kestrel status %s --wait --json --replicas %s", id, d.API), "STAGE_PAID")
		}
		r.run("kestrel status --replicas "+d.API, fmt.Sprintf("Escrow   $999,%03d.00", 1000-len(r.saved)))
	}
}

// oneAtATime gives each replica a program.
func (r *rollout) oneAtATime(program string) {
	for i, d := range r.chain.Replicas {
		r.run(fmt.Sprint("kestrel safe-to-stop --wait ", i+1))
		must(r.t, d.Stop())
		r.withdraw()
		d.Program = program
		must(r.t, r.chain.Start(r.ctx, []*cluster.Daemon{d}))
	}
}

// allAtOnce stops the replicas before the validators, and starts them after, so that no validator is ever absent.
func (r *rollout) allAtOnce(program string) {
	r.withdraw()
	for _, d := range slices.Concat(r.chain.Replicas, r.chain.Validators) {
		must(r.t, d.Stop())
		d.Program = program
	}
	must(r.t, r.chain.Validators[0].Start())
	must(r.t, r.chain.Start(r.ctx, r.chain.Replicas))
	r.expectAllPaid()
}

// refuses is a script in which the program will not start, says why, and leaves the blocks and the log as they were.
func refuses(why string) string {
	return `sums() { find data/archive/blocks data/log -type f | sort | xargs cksum; }
		before=$(sums)
		if said=$(timeout 60 $program replica --config config.toml 2>&1); then exit 1; fi
		grep '` + why + `' <<<$said || { echo "$said"; exit 1; }
		test "$before" = "$(sums)"
	`
}

// foundWith has a program found a chain of five replicas, and run every daemon. It is also the terminal's kestrel.
func foundWith(t *testing.T, program, flags string) *rollout {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute) // It only ends a test that is stuck.
	t.Cleanup(cancel)
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	take := func(count int) string {
		addrs, err := ports.Take(count)
		must(t, err)
		return strings.Join(addrs, ",")
	}
	dir := t.TempDir()
	r := &rollout{terminal: &terminal{t: t, ctx: ctx, dir: dir, env: append(os.Environ(),
		"PATH="+filepath.Dir(program)+string(os.PathListSeparator)+os.Getenv("PATH"), "XDG_STATE_HOME="+t.TempDir(), "KESTREL_KEY="+setup.TreasuryKey,
		"KESTREL_REPLICAS="+take(5), "KESTREL_SEAT_PORTS="+take(5), "KESTREL_WATCHERS="+take(1), "KESTREL_PROVIDERS="+take(1), "witnesses="+take(3),
	)}}
	r.run(fmt.Sprintf(`kestrel init --dir . %s --funds 1000000 --peers %s --validators %s --twins %s \
		--replicas $KESTREL_REPLICAS --watchers $KESTREL_WATCHERS --providers $KESTREL_PROVIDERS \
		--set block_time=100ms`, flags, take(5), take(1), take(1)))
	var err error
	r.chain, err = cluster.Open(dir)
	must(t, err)
	for _, d := range r.chain.Daemons() {
		d.Program = program
	}
	t.Cleanup(func() { must(t, r.chain.Stop()) })
	must(t, r.chain.Start(ctx, r.chain.Daemons()))
	return r
}

// keepWithdrawing has another user withdraw again and again, until the function that it returns is called.
// The money is the treasury's, so expectAllPaid accounts for it.
func (r *rollout) keepWithdrawing(name string) (stop func()) {
	to := r.run(`to=$(kestrel key new ` + name + `.key); kestrel pay $to 1 >/dev/null; echo $to`)
	ctx, cancel := context.WithCancel(r.ctx)
	var user sync.WaitGroup
	var saved []string
	user.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			id, said, err := r.try(fmt.Sprintf("kestrel withdraw 1 --to %s --reference %s-%d --orders-dir load --json | jq -r .id", to, name, len(saved)))
			if err != nil {
				r.t.Errorf("a withdrawal failed during the upgrade: %v\n%s", err, said)
				return
			}
			saved = append(saved, id)
		}
	})
	r.t.Cleanup(func() { cancel(); user.Wait() })
	return func() {
		cancel()
		user.Wait()
		r.t.Logf("%d withdrawals were saved meanwhile", len(saved))
		r.saved = append(r.saved, saved...)
	}
}

// moveToEdition5 follows the runbook's page of that name, while another user withdraws. A continuous chain gets the kernel.
func (r *rollout) moveToEdition5(preset chain.Preset) {
	flags, shown := "--set rules=5", []string{"rules goes from 0 to 5"}
	if preset == chain.Continuous {
		r.fail("kestrel amend propose a.json --kernel --set window=51", "window must be at least")
		flags, shown = "--kernel", []string{"rules goes from 4 to 5", "window goes from 50 to 67"}
	}
	stop := r.keepWithdrawing("amending")
	r.run("kestrel amend propose a.json " + flags)
	r.run("kestrel amend show a.json | tee a.txt", shown...)
	r.run("kestrel amend sign a.json --key authority.key; kestrel amend announce a.json")
	r.run(`until [ "$(kestrel status --json | jq -r .constants.rules)" = 5 ]; do sleep 0.1; done`)
	stop()
	if preset == chain.Continuous {
		changed := r.run(`sed -nE '/^ *rules /d; s/^ *([a-z_]+) goes from .* to ([0-9]+)\.$/"\1=\2"/p' a.txt | paste -sd,`)
		r.restart(r.chain.Providers[0], fmt.Sprintf(`approved_guests = [%s]\napproved_constants = [%s]\n`, r.run("jq .terms.guest a.json"), changed))
		must(r.t, os.WriteFile(filepath.Join(r.dir, "loop.app"), samples.Loop(), 0o600))
		r.fail(`kestrel call --app "$(kestrel app deploy loop.app --json | jq -r .id)" --allowance 5000 --limit 1.00`, "fuel")
		r.run("kestrel status --json | jq -e '.constants.vote_ticks | tonumber > 0'")
	}
}

func TestUpgradeKeepsTheLastReleasesScenariosLoading(t *testing.T) {
	needs.Time(t)
	files, _ := filepath.Glob(filepath.Join(needs.Source(t, needs.LastRelease), "scenarios", "*.toml"))
	if len(files) < 70 {
		t.Fatalf("found only %v", files)
	}
	for _, file := range files {
		if _, err := scenario.ReadFile(file); err != nil {
			t.Error(err)
		}
	}
}

func TestUpgradeOfAChainThatTheLastReleaseFoundedLeadsToTheNewestEdition(t *testing.T) {
	needs.Time(t)
	needs.RealClock(t)
	last := needs.Release(t, needs.LastRelease)
	present, err := os.Executable()
	must(t, err)
	const small = ` --set epoch_blocks=20 --set trace_bits=20 --set block_steps=200000 --set reserved_withdrawals=4 \
		--set window=50 --set censorship_budget=5 --set absence_budget=30 --set unbond_blocks=50`
	for name, flags := range map[string]string{
		"default":                "--witnesses $witnesses",
		string(chain.Continuous): "--preset continuous --set rules=4" + small,
		string(chain.Hourly):     "--preset hourly --set rules=0" + small,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := foundWith(t, last, flags)
			r.expectAllPaid()

			stop := r.keepWithdrawing("load")
			r.oneAtATime(present)
			for _, d := range slices.Concat(r.chain.Witnesses, r.chain.Validators, r.chain.Watchers, r.chain.Providers) {
				must(t, d.Stop())
				d.Program = present
				must(t, r.chain.Start(r.ctx, []*cluster.Daemon{d}))
			}
			stop()

			// From here on the commands are today's too, with the orders that the last release left.
			must(t, os.Symlink(present, filepath.Join(r.dir, "kestrel")))
			r.env = append(r.env, "PATH="+r.dir+string(os.PathListSeparator)+os.Getenv("PATH"))
			r.run(`kestrel withdraw 1 --to $(kestrel key show load.key) --reference load-0 --orders-dir load`) // It must pay nothing.
			r.expectAllPaid()

			if name != "default" {
				r.moveToEdition5(chain.Preset(name))
				r.expectAllPaid()
			}
			must(t, r.chain.AwaitReady(r.ctx, r.chain.Daemons()))
		})
	}
}
