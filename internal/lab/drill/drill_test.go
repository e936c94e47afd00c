package drill

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
)

func TestACensorSpendsItsBudgetInTicks(t *testing.T) {
	// In blocks, w is a tick with an honest move waiting, . one without, and F a full block.
	for _, c := range []struct {
		pattern          scenario.Pattern
		blocks, censored string
	}{
		{scenario.Burst, "w.FFw.ww....", "xxxxxxx     "},
		{scenario.Spread, "wwwwwwwwwwwwwwww", "x  x  x  x  x   "},
		{scenario.Spread, "FwFwwww", "xx   x "},
		{scenario.Targeted, "..wwww.w.www", "  xxx  x x  "},
	} {
		constants := chain.Reference()
		constants.CensorshipBudget = 10
		censor := newCensor(scenario.Censor{Pattern: c.pattern, BudgetShare: 0.5}, constants, 15)
		got := strings.Map(func(block rune) rune {
			if censor.endBlock(block != 'F', block == 'w') {
				return 'x'
			}
			return ' '
		}, c.blocks)
		if got != c.censored {
			t.Errorf("%s over %q: censored %q, want %q", c.pattern, c.blocks, got, c.censored)
		}
	}
}

func TestATargetedCensorSpendsItsWholeBudgetOnOnePath(t *testing.T) {
	c := chain.Reference()
	for c.SplitLevels = 1; c.SplitLevels <= chain.MaxSplitLevels; c.SplitLevels++ {
		censor := newCensor(scenario.Censor{Pattern: scenario.Targeted, BudgetShare: 1}, c, c.Window)
		for splits := c.PathMoves() - 2; splits > 0; {
			if !censor.endBlock(true, true) {
				splits--
			}
		}
		if censor.spent != c.CensorshipBudget {
			t.Errorf("with %d levels it spent %d ticks", c.SplitLevels, censor.spent)
		}
	}
}

