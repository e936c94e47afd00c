package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// TestMain lets the test binary stand in for kestrel, so that the tests can
// run real commands without building them.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	// A command that signs would otherwise write to the user's home.
	state, err := os.MkdirTemp("", "kestrel-state")
	if err == nil {
		defer os.RemoveAll(state)
		err = os.Setenv("XDG_STATE_HOME", state)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const treasury = 1_000_000_00

// terminal is a shell that has kestrel on its path, and a running chain of
// three replicas and a validator in its variables.
type terminal struct {
	t     *testing.T
	ctx   context.Context
	dir   string
	env   []string
	chain *cluster.Cluster
}

func startChain(t *testing.T) *terminal { return startChainWith(t, func(*setup.Plan) {}) }

// startChainWith lets the test change the chain first. With capital, it has two providers.
func startChainWith(t *testing.T, change func(*setup.Plan)) *terminal {
	return startChainOver(t, setup.Layout{}, change)
}

func startHourlyChain(t *testing.T) *terminal { return startChainWith(t, hourly) }

func startHourlyChainWith(t *testing.T, change func(*setup.Plan)) *terminal {
	return startChainWith(t, func(p *setup.Plan) {
		hourly(p)
		change(p)
	})
}

// hourly is for a test that needs an epoch to stay open, to wait out its window, or to be recorded at once.
func hourly(p *setup.Plan) { p.Constants.CloseBlocks, p.Constants.TraceBits = 0, 16 }

// firstEdition is the hourly chain that the first release founded.
func firstEdition(c *chain.Constants) { c.CloseBlocks, c.TraceBits, c.Rules = 0, 16, 0 }

// complete makes a plan the default chain, as far as its test has named no other preset, edition or guest.
func complete(p *setup.Plan) {
	if p.Constants.Continuous() {
		p.Constants = chain.Continuous.Fill(p.Constants)
	}
	if p.Guest == nil && p.Constants.Continuous() && p.Constants.Has(chain.Applications) {
		p.Constants = p.Constants.WithKernel()
	}
	p.Guest = guestFlag{p.Guest}.elfFor(p.Constants)
}

// startChainOver keeps the settings of a layout, and fills in its addresses.
func startChainOver(t *testing.T, layout setup.Layout, change func(*setup.Plan)) *terminal {
	needs.RealClock(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	addrs, err := ports.Take(13)
	must(t, err)

	c := chain.Reference()
	c.BlockTime, c.EpochBlocks, c.TraceBits = chain.Duration(100*time.Millisecond), 5, 22
	c.Rules, c.CloseBlocks = chain.DefaultRules, 1
	c.Window, c.TicksPerMove, c.CensorshipBudget, c.AbsenceBudget = 30, 1, 1, 10
	dir := t.TempDir()
	plan := setup.Plan{Name: t.Name(), Constants: c, Funds: treasury}
	change(&plan)
	complete(&plan)
	layout.Replicas, layout.Peers, layout.SeatPorts, layout.Validators, layout.Watchers = addrs[:3], addrs[3:6], addrs[6:9], addrs[9:10], addrs[10:11]
	if plan.Capital > 0 {
		layout.Providers = addrs[11:]
	}
	_, _, err = setup.Init(dir, plan, layout)
	must(t, err)
	nodes, err := cluster.Open(dir)
	must(t, err)
	t.Cleanup(func() { must(t, nodes.Stop()) })
	must(t, nodes.Start(ctx, nodes.Daemons()))

	program, err := os.Executable()
	must(t, err)
	must(t, os.Symlink(program, filepath.Join(dir, "kestrel")))
	return &terminal{t, ctx, dir, append(os.Environ(),
		"PATH="+dir+string(os.PathListSeparator)+os.Getenv("PATH"), "XDG_STATE_HOME="+filepath.Join(dir, "state"),
		"KESTREL_REPLICAS="+strings.Join(addrs[:3], ","), "KESTREL_WATCHERS="+addrs[10], "KESTREL_KEY="+setup.TreasuryKey,
		"KESTREL_SEAT_PORTS="+strings.Join(addrs[6:9], ","), "KESTREL_PROVIDERS="+strings.Join(addrs[11:], ","),
	), nodes}
}

func (term *terminal) try(script string) (stdout, stderr string, err error) {
	var out, complaints bytes.Buffer
	cmd := exec.CommandContext(term.ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = term.dir, term.env, &out, &complaints, time.Second
	err = cmd.Run()
	return strings.TrimSpace(out.String()), complaints.String(), err
}

// run fails the test unless the script succeeds and prints each of the wanted pieces.
func (term *terminal) run(script string, want ...string) string {
	term.t.Helper()
	stdout, stderr, err := term.try(script)
	if err != nil {
		term.t.Fatalf("%s: %v\n%s\n%s", script, err, stdout, stderr)
	}
	term.expect(script, stdout, want)
	return stdout
}

// fail is run for a script that must not succeed.
func (term *terminal) fail(script string, want ...string) {
	term.t.Helper()
	stdout, stderr, err := term.try(script)
	if err == nil {
		term.t.Fatalf("%s succeeded:\n%s", script, stdout)
	}
	term.expect(script, stdout+stderr, want)
}

func (term *terminal) expect(script, output string, want []string) {
	term.t.Helper()
	for _, piece := range want {
		if !strings.Contains(output, piece) {
			term.t.Fatalf("%s did not print %q:\n%s", script, piece, output)
		}
	}
}
