package scenario

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAMistakeNamesItsLine(t *testing.T) {
	for _, c := range []struct {
		text string // the line at fault ends with #!
		says string
	}{
		{"seed = 1\nsede = 2 #!", "sede: unknown key"},
		{"seed = 1\n\n[laod] #!\nzipf = 1", "laod: unknown key"},
		{"[chain]\nwindow = 300\nblock_tim = 1 #!", "unknown key"},
		{"seed = 1\nseed = 2 #!", "seed"},
		{"seed = 1\nepochs = = 2 #!", ""},
		{"seed = -1 #!", "whole number"},
		{"seed = 1\naccounts = 1.5 #!", "whole number"},
		{"seed = 1\naccounts = 'many' #!", "whole number"},
		{"seed = 1\naccounts = 9e6 #!", "accounts"},
		{"epochs = 1\ntrace_steps = [1, 2] #!", "2 entries"},
		{"[load]\nzipf = 1\namount = 'huge' #!", `unknown value "huge"`},
		{"[load]\nzipf = nan #!", "number"},
		{"[load]\nzipf = 1\nreplay = 1.5 #!", "between 0 and 1"},
		{"[chain]\nwindow = 300\nblock_time = 'soon' #!", "soon"},
		{"[chain]\nwindow = 300\ntrace_bits = 40 #!", "between 10 and 32"},
		{"[chain]\ncensorship_budget = 90\nabsence_budget = 90\nwindow = 100 #!", "unsafe"},
		{"[chain]\nseats = 3 #!\n[validators]\ndishonest = 3", "4 validators"},
		{"[[attack]]\nlie_at = ['first']\n[[attack]]\nlie_at = [\n'last',\n'middle', #!\n]", "attack[2].lie_at[2]"},
		{"epochs = 1\n[[attack]]\n[[attack]]\nepoch = 2 #!", "from 1 to 1"},
		{"[[censor]]\non = 'close'\nbudget_share = 2 #!", "0 to 1"},
		{"[[amend]]\nset = { move_lifetime = 5 } #!", "cannot be amended"},
		{"[[amend]]\nset = { fee = 5 } #!", "unknown key"},
		{"[[amend]]\nset = 5 #!", "one table"},
		{"[[amend]]\nset.window = 400 #!", "hourly"},
		{"[[amend]]\nguest = 'amend.go' #!", "ELF"},
		{"[[attack]]\nlie_kind = 'old_guest' #!", "[[amend]]"},
		{"[[censor]]\non = 'open' #!", "unknown value"},
		{"censor = [\n{on = 'close'},\n{pattern = 'wavy'}, #!\n]", "censor[2].pattern"},
		{"seed = 1\n[[fault]] #!\nwho = ['leader']", "action: is missing"},
		{"[[fault]]\naction = 'kill'\nwho = ['follower5'] #!", "unknown value"},
		{"[[fault]]\naction = 'kill'\nwho = ['leader1'] #!", "unknown value"},
		{"[fault]\naction = 'kill'\nwho = 'honest2' #!", "no honest2"},
		{"[[fault]]\naction = 'kill'\nwho = 'leader'\nfor_s = 1\nfor_budget = 1 #!", "either"},
		{"seed = 1\n[[flood]] #!\nhosts = 2", "how: names no kind"},
		{"[[flood]]\nhow = ['slow', 'fast'] #!", "flood[1].how[2]"},
		{"[[flood]]\nhow = 'slow'\nhosts = 0 #!", "from 1 to"},
		{"[[flood]]\nhow = 'slow'\nfor_s = 0 #!", "leave it out"},
		{"epochs = 1\n[[flood]]\nhow = 'slow'\nepoch = 2 #!", "from 1 to 1"},
		{"[load]\ntip = 1\nfast_share = 2 #!", "between 0 and 1"},
		{"providers.count = 1\n[[fault]]\naction = 'wipe'\nwho = ['provider2'] #!", "no provider2"},
		{"accounts = 8e6\n[stuffing]\naccounts = 5e5 #!", "room for only"},
		{"[expect.at_most]\nwait_max = 1\nwait_min = 1 #!", "unknown key"},
	} {
		line := strings.Count(c.text[:strings.Index(c.text, "#!")], "\n") + 1
		_, err := Parse([]byte(c.text))
		if e, ok := errors.AsType[*Error](err); !ok || e.Line != line || !strings.Contains(e.Error(), c.says) {
			t.Errorf("%q: got %v; want line %d and %q", c.text, err, line, c.says)
		}
	}
}