func TestOnlyLateLiarsWhoMeantToReachAProofAreCutShort(t *testing.T) {
	early, late := attack.Group{Epoch: 1}, attack.Group{Epoch: 1, Start: attack.LastBlock}
	walker := attack.Group{Epoch: 1, Timing: attack.LastMoment, Tactics: []attack.Tactic{attack.WalkAway}}
	for name, c := range map[string]struct {
		groups []attack.Group
		claims int
		want   bool
	}{
		"late":                     {[]attack.Group{late}, 1, true},
		"too late to claim at all": {[]attack.Group{late}, 0, false},
		"late, with early friends": {[]attack.Group{late, early}, 1, false},
		"one claim walks away":     {[]attack.Group{walker}, 1, false},
		"the last of two plays on": {[]attack.Group{walker}, 2, true},
		"no attack":                {nil, 0, false},
	} {
		if got := cutShort(1, c.groups, c.claims); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func outageOf(action scenario.Action, nodes string) outage {
	return outage{strings.Fields("r1 r2 r3 r4 r5"), []string{"v1"}, []*harm{{action, strings.Fields(nodes)}}}
}

func TestWhoReachesWhom(t *testing.T) {
	for _, c := range []struct {
		action                 scenario.Action
		nodes, passes, blocked string
	}{
		{scenario.CutOff, "v1 r1", "v1>r1 r1>v1 r2>r3", "v1>r2 r2>r1 clients>r1 r1>clients"},
		{scenario.Mute, "r1 r2", "r3>r1 clients>r1", "r1>r2 r1>r3 r1>clients"},
		{scenario.Deaf, "v1", "v1>r1", "r1>v1 v2>v1"},
		{scenario.IsolatePeers, "r1 r2", "v1>r1 r1>v1 clients>r1 r1>clients r3>r4", "r1>r2 r1>r3 r3>r1"},
		{scenario.IsolatePeers, "v1", "clients>v1 v2>r1", "v1>r1 r1>v1 v1>v2"},
	} {
		for links, want := range map[string]bool{c.passes: true, c.blocked: false} {
			for link := range strings.FieldsSeq(links) {
				if from, to, _ := strings.Cut(link, ">"); outageOf(c.action, c.nodes).passes(from, to) != want {
					t.Errorf("%s of %s: %s should pass: %v", c.action, c.nodes, link, want)
				}
			}
		}
	}
}

func TestOnlyAValidatorThatCannotReachAQuorumIsHeldDown(t *testing.T) {
	for _, c := range []struct {
		action scenario.Action
		nodes  string
		want   bool
	}{
		{scenario.Wipe, "v1", true},
		{scenario.Pause, "v1", true},
		{scenario.Mute, "v1", true},
		{scenario.Deaf, "v1", true},
		{scenario.CutOff, "v1 r1 r2", true},
		{scenario.CutOff, "v1 r1 r2 r3", false},
		{scenario.CutOff, "r1", false},
		{scenario.Destroy, "r1 r2", false},
		{scenario.SlowDisk, "v1", false},
	} {
		o := outageOf(c.action, c.nodes)
		if o.holdsDown() != c.want {
			t.Errorf("%s of %s: want %v", c.action, c.nodes, c.want)
		}
		o.honest = []string{"v1", "v2"}
		if o.holdsDown() && c.nodes == "v1" {
			t.Errorf("%s of one validator holds down two", c.action)
		}
	}
}

func TestWhichFaultsAreExcuses(t *testing.T) {
	for _, c := range []struct {
		action    scenario.Action
		nodes     string
		faulted   bool
		hindrance hindrance
	}{
		{scenario.Starve, "r1", false, outOfBounds},
		{scenario.HangDisk, "r1", false, leaderLost},
		{scenario.HangLog, "r1 r2 r3 v1", false, unhindered},
		{scenario.Kill, "r2 r3", false, unhindered},
		{scenario.SlowDisk, "r2 r3 r4", false, outOfBounds},
		{scenario.SlowDisk, "v1", true, unhindered},
		{scenario.CutOff, "r1 r2 r3", true, outOfBounds},
	} {
		if o := outageOf(c.action, c.nodes); o.troublesHonest() != c.faulted || o.hinders("r1") != c.hindrance {
			t.Errorf("%s of %s: faulted %v, hindrance %v", c.action, c.nodes, o.troublesHonest(), o.hinders("r1"))
		}
	}
}

func TestASoundMajorityIsExcusedOnlyForAFailover(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	for name, c := range map[string]struct {
		story    func(*hindrances)
		from, to int64 // The excuse lasts for these milliseconds, which end with a block's time.
	}{
		"a short pause":          {func(h *hindrances) { h.set(leaderLost, at(100)); h.set(unhindered, at(101)) }, 100_000, 103_000},
		"a leader that hangs on": {func(h *hindrances) { h.set(leaderLost, at(100)) }, 100_000, 110_000},
		"no majority":            {func(h *hindrances) { h.set(outOfBounds, at(100)) }, 100_000, 902_000},
		"a quick election":       {func(h *hindrances) { h.led = at(100); h.elected(at(101)) }, 98_400, 103_000},
		"an endless election":    {func(h *hindrances) { h.led = at(100); h.elected(at(800)) }, 98_400, 108_400},
		"an election that waits for the gates": {func(h *hindrances) {
			h.set(outOfBounds, at(100))
			h.set(unhindered, at(200))
			h.led, h.unable = at(100), at(300)
			h.elected(at(800))
		}, 98_400, 310_000},
	} {
		h := hindrances{blockTime: 2 * time.Second}
		c.story(&h)
		if got := h.end(at(900)); !slices.Equal(got, []record.Lapse{{From: c.from, To: c.to, Lost: c.to - c.from}}) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestOnlyWhatOtherProgramsTakeIsStarvation(t *testing.T) {
	const ms = time.Millisecond
	from, to := time.Unix(0, 0), time.Unix(1, 0)
	for name, c := range map[string]struct {
		idle, drill time.Duration // of two cores, in a second
		lost        int64
	}{
		"the drill fills the machine": {0, 1900 * ms, 0},
		"a quiet machine":             {1700 * ms, 100 * ms, 0},
		"others take half":            {0, 1000 * ms, 200},
		"others take it all":          {0, 0, 400},
	} {
		s := starvation{last: waits{"a": 50 * ms, "b": 0}}
		s.sample(from, to, waits{"a": 450 * ms, "b": 300 * ms, "new": time.Hour}, outsideShare(cpuUse{at: from}, cpuUse{to, c.idle, c.drill}, 2))
		if s.total() != c.lost {
			t.Errorf("%s: %d ms were lost, want %d", name, s.total(), c.lost)
		}
	}
}

func TestARecoveryEndsWhenItsLastMoveIsCommitted(t *testing.T) {
	at := func(height uint64) moment { return moment{height, time.Unix(2*int64(height), 0)} }
	page := func(number uint32) duty { return duty{chain.KindPayPage, chain.Node{Epoch: 1}, number} }
	r := newRecovery(1, "v1", at(10), []duty{claimDuty(1), page(0), page(1)})
	expect := func(why string, wantBlocks uint64, wantSeconds float64) {
		t.Helper()
		if blocks, elapsed := r.took(at(50)); blocks != wantBlocks || elapsed.Seconds() != wantSeconds {
			t.Errorf("%s: %d blocks and %s", why, blocks, elapsed)
		}
	}
	r.waive(1, at(11))
	expect("the pages are still owed", 39, 80)
	r.follow(nil, false, at(18))
	r.follow([]duty{page(0)}, false, at(19))
	r.follow([]duty{page(1)}, true, at(20))
	r.follow([]duty{claimDuty(2)}, true, at(30))
	expect("it missed the blocks from 11 to 18", 8, 20)
}

// bout is a dispute over 1,024 leaves, between the truth and one lie at each of some steps.
type bout struct {
	*dispute
	height uint64
	leaves [][]chain.Hash // of each side, the true one first
}

func newBout(lies ...int) *bout {
	c := chain.Reference()
	c.TraceBits, c.Window = 10, 80
	b := &bout{dispute: newDispute(c, &chain.Block{Outcome: chain.Outcome{Closed: &chain.Close{Epoch: 1}}})}
	for side := range len(lies) + 1 {
		b.leaves = append(b.leaves, make([]chain.Hash, 1<<c.TraceBits))
		if side > 0 {
			b.leaves[side][lies[side-1]][0] = 1
		}
	}
	b.truth, b.knowsTruth = chain.Span(merkle.Root(b.leaves[0], c.TraceBits)), true
	return b
}

// play commits a block in which the first few sides claim, or bisect all that they can.
func (b *bout) play(t *testing.T, sides int) {
	t.Helper()
	b.height++
	block := &chain.Block{Header: chain.Header{Height: b.height, Tick: true}}
	changes, made := &block.Outcome.Game, map[chain.Node]bool{}
	for _, leaves := range b.leaves[:sides] {
		root := b.game.Root(chain.Span(merkle.Root(leaves, 10)))
		if b.height == 1 {
			changes.Claims = append(changes.Claims, root.Span)
		}
		for _, due := range b.game.Due(root) {
			if n, h := due.Node, due.Node.Height-1; h >= 0 && !made[n] {
				made[n] = true
				half := func(start uint64) chain.Span { return chain.Span(merkle.Root(leaves[start:start+1<<h], h)) }
				changes.Bisections = append(changes.Bisections, chain.Bisection{Node: n, Left: half(n.Start), Right: half(n.Start + 1<<h)})
			}
		}
	}
	if err := b.follow(block); err != nil {
		t.Fatal(err)
	}
}

func TestGames500WaitsUntilTheAttackReachesNoFurther(t *testing.T) {
	for _, c := range []struct {
		name          string
		sides         int // that play on after claiming
		block, fronts int
	}{
		{"the last two lies part at height 7", 4, 4, 3},
		{"the liars walk away", 1, 12, 1},
	} {
		b := newBout(0, 200, 1000)
		for b.play(t, 4); !b.peaked(true, 3) && b.height < 50; {
			b.play(t, c.sides)
		}
		if int(b.height) != c.block || b.peak != c.fronts {
			t.Errorf("%s: fired in block %d with %d nodes under dispute", c.name, b.height, b.peak)
		}
	}
}

func TestLiesCountAsGamesIfTheyPartAboveTheLastSplit(t *testing.T) {
	c := chain.Reference()
	for levels, want := range map[int]int{1: 2, 4: 4, 7: 6} {
		c.SplitLevels = levels
		if lastParting(c) != want {
			t.Errorf("with %d levels they must part by height %d, want %d", levels, lastParting(c), want)
		}
	}
}

func TestLateRivalWaitsForTheLastBlockThatStopsALoneClaim(t *testing.T) {
	for ticks, want := range map[int]bool{1: false, 77: false, 78: true} {
		b := newBout(0)
		for range 1 + ticks {
			b.play(t, 1)
		}
		rival := chain.GameChanges{Claims: []chain.Span{chain.Span(merkle.Root(b.leaves[1], 10))}}
		if err := b.follow(&chain.Block{Header: chain.Header{Tick: true}, Outcome: chain.Outcome{Game: rival}}); err != nil {
			t.Fatal(err)
		}
		if _, won := b.game.Winner(); won || slices.Contains(b.reached(), scenario.LateRival) != want {
			t.Errorf("a rival after %d of %d ticks reached %v", ticks, b.game.Window(), b.reached())
		}
	}
}

func TestABackupFollowsChangesThatKeepASize(t *testing.T) {
	b := &backup{from: t.TempDir(), to: filepath.Join(t.TempDir(), "copy")}
	step := func(errs ...error) {
		t.Helper()
		for _, err := range append(errs, b.refresh()) {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	kept, gone := filepath.Join("dir", "kept"), "gone"
	step(os.Mkdir(filepath.Join(b.from, "dir"), 0o700),
		os.WriteFile(filepath.Join(b.from, kept), []byte("old"), 0o600), os.WriteFile(filepath.Join(b.from, gone), nil, 0o600))
	step(os.WriteFile(filepath.Join(b.from, kept), []byte("new"), 0o600), os.Remove(filepath.Join(b.from, gone)))
	if text, _ := os.ReadFile(filepath.Join(b.to, kept)); string(text) != "new" || len(fileVersions(b.to)) != 3 {
		t.Errorf("the copy has %q, among %v", text, fileVersions(b.to))
	}
}

func TestALeaderThatKeepsTheLeadOnASlowDiskIsExcusedOnlyForAFailover(t *testing.T) {
	slow, h := outageOf(scenario.SlowDisk, "r1"), hindrances{blockTime: 2 * time.Second}
	for second := range int64(150) { // Each survey of the replicas says so again.
		h.set(slow.hinders("r1"), time.Unix(second, 0))
	}
	if got := h.end(time.Unix(150, 0)); !slices.Equal(got, []record.Lapse{{To: 10_000, Lost: 10_000}}) {
		t.Errorf("of 150 s, these are excused: %v", got)
	}
}

// The others replace a slow leader each time, but it takes the lead back at once.
func TestAReplicaThatLeadsAgainWithTheSameFaultIsNotExcusedAgain(t *testing.T) {
	slow, h := outageOf(scenario.SlowDisk, "r1"), hindrances{blockTime: 2 * time.Second}
	leaders := []string{"r1", "r2"}
	h.follow(slow, "r1", time.Unix(0, 0))
	for term := range int64(100) {
		h.led = time.Unix(6*term+6, 0)
		now := h.led.Add(100 * time.Millisecond)
		h.elected(now)
		h.depose(leaders[term%2])
		h.follow(slow, leaders[(term+1)%2], now)
	}
	var excused int64
	for _, l := range h.end(time.Unix(601, 0)) {
		excused += l.Lost
	}
	if excused > 30_000 || h.unexplained != 98 {
		t.Errorf("%d ms of 600 s are excused, and %d elections of 100 are unexplained", excused, h.unexplained)
	}
}

func TestEveryElectionThatAFaultExplainsIsExcused(t *testing.T) {
	h := hindrances{blockTime: 2 * time.Second}
	var want []record.Lapse
	for second := int64(100); second < 600; second += 100 {
		h.set(leaderLost, time.Unix(second, 0))
		h.set(unhindered, time.Unix(second+1, 0)) // The leader hands over only after its fault has ended.
		h.led = time.Unix(second+2, 0)
		h.elected(time.Unix(second+3, 0))
		want = append(want, record.Lapse{From: second * 1000, To: (second + 3) * 1000, Lost: 3000},
			record.Lapse{From: (second + 3) * 1000, To: (second + 5) * 1000, Lost: 2000})
	}
	if got := h.end(time.Unix(600, 0)); !slices.Equal(got, want) || h.unexplained > 0 {
		t.Errorf("%d elections are unexplained, and these times are excused: %v", h.unexplained, got)
	}
}

func TestElectionsThatNoFaultExplainsAreNotAllExcused(t *testing.T) {
	h := hindrances{blockTime: 2 * time.Second}
	for second := int64(3); second < 600; second += 3 {
		h.led = time.Unix(second, 0)
		h.elected(h.led.Add(100 * time.Millisecond))
	}
	var excused int64
	for _, l := range h.end(time.Unix(600, 0)) {
		excused += l.Lost
	}
	if excused > 300_000 {
		t.Errorf("five sound replicas had no leader for 20 s of 600, and %d ms are excused", excused)
	}
}

// The first replica has a slow disk, and has been replaced once. Another fault begins, and it then leads again.
func TestOnlyAFaultThatMayLeaveNoBetterLeaderExcusesASlowOneAgain(t *testing.T) {
	for _, c := range []struct {
		struck string
		want   hindrance
	}{
		{"v1", unhindered},
		{"r3", unhindered},
		{"r1", leaderLost},    // It has a new fault of its own.
		{"r2", leaderLost},    // The leader is lost, and the slow one may have the longest log.
		{"r3 r4", leaderLost}, // For a while there was no sound majority.
	} {
		slow, h := outageOf(scenario.SlowDisk, "r1"), hindrances{blockTime: 2 * time.Second}
		h.depose("r1")
		worse := slow
		worse.harms = append(slices.Clone(slow.harms), &harm{scenario.Pause, strings.Fields(c.struck)})
		h.changed(slow, worse, "r2")
		h.changed(worse, slow, "r2")
		h.follow(slow, "r1", time.Unix(100, 0))
		if h.state != c.want {
			t.Errorf("after a pause of %s, the hindrance is %d, and should be %d", c.struck, h.state, c.want)
		}
	}
}
