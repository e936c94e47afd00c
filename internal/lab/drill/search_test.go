package drill

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/proxy"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the search")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to search; without it, only the long tests search")
	keepIn    = flag.String("keep", "", "a directory in which each seed that fails leaves its record and its log")
)

// TestSearch plays drills on whole clusters under a simulated clock, with faults at random, and has the checker judge them.
// A seed fixes the scenario and every draw. It does not fix Go's scheduler, so a failure may take several tries to show again.
func TestSearch(t *testing.T) { searchSeeds(t, "", searchScenario) }

func TestSearchOfContinuousChains(t *testing.T) { searchSeeds(t, "continuous-", continuousScenario) }

func searchSeeds(t *testing.T, prefix string, draw func(uint64, *rand.Rand) string) {
	seeds := *seedCount
	if seeds == 0 {
		needs.Time(t)
		seeds = 200
	}
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			out := t.TempDir()
			defer func() {
				if t.Failed() && *keepIn != "" {
					kept := filepath.Join(*keepIn, fmt.Sprint(prefix, seed))
					t.Log("kept in", kept, errors.Join(os.RemoveAll(kept), os.CopyFS(kept, os.DirFS(out))))
				}
			}()
			simnet.Test(t, func(t *testing.T) { search(t, seed, out, draw) })
		})
	}
}

// chooser returns a function that draws one of some words.
func chooser(random *rand.Rand) func(words string) string {
	return func(words string) string {
		list := strings.Fields(words)
		return list[random.IntN(len(list))]
	}
}

// searchScenario draws the load and the lies. The faults are drawn as the run goes.
func searchScenario(seed uint64, random *rand.Rand) string {
	one := chooser(random)
	text := fmt.Sprintf(`seed = %d
epochs = 2
accounts = %s
[chain]
block_time = 0.5
trace_bits = 20
window = 120
censorship_budget = 10
absence_budget = 80
[validators]
honest = 1
dishonest = 4
[providers]
count = %s
capital_share = %s
[load]
withdrawals = [%s, %s]
zipf = 1.1
amount = %q
overdraft = 0.1
replay = 0.1
bad_signature = 0.02
collect_twice = 0.2
fast_share = 0.3
`, seed, one("7 200"), one("1 2"), one("0.2 1"), one("30 200"), one("30 200"), one("lognormal drain identical"))
	for epoch := 1; epoch <= 2; epoch++ {
		text += fmt.Sprintf("[[attack]]\nepoch = %d\nmembers = 2\nclaims = %s\nlie_at = [%q]\nlie_kind = [%q]\nstart = %q\ntiming = %q\n",
			epoch, one("1 3 8"), one("first last uniform pow2 withdrawal spread"), one("steal omit redirect history_only wrong_input garbage"),
			one("before_honest after_honest mid_window"), one("at_once at_once trickle last_moment on_fault"))
	}
	return text
}

// continuousScenario also draws what the other seats do. Its epochs are recorded as often as its window allows.
func continuousScenario(seed uint64, random *rand.Rand) string {
	one := chooser(random)
	text := fmt.Sprintf(`preset = "continuous"
seed = %d
accounts = %s
chain = { block_time = 0.5, block_moves = 2048, trace_bits = 22, window = 120, censorship_budget = 10, absence_budget = 80, record_epochs = 85 }
validators = { honest = 1, dishonest = 4 }
providers = { count = %s, capital_share = %s }
seats = [
	{ count = 2, does = %q, at_s = %s, for_s = %s, every_s = 100, in_turns = true },
	{ count = 1, does = "late", lag_s = %s, for_s = 10, every_s = 30, join_s = %s, leave_s = 50 },
]
[load]
zipf = 1.1
amount = %q
overdraft = 0.1
replay = 0.1
bad_signature = 0.02
collect_twice = 0.2
fast_share = 0.3
phase = [{ for_s = 60, per_s = %s, steps_per_s = %s }, { for_s = 90, per_s = 1, steps_per_s = 2000 }]
`, seed, one("7 200"), one("1 2"), one("0.2 1"), one("agree silent silent hold_out last_moment"), one("0 20 50"), one("3 15 100"),
		one("1 4"), one("0 15"), one("lognormal drain identical"), one("0.5 4"), one("0 20000"))
	for range 2 {
		text += fmt.Sprintf("[[attack]]\nat_s = %d\nepochs = %s\nmembers = 2\nclaims = %s\nlie_at = %q\nlie_kind = %q\nstart = %q\ntiming = %q\ntactics = [%q, %q]\n",
			random.IntN(70), one("1 3"), one("3 8"), one("first last uniform pow2 withdrawal spread"), one("steal omit redirect history_only history_only garbage"),
			one("soonest after_honest mid_window last_block"), one("at_once at_once trickle last_moment on_fault"),
			one("endorse build_on_false"), one("build_on_false claim_abandon walk_away self_play"))
	}
	return text
}

