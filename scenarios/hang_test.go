package scenarios_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func needsSeccomp(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can hang a process's calls")
	}
}

// These are small copies of the two epochs of hang.toml, with a provider to hang as well.
// Each hang outlasts the window, so a validator that waited for one would lose the escrow.
func TestNoTheftThroughAHang(t *testing.T) {
	needs.TimeOrCores(t)
	needsSeccomp(t)
	t.Parallel()
	const setting = `
		chain = { block_time = "100ms", trace_bits = 22, window = 160, censorship_budget = 20, absence_budget = 100 }
		validators.dishonest = 4
		attack = [{ claims = 4, lie_kind = ["steal"], start = "soonest" }]
		expect.at_most.block_gap_max_ms = 12_000
	`
	for name, story := range map[string]string{
		"a follower's reads": `
			load.withdrawals = 300
			fault = [
				{ on = "close", who = "follower1", action = "hang_reads", for_s = 22 },
				{ on = "close", who = "honest1", action = "kill", for_s = 0.5 },
			]
			expect.at_least = { false_claims = 4, hangs_felt = 1 }`,
		"the leader's disk, and the validator's disk and log": `
			load = { withdrawals = 300, fast_share = 0.5 }
			providers.count = 1
			fault = [
				{ on = "load_half", who = "provider1", action = "hang_disk", for_s = 25 },
				{ on = "load_half", who = ["honest1", "provider1", "follower1"], action = "hang_log", for_s = 25 },
				{ on = "close", who = ["leader", "honest1"], action = "hang_disk", for_s = 25 },
			]
			expect.at_least = { false_claims = 4, hangs_felt = 4 }`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r, _, passed := play(t, write(t, setting+story)); !passed {
				t.Errorf("violations: %v; hangs: %v", r.Violations, r.Hangs)
			}
		})
	}
}

// eachCallStory hangs one kind of call on the leader and a follower, from the middle of the first
// epoch until the second is paid. It has them make every call that a replica's life holds: they
// run, take a state and scrub; one is wiped and one restarted. Meanwhile the validator has to
// defend both epochs, each time from an empty disk, so it depends wholly on the replicas.
const eachCallStory = `
	chain = { block_time = "200ms", trace_bits = 16, window = 75, censorship_budget = 0, absence_budget = 60 }
	validators.dishonest = 2
	load.withdrawals = 40
	attack = [
		{ epoch = 1, claims = 1, lie_kind = ["steal"], start = "soonest" },
		{ epoch = 2, claims = 1, lie_kind = ["steal"], start = "soonest" },
	]
	fault = [
		{ on = "load_half", who = ["leader", "follower1"], action = "hang_disk", calls = [%q], until_paid = true, for_s = 150 },
		{ on = "close", who = "honest1", action = "wipe" },
		{ on = "confirm", after_s = 1, who = "follower1", action = "wipe" },
		{ on = "confirm", after_s = 7, who = "leader", action = "kill" },
		{ epoch = 2, on = "close", who = "honest1", action = "wipe" },
	]
	expect = { at_least = { false_claims = 1, paid = 80 }, at_most = { block_gap_max_ms = 15_000 } }`

// -every-file gives each sort of file drills of its own. It tried 187 kinds of call, and every promise held. It is off by default
// because that takes 13 minutes on 8 cores. Turn it on after a change to how a replica uses its disk. See journal/hangs.md.
var everyFile = flag.Bool("every-file", false, "hang each system call on each sort of file by itself, which takes some 180 drills")

// No list of calls is kept here. The kinds are those that the kernel sees the replicas make,
// and any that first shows itself during one of the drills gets a drill of its own.
// It is not parallel, since it fills the machine by itself.
func TestEachKindOfDiskCallHangsInTurnOnAMinorityOfReplicas(t *testing.T) {
	needs.Time(t)
	needsSeccomp(t)
	t.Setenv("GOMAXPROCS", "2") // Otherwise the idle threads of so many processes cost more than their work.
	var mu sync.Mutex
	var tried, felt []string
	for untried := []string{"nothing"}; len(untried) > 0 && !t.Failed(); {
		made := map[string]bool{}
		t.Run(fmt.Sprint("after ", len(tried)), func(t *testing.T) {
			for _, kind := range untried {
				t.Run(kind, func(t *testing.T) {
					t.Parallel()
					r, _, passed := play(t, write(t, fmt.Sprintf(eachCallStory, kind)))
					if !passed {
						t.Errorf("violations: %v; hangs: %v", r.Violations, r.Hangs)
					}
					mu.Lock()
					defer mu.Unlock()
					if r.HangsFelt > 0 {
						felt = append(felt, kind)
					}
					for _, call := range r.DiskCalls {
						if !*everyFile {
							call, _, _ = strings.Cut(call, " ")
						}
						made[call] = true
					}
				})
			}
		})
		tried = append(tried, untried...)
		untried = without(slices.Sorted(maps.Keys(made)), tried)
	}
	// Pebble makes a few kinds of call only now and then, so a drill may go by without its own.
	unfelt := without(tried[1:], felt)
	t.Logf("%d kinds of call were hung, and these were not made meanwhile: %q", len(tried)-1, unfelt)
	if len(felt) == 0 || len(unfelt) > len(felt)/10 {
		t.Error("too few of the hangs were felt")
	}
}

func without(list, others []string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(s string) bool { return slices.Contains(others, s) })
}

// No call is ever overdue, but each commit ends after the next block and its grace.
const slowCommits = `
	chain = { block_time = "250ms", trace_bits = 16, epoch_blocks = 4, window = 14, censorship_budget = 0, absence_budget = 2 }
	validators.dishonest = 2
	load.withdrawals = 20
	attack = [{ claims = 2, lie_kind = ["steal"] }]
	fault = [{ action = "slow_disk", for_s = 60, until_paid = true, `

func TestALeaderWithASlowDiskCannotStopTheTicks(t *testing.T) {
	needsSeccomp(t)
	r, _, passed := play(t, write(t, slowCommits+`who = ["leader"], flush_s = 2 }]
		expect.at_least = { elections = 1 }`))
	if !passed {
		t.Errorf("violations: %v", r.Violations)
	}
}

func TestRoundsEndThoughEveryCommitIsSlow(t *testing.T) {
	needs.Time(t)
	needsSeccomp(t)
	r, _, passed := play(t, write(t, slowCommits+`who = ["leader", "follower1", "follower2", "follower3", "follower4"], flush_s = 0.5 }]`))
	if !passed {
		t.Errorf("violations: %v", r.Violations)
	}
}
