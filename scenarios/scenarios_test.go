package scenarios_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/check"
	"github.com/kestrel-bridge/kestrel/internal/lab/drill"
	"github.com/kestrel-bridge/kestrel/internal/lab/flood"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
)

var binDir string

func TestMain(m *testing.M) {
	var err error
	binDir, err = os.MkdirTemp("", "kestrel-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(binDir)
	m.Run()
}

var build = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", binDir, "../cmd/kestrel").CombinedOutput()
})

// kestrel prepares a command of the real binary.
func kestrel(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	needs.RealClock(t)
	if output, err := build(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return exec.CommandContext(t.Context(), filepath.Join(binDir, "kestrel"), args...)
}

// run runs a command that ends with JSON, and reports whether it exited 0.
func run(t *testing.T, answer any, args ...string) bool {
	t.Helper()
	cmd, narration := kestrel(t, append(args, "--json")...), new(bytes.Buffer)
	cmd.Stderr = narration
	output, err := cmd.Output()
	t.Logf("kestrel %s\n%s", args, narration)
	if err := json.Unmarshal(output, answer); err != nil {
		t.Fatalf("%v in %q", err, output)
	}
	return err == nil
}

func play(t *testing.T, file string) (r drill.Report, out string, passed bool) {
	t.Helper()
	out = t.TempDir()
	// With -artifacts, a failed test leaves its drills' records and logs.
	kept := filepath.Join(t.ArtifactDir(), filepath.Base(out))
	t.Cleanup(func() {
		if t.Failed() {
			if err := os.CopyFS(kept, os.DirFS(out)); err != nil {
				t.Log(err)
			}
		}
	})
	passed = run(t, &r, "drill", file, "--out", out)
	return r, out, passed
}

func TestEveryScenarioParses(t *testing.T) {
	files, _ := filepath.Glob("*.toml")
	if len(files) < 10 {
		t.Fatalf("found only %v", files)
	}
	for _, file := range files {
		if _, err := scenario.ReadFile(file); err != nil {
			t.Error(err)
		}
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"kestrel": nil, "swap": {"--guest", "../examples/swap/swap.elf"}} {
		t.Run(name, func(t *testing.T) {
			if flags != nil {
				needs.TimeOrCores(t)
			}
			t.Parallel()
			var got struct {
				OK           bool
				Paid, Proofs int
				FalseClaims  int `json:"false_claims"`
			}
			if !run(t, &got, append([]string{"demo"}, flags...)...) || !got.OK || got.Paid != 480 || got.FalseClaims != 3 || got.Proofs < 3 {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	r, out, passed := play(t, "smoke.toml")
	if !passed || !r.OK {
		t.Fatalf("violations: %v", r.Violations)
	}
	if len(r.Recoveries) != 1 || r.Recoveries[0].MovesDue == 0 || r.ImposedBlocks == 0 || r.HonestCPUS == 0 || r.HonestRSSMiB == 0 {
		t.Errorf("the wipe and the censor left no mark on the report: %+v", r)
	}
	var again check.Report
	if !run(t, &again, "check", out) || again.Figures != r.Figures {
		t.Errorf("the record gives %+v, but the report says %+v", again.Figures, r.Figures)
	}
}

func TestWithNoHonestValidatorTheTheftIsPaidAndReported(t *testing.T) {
	t.Parallel()
	r, _, passed := play(t, "control.toml")
	if passed || r.OK {
		t.Error("the drill passed")
	}
	if a := r.Attacks[0]; !a.Won || a.Stolen == 0 {
		t.Errorf("the thief was not paid: %+v", a)
	}
	for _, rule := range []check.Rule{"false_claim", "wrong_payout"} {
		if !slices.ContainsFunc(r.Violations, func(v check.Violation) bool { return v.Rule == rule }) {
			t.Errorf("no %s among %v", rule, r.Violations)
		}
	}
}

func TestATriggerThatNeverFiresAndAMissedLimitFailTheRun(t *testing.T) {
	t.Parallel()
	r, _, passed := play(t, write(t, `
		chain = { block_time = "50ms", trace_bits = 16, window = 50 }
		load.withdrawals = 10
		fault = [{ on = "first_rival", who = "leader", action = "kill" }]
		expect.at_most.wait_max = 49`))
	var rules []check.Rule
	for _, v := range r.Violations {
		rules = append(rules, v.Rule)
	}
	if passed || r.Paid != 10 || !slices.Equal(rules, []check.Rule{"drill", "expect"}) {
		t.Errorf("passed: %v; paid %d; violations: %v", passed, r.Paid, r.Violations)
	}
}

// The second kill begins and ends within the first, however long the epochs take.
func TestOneRestartFiresForEachEpochThatHadTheNodeDown(t *testing.T) {
	needs.Time(t)
	t.Parallel()
	r, _, passed := play(t, write(t, `
		chain = { block_time = "50ms", trace_bits = 16, window = 120 }
		validators.honest = 2
		fault = [
			{ epoch = 1, on = "confirm", who = "honest1", action = "kill", for_s = 120, until_paid = true },
			{ epoch = 2, on = "close", who = "honest1", action = "kill" },
			{ epoch = 1, on = "restart", who = "follower4", action = "pause" },
			{ epoch = 2, on = "restart", who = "follower3", action = "pause" },
		]
		load.withdrawals = 10`))
	if !passed || len(r.Recoveries) != 1 {
		t.Errorf("violations: %v; recoveries: %v", r.Violations, r.Recoveries)
	}
}

func TestAFaultThatOutlastsTheScenarioIsEndedWithANote(t *testing.T) {
	needs.Time(t)
	t.Parallel()
	r, _, passed := play(t, write(t, `
		chain = { block_time = "50ms", trace_bits = 16, window = 50 }
		load.withdrawals = 10
		fault = [{ on = "close", who = "leader", action = "kill", for_s = 86400 }]`))
	if !passed || len(r.Notes) != 1 || !strings.Contains(r.Notes[0], "early") {
		t.Errorf("passed: %v; notes: %q; violations: %v", passed, r.Notes, r.Violations)
	}
}

func write(t *testing.T, text string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "scenario.toml")
	if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return file
}

// It is not parallel, since the floods would starve the other drills.
func TestEveryKindOfFloodReachesBothPortsAndBuysNothing(t *testing.T) {
	needs.Time(t)
	if runtime.GOOS != "linux" {
		t.Skip("it needs many addresses on loopback")
	}
	r, _, passed := play(t, "ports.toml")
	if !passed || len(r.Floods) != 2 || len(r.Floods[0].Did) != 12 || len(r.Floods[1].Did) != 14 {
		t.Fatalf("violations: %v; floods: %+v", r.Violations, r.Floods)
	}
	if r.Floods[0].Bystander.Visits == 0 {
		t.Error("nobody else was served")
	}
	// Of the second flood, which may be over before a slow machine has set it going, only copies is new.
	for _, o := range slices.Concat(r.Floods[0].Did, r.Floods[1].Did[3:4]) {
		plays := o.Port == flood.Seats && o.How <= flood.Slow
		answers := o.Port == flood.Seats || o.How != flood.Withhold && o.How != flood.Slow
		// The leader asks for a copy only if the honest validator's own move has not come first, and
		// that may win every time. So whether copies are asked for and taken is tested with no
		// validator running, in cmd/kestrel's TestAFloodOfCopiesWorksOutTheTruthAndPaysAWithdrawal.
		unheard := o.Backings == 0 || o.Questions == 0 && o.How != flood.Copies
		if o.Hosts != 2 || o.Sent == 0 || plays && unheard || answers && o.Answered == 0 {
			t.Errorf("it did too little: %s", o.Describe())
		}
	}
}

// A stricter check at the followers once stopped the flood that was meant for the leader, and no test noticed.
func TestAFloodOfStakesReachesTheLeaderAndBuysNothing(t *testing.T) {
	needs.Time(t)
	if runtime.GOOS != "linux" {
		t.Skip("it needs many addresses on loopback")
	}
	r, _, passed := play(t, write(t, `
		chain = { block_time = "250ms", trace_bits = 18, window = 70 }
		validators.dishonest = 28
		load.withdrawals = 300
		attack = [{ claims = 8, lie_kind = ["steal"], start = "mid_window" }]
		flood = [{ on = "close", hosts = 12, how = ["stakes"] }]
		fault = [{ on = "step_proof", who = "leader", action = "kill", for_s = 2 }]
		expect = { at_least = { false_claims = 8, paid = 300 }, at_most = { replica_rss_mib = 1536 } }`))
	if !passed || len(r.Floods) != 1 || len(r.Floods[0].Did) != 1 {
		t.Fatalf("violations: %v; floods: %+v", r.Violations, r.Floods)
	}
	if o := r.Floods[0].Did[0]; 2*o.Relayed <= o.Answered {
		t.Errorf("most of it did not reach the leader: %s", o.Describe())
	}
}

func TestWithNoHonestValidatorASignedTheftIsPaidAtOnce(t *testing.T) {
	r, _, passed := play(t, "ambush-control.toml")
	if a := r.Attacks[0]; passed || !a.Won || a.Stolen == 0 || r.AgreedEpochs != 1 || r.Blocks >= r.Constants.Window {
		t.Errorf("passed: %v, after %d blocks and %d agreements; the thieves: %+v", passed, r.Blocks, r.AgreedEpochs, a)
	}
	for _, rule := range []check.Rule{check.FalseClaim, check.WrongPayout} {
		if !slices.ContainsFunc(r.Violations, func(v check.Violation) bool { return v.Rule == rule }) {
			t.Errorf("no %s among %v", rule, r.Violations)
		}
	}
}