func TestSpellingsMeanTheSame(t *testing.T) {
	plain := parse(t, `
		accounts = 3000
		epochs = 3
		trace_steps = [4000000000, 4000000000, 4000000000]
		[chain]
		block_time = "250ms"
		[load]
		withdrawals = [10, 20, 20]
		zipf = 1.0
		[[fault]]
		epoch = 3
		on = "close"
		who = ["honest1"]
		action = "wipe"
		for_s = 2.0`)
	loose := parse(t, `
		accounts = 3e3
		trace_steps = 4e9
		chain.block_time = 0.25
		load = { withdrawals = [10.0, 20], zipf = 1 }
		[fault]
		epoch = 3
		who = "honest1"
		action = "wipe"
		for_s = "2s"`)
	if !reflect.DeepEqual(plain, loose) {
		t.Errorf("\n%+v\n%+v", plain, loose)
	}
}

func TestTheMarketsDefaults(t *testing.T) {
	s := parse(t, "providers.capital_share = 0.5\nstuffing.tip = 4\ncensor.on = 'load_half'")
	if s.Providers != (Providers{1, 0, 0.5}) || s.Load.Tip != 5 || s.Censors[0].On != Close {
		t.Errorf("got %+v", s)
	}
	s = parse(t, "providers.count = 2\nstuffing.tip = 4\nload.tip = 0")
	if s.Providers != (Providers{2, 0, 1}) || s.Load.Tip != 0 {
		t.Errorf("got %+v", s)
	}
}

func TestWithNoOverrideOnlyTheEpochAndUnbondingAreShortened(t *testing.T) {
	s := parse(t, "trace_steps = [4e9]\nload.withdrawals = [40000]")
	want := chain.Reference()
	want.UnbondBlocks = 40
	if blocks := s.Chain.EpochBlocks; blocks*want.BlockSteps < 4e9 || blocks > 100 {
		t.Errorf("an epoch of %d blocks", blocks)
	}
	if want.EpochBlocks = s.Chain.EpochBlocks; s.Chain != want || len(s.Derived) != 1 {
		t.Errorf("got %+v, with %q", s.Chain, s.Derived)
	}
}

func TestOnlyWhatWouldBeUnsafeOrUnusableIsDerived(t *testing.T) {
	for stated, want := range map[string][]string{
		"trace_bits = 20":                      nil,
		"window = 1000":                        nil,
		"trace_bits = 20, window = 100":        {"censorship_budget", "absence_budget"},
		"window = 200, censorship_budget = 90": {"absence_budget"},
		"window = 200, absence_budget = 100":   {"censorship_budget"},
		"absence_budget = 500":                 {"window"},
		"block_moves = 100":                    {"lane_moves"},
		"lane_moves = 3000":                    {"block_moves"},
		"window = 60":                          {"censorship_budget", "absence_budget"},
		"window = 60, split_levels = 1":        {"ticks_per_move", "censorship_budget", "absence_budget"},
	} {
		s := parse(t, "chain = { epoch_blocks = 9, "+stated+" }")
		var got []string
		for _, derived := range s.Derived {
			got = append(got, strings.Fields(derived)[0])
		}
		if !slices.Equal(got, want) || s.Chain.Validate() != nil {
			t.Errorf("%s: derived %q; want %v", stated, s.Derived, want)
		}
	}
}

func TestAShareOfTheBudgetIsATime(t *testing.T) {
	if got := (Fault{ForBudget: 0.5}).Lasts(chain.Reference()); got != 90*time.Second {
		t.Errorf("half of 90 ticks lasts %s", got)
	}
}

func TestLimitsIncludeTheirBounds(t *testing.T) {
	e := parse(t, "expect = { at_most = { wait_max = 308, paid = 5 }, at_least = { proofs = 3, rejected = 0 } }").Expect
	missed := e.Missed(map[string]any{"wait_max": 309.0, "paid": 5.0, "proofs": 2.0, "rejected": 0.0})
	want := []string{"wait_max is 309, and should be at most 308", "proofs is 2, and should be at least 3"}
	if !slices.Equal(missed, want) {
		t.Errorf("got %q", missed)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("epochs = 2\n[chain]\nwindow = 60\n[[attack]]\nlies = 3\n[[fault]]\nwho = 'leader'\naction = 'kill'")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse([]byte(text))
		if _, ok := errors.AsType[*Error](err); err != nil && !ok || err == nil && s.Chain.Validate() != nil {
			t.Errorf("got %+v, %v", s, err)
		}
	})
}
