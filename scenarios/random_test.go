package scenarios_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first random scenario")
	seeds     = flag.Uint64("seeds", 4, "how many random scenarios to play")
)

// TestRandomScenarios mixes the values of every key, within the budgets.
func TestRandomScenarios(t *testing.T) {
	needs.Time(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := randomScenario(seed)
			if r, _, passed := play(t, write(t, text)); !passed {
				t.Errorf("violations: %v\n%s", r.Violations, text)
			}
		})
	}
}

type author struct {
	*rand.Rand
	strings.Builder
}

func (a *author) one(words string) string {
	list := strings.Fields(words)
	return list[a.IntN(len(list))]
}

// some is a TOML list of between least and most different words.
func (a *author) some(words string, least, most int) string {
	list := strings.Fields(words)
	a.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return strings.ReplaceAll(fmt.Sprintf("%q", list[:least+a.IntN(most-least+1)]), " ", ", ")
}

func (a *author) linef(format string, args ...any) { fmt.Fprintf(a, format+"\n", args...) }

func randomScenario(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 0))}
	const epochs = 2
	honest := a.one("1 1 1 2 3")
	a.linef("seed = %d\nepochs = %d\naccounts = %s", seed, epochs, a.one("1 7 1000 50_000"))
	a.linef("trace_steps = [%s, %s]", a.one("0 5000 1e6 4e9"), a.one("0 5000 1e6 4e9"))
	a.linef("[chain]\nblock_time = 0.1\ntrace_bits = %s\nwindow = 160\ncensorship_budget = 20\nabsence_budget = 90", a.one("17 20 22"))
	a.linef("lane_moves = %s\nsplit_levels = %d", a.one("1536 1536 96"), 7-seed%7)
	a.linef("[validators]\nhonest = %s\ndishonest = 12", honest)
	a.linef("[load]\nwithdrawals = [%s, %s]\nzipf = %s", a.one("1 128 300"), a.one("2 129 400"), a.one("0 1.1 3"))
	a.linef("amount = %q\nburst_s = 1", a.one("lognormal dust drain identical extreme"))
	for _, share := range []string{"burst_share", "overdraft", "replay", "bad_signature", "collect_twice"} {
		a.linef("%s = %s", share, a.one("0 0.05 0.2"))
	}
	providers := a.market()
	for epoch := 1; epoch <= epochs; epoch++ {
		triggers := "load_half close claim_sent confirm payout_half"
		if a.IntN(4) > 0 { // a plain attack, which is sure to fire the other triggers
			a.attack(epoch, "before_honest after_honest mid_window", "at_once trickle", "self_play illegal borrow_time")
			triggers += " first_rival games_500 step_proof first_rival games_500 step_proof"
		}
		for range a.IntN(3) {
			a.attack(epoch, "before_honest after_honest mid_window last_block", "at_once last_moment trickle on_fault",
				"copy claim_abandon copy_abandon self_play borrow_time build_on_false walk_away illegal double_bond forged_payout prove")
		}
		for range a.IntN(3) {
			a.linef("[[censor]]\nepoch = %d\non = %q\nbudget_share = 0.5\npattern = %q", epoch, a.one(triggers), a.one("burst spread targeted"))
		}
		a.faults(epoch, triggers, honest != "1" && epoch == epochs, providers)
	}
	return a.String()
}

// market ends the [load] table, and returns the providers' names.
func (a *author) market() (providers string) {
	a.linef("fast_share = %s", a.one("0 0.3 1"))
	if a.IntN(2) == 0 {
		a.linef("tip = %s", a.one("0 1 3 500"))
	}
	if a.IntN(2) == 0 {
		a.linef("[stuffing]\naccounts = %s\ntip = %s", a.one("0 1 50 2000"), a.one("0 1 2"))
	}
	count := a.IntN(4)
	a.linef("[providers]\ncount = %d\ncapital_share = %s", count, a.one("0 0.2 1 2"))
	for i := range count {
		providers += fmt.Sprint(" provider", i+1)
	}
	return providers
}

func (a *author) attack(epoch int, starts, timings, tactics string) {
	a.linef("[[attack]]\nepoch = %d\nmembers = %s\nclaims = %s\nlies = %s", epoch, a.one("1 4"), a.one("1 5 60"), a.one("1 3 60"))
	a.linef("lie_at = %s", a.some("first last uniform clustered pow2 after_halt withdrawal spread costliest nested", 1, 3))
	a.linef("lie_kind = %s", a.some("steal omit redirect history_only outbox_only wrong_length wrong_input garbage", 1, 3))
	a.linef("start = %q\ntiming = %q\ntactics = %s", a.one(starts), a.one(timings), a.some(tactics, 0, 3))
}

// faults never destroy more than one replica an epoch, nor the last honest validator.
func (a *author) faults(epoch int, triggers string, spareValidator bool, providers string) {
	const (
		actions  = "kill pause cut_off mute deaf isolate_peers wipe stale slow_disk"
		replicas = "leader follower1 follower2 follower3 follower4"
	)
	fault := func(on, who, action string) {
		a.linef("[[fault]]\nepoch = %d\non = %q\nafter_s = %s\nwho = %s\naction = %q\n%s",
			epoch, on, a.one("0 0 0.3"), who, action, a.one("for_s=0 for_s=0.5 for_s=2 for_budget=0.5"))
	}
	action := a.one(actions)
	fault(a.one(triggers), `["honest1"]`, action)
	if strings.Contains("kill wipe stale", action) {
		triggers += " restart restart restart"
	}
	switch a.IntN(5) {
	case 0:
		fault(a.one(triggers), a.some(replicas, 3, 5), a.one("kill pause cut_off mute deaf isolate_peers slow_disk"))
	case 1:
		fault(a.one(triggers), a.some("leader", 1, 1), "destroy")
	default:
		fault(a.one(triggers), a.some(replicas, 1, 1), a.one(actions))
	}
	fault(a.one(triggers), a.some(replicas+" honest1", 1, 2), a.one("kill pause cut_off mute deaf isolate_peers"))
	if providers != "" {
		fault(a.one("load_half load_half close confirm"), a.some(providers, 1, 1), a.one(actions+" destroy starve corrupt truncate rot"))
	}
	if spareValidator && a.IntN(2) == 0 {
		fault(a.one(triggers), `["honest2"]`, "destroy")
	}
}