// onlooker is the host from which a search watches. No fault cuts it off.
const onlooker = "onlooker"

// world is a drill's supervisor, with simulated nodes in place of its processes.
type world struct {
	*supervisor
	network   *simnet.Network
	usualLink simnet.Link
	nodes     []*simNode // The replicas come first.

	// These belong to the storm.
	struck       int
	honestFaults map[int]int // by the number of epochs that have closed
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func search(t *testing.T, seed uint64, out string, draw func(uint64, *rand.Rand) string) {
	random := rand.New(rand.NewPCG(seed, 0))
	simulate(t, draw(seed, random), out, random, func(w *world) { w.storm(random) })
}

// simulate plays a scenario's load, seats and lies beside some faults, and judges the record and the scenario's limits. It returns what the liars did.
func simulate(t *testing.T, text, out string, random *rand.Rand, faults func(*world)) []attack.Outcome {
	plan, err := scenario.Parse([]byte(text))
	must(t, err)
	log, err := os.Create(filepath.Join(out, "log"))
	must(t, err)
	defer log.Close()
	story := new(strings.Builder)
	st := &stage{Scenario: plan, out: out, scratch: t.TempDir(), narrator: NewNarrator(io.MultiWriter(story, log), time.Hour)}
	w := &world{supervisor: &supervisor{director: newDirector(t.Context(), st)}, network: simnet.New(plan.Seed), honestFaults: map[int]int{}}
	defer w.close()
	w.usualLink = simnet.Link{Delay: time.Duration(random.IntN(10)) * time.Millisecond, Jitter: time.Millisecond}
	w.network.SetDefault(w.usualLink)
	must(t, w.found(guestOf(plan.Chain)))
	w.layOut(t, log)
	w.hire(t, log)

	began := time.Now()
	failure := w.perform(faults)
	verdict, err := check.Dir(t.Context(), out)
	if err := errors.Join(failure, err); err != nil {
		t.Error(err)
	}
	if verdict != nil {
		report := Report{began: w.clock.Began(), LieSigners: mostSigners(w.attack.Report()), Sustained: w.load.Progress().Sustained}
		must(t, report.conclude(verdict, nil, plan.Expect))
		for _, v := range report.Violations {
			t.Error(v)
		}
		t.Logf("the waits were %+v", report.Waits)
		t.Logf("%d faults, %d blocks, %d false claims and %d payouts in %s",
			w.struck, verdict.Blocks, verdict.FalseClaims, verdict.Paid, time.Since(began).Round(time.Second))
	}
	if t.Failed() {
		t.Logf("the scenario:\n%s\nwhat happened:\n%s", text, story)
	}
	return w.attack.Report()
}

func guestOf(c chain.Constants) []byte {
	if c.Kernel() {
		return guest.Kernel()
	}
	return guest.ELF()
}

// layOut writes the daemons' settings as kestrel init does.
func (w *world) layOut(t *testing.T, log io.Writer) {
	addresses := func(command string, count int, port uint16) (list []string) {
		for i := range count {
			list = append(list, w.network.Host(fmt.Sprint(command, i+1)).Address(port))
		}
		return list
	}
	l := &w.layout
	l.Replicas, l.Peers = addresses("replica", scenario.Replicas, 7401), addresses("replica", scenario.Replicas, 7501)
	l.SeatPorts, l.Validators = addresses("replica", scenario.Replicas, 7701), addresses("validator", len(w.keys), 7601)
	l.Watchers, l.Providers = addresses("watcher", 1, 7901), addresses("provider", len(w.buyers), 7801)
	users, _, _ := strings.Cut(w.network.Host(clients).Address(0), ":")
	l.Exempt = []string{users}
	daemons, secrets := l.Daemons(), slices.Concat(w.keys, w.buyers)
	for i, d := range slices.Concat(daemons.Validators, daemons.Providers) {
		l.Keep(d.KeyFile(), secrets[i])
	}
	must(t, setup.Write(w.scratch, w.genesis, *l))

	var err error
	w.cluster, err = cluster.Open(w.scratch)
	must(t, err)
	for _, d := range w.cluster.Daemons() {
		w.nodes = append(w.nodes, &simNode{
			name: d.Name, command: d.Command, dir: filepath.Join(w.scratch, d.Name), host: w.network.Host(d.Name), log: log, crashed: w.fail,
			disk: vfs.NewCrashableMem(), older: vfs.NewCrashableMem(),
		})
	}
	for i, d := range w.cluster.Replicas {
		_, err := vfs.Clone(vfs.Default, w.nodes[i].disk, d.Data(), simDataDir, vfs.CloneSync)
		must(t, errors.Join(err, storage.SyncDir(w.nodes[i].disk, "/")))
		w.replicas = append(w.replicas, &victim{Daemon: d})
	}
	w.injector.outage = outage{replicas: names(w.replicas), honest: []string{w.cluster.Validators[0].Name}}
	w.stage.network = proxy.New() // It has no links. The drill's accounts of faults only set its rule.
}

func (w *world) from(host string) client.Option {
	return client.WithDialer(w.network.Host(host).Start().Env().Dial)
}

func (w *world) hire(t *testing.T, log io.Writer) {
	var err error
	w.direct, err = client.Dial(w.layout.Replicas, w.from(onlooker))
	must(t, err)
	w.onClose(w.direct.Close)
	w.load, err = load.New(w.LoadPlan(), w.genesis)
	must(t, err)
	w.load.GoBy(w.clock)
	w.dismiss = w.load.Linger()
	for _, address := range w.layout.Providers {
		p := client.DialProvider(address, w.from(clients), client.AsExempt())
		w.onClose(p.Close)
		w.market.Honest = append(w.market.Honest, p)
	}
	w.load.SellTo(w.market)
	w.stuffer = attack.NewStuffer(w.AttackPlan(), w.genesis, w.record) // It never runs, but the director tells it of censors.
	w.attack, err = attack.New(w.AttackPlan(), w.genesis, attack.Options{
		Observe: w.observeGames, Clock: w.clock, SeatPorts: w.layout.SeatPorts, Cores: 1, Env: w.network.Host(clients).Start().Env(),
		Constants: w.AtHighestBond(), Record: w.record, Log: slog.New(slog.NewTextHandler(log, nil)),
	})
	must(t, err)
}

// perform runs the cluster until every epoch is paid and every replica has caught up.
func (w *world) perform(faults func(*world)) error {
	for _, n := range w.nodes {
		n.start()
		defer n.stop()
	}
	observer, err := record.Observe(w.out, w.layout.Replicas, w.from(onlooker))
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	for !w.injector.noteLeader(w.injector.survey()) && wait.For(w.ctx, pollTime) {
		continue
	}
	w.now.time = time.Now()
	act := func(who string, do func() error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.acting = append(w.acting, who)
		running.Go(func() {
			w.fail(do())
			w.mu.Lock()
			defer w.mu.Unlock()
			w.acting = slices.DeleteFunc(w.acting, func(other string) bool { return other == who })
		})
	}
	for i := range w.replicas {
		running.Go(func() { w.fail(w.watch(i)) })
	}
	running.Go(func() { w.fail(w.askWatcher(w.from(onlooker))) })
	act("the users", func() error { return w.load.Run(w.ctx, w.layout.Replicas, w.out, w.from(clients), client.AsExempt()) })
	act("the attackers", func() error { return w.attack.Run(w.ctx, w.layout.Replicas) })
	if len(w.Faults) == 0 { // The simulation has its own.
		act(theTimetable, w.keepTime)
	}
	act("the faults", func() error {
		faults(w)
		return nil
	})

	for over := false; !over && wait.For(w.ctx, pollTime); {
		survey := w.injector.survey()
		w.injector.noteLeader(survey)
		over, err = w.over(survey)
		w.fail(err)
	}
	err = context.Cause(w.ctx)
	w.stop(errOver)
	running.Wait()
	w.busy.Wait()
	return errors.Join(err, w.closeRecord(observer))
}
