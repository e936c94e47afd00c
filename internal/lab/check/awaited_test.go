package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// compareAwaited sets the model of the leader's policy against the policy, after a block.
func (w *twins) compareAwaited() {
	next := *w.model
	var passed []chain.Key
	for _, p := range next.passed {
		for key, account := range next.accounts {
			if slices.Contains(p.seats, account) {
				passed = append(passed, key)
			}
		}
	}
	slices.SortFunc(passed, func(a, b chain.Key) int { return slices.Compare(a[:], b[:]) })
	if !slices.Equal(slices.Compact(passed), w.ledger.PassedOver()) {
		w.t.Fatalf("in block %d the ledger finds %v passed over, and the model %v", next.height, w.ledger.PassedOver(), next.passed)
	}
	if !next.votes() {
		return
	}
	next.keptAtStart = next.keptRecord
	for key, s := range next.seats {
		if got, _ := w.ledger.Seat(key); w.ledger.Awaited()(got) != next.awaited(s) {
			w.t.Fatalf("after block %d the leader and the model differ on whether to wait for %+v", next.height, *s)
		}
	}
	if _, due := w.ledger.AwaitedSettlement(); due != next.settlementIsDue() {
		w.t.Fatalf("after block %d the leader and the model differ on whether a settlement is due", next.height)
	}
}

func TestEachLineOfRule36(t *testing.T) {
	c := chain.ReferenceContinuous()
	c.Rules, c.VoteTicks = 5, 30
	dry := bucketOf(&c).capacity()
	for name, test := range map[string]struct {
		voter
		confirmed, kept uint64
		want            bool
	}{
		"an elector that has never voted":         {voter{spent: dry - bucketOf(&c).token}, 4, 0, true},
		"a joining seat before the first epoch":   {voter{spent: dry, joining: true}, 0, 0, false},
		"a joining seat that has voted":           {voter{spent: dry, joining: true, voted: 4}, 4, 0, true},
		"a dry seat before the first epoch":       {voter{spent: dry}, 0, 0, true},
		"a dry seat that has never voted":         {voter{spent: dry}, 4, 0, false},
		"one that is excused":                     {voter{spent: dry, voted: 1, excused: 5}, 4, 0, true},
		"one whose vote is a block within":        {voter{spent: dry, voted: 3}, 4, 3, true},
		"one whose vote is a whole window behind": {voter{spent: dry, voted: 2}, 4, 0, false},
		"one whose epoch is pruned":               {voter{spent: dry, voted: 3}, 4, 4, false},
	} {
		m := &model{Constants: c, terms: enactments{{Terms: &chain.Terms{Constants: c}}}, open: inbox{epoch: 6}, confirmed: test.confirmed}
		for closed := range uint64(5) {
			m.outboxes = append(m.outboxes, &outbox{closed: 10 + closed})
		}
		m.confirmedAt, m.keptAtStart = 11+c.Window, test.kept
		if got := m.awaited(&seat{voter: test.voter}); got != test.want {
			t.Errorf("%s: awaited is %t", name, got)
		}
	}
}

// A leader says which settlement it makes next, as some entries have left the ledger.
type leader func(w *voters) (chain.Settlement, bool)

func carefulLeader(w *voters) (chain.Settlement, bool) { return w.ledger.AwaitedSettlement() }

// carelessLeader waits only for the electors, as the release 727021fe does.
func carelessLeader(w *voters) (chain.Settlement, bool) { return w.ledger.Settlement() }

// stubbornLeader also waits for the seats that a game has passed over.
func stubbornLeader(w *voters) (chain.Settlement, bool) {
	move, due := w.ledger.AwaitedSettlement()
	for key := range w.model.seats {
		s, seated := w.ledger.Seat(key)
		_, voted := s.NextEnd()
		due = due && (voted || !seated)
	}
	return move, due
}

// led has a leader's settlements in place of the random ones of a block.
func (w *voters) led(next leader, drawn []chain.Entry) (entries []chain.Entry) {
	d := w.ledger.Draft(0)
	defer d.BuildAndUndo()
	add := func(e chain.Entry) bool {
		taken := try(d, e) == chain.OK
		if taken {
			entries = append(entries, e)
		}
		return taken
	}
	settle := func() {
		for move, due := next(w); due && add(chain.Entry{Move: move}); {
			move, due = next(w)
		}
	}
	for _, e := range drawn {
		if kind := e.Move.Kind(); kind != chain.KindSettlement {
			if kind == chain.KindAppendix {
				settle()
			}
			add(e)
		}
	}
	settle()
	return entries
}

// ledChain is a random chain, with seats that lie, fall silent, come and go.
func ledChain(t *testing.T, seed uint64, next leader) *voters {
	w := newVoters(t, seed, true)
	w.appends, w.Note.UpgradedThrough = seed%2 == 0, record.EveryBlock
	for range 300 {
		w.offer(w.led(next, w.drawBlock(seed%3 > 0)))
	}
	return w
}

func (w *voters) violationsOf(rules ...Rule) []Violation {
	return slices.DeleteFunc(w.replayVotes(func(*model, []*chain.Block) {}), func(v Violation) bool { return !slices.Contains(rules, v.Rule) })
}

func TestALeaderThatFollowsThePolicyIsNeverBlamed(t *testing.T) {
	seeds := uint64(6)
	if needs.Long() {
		seeds = 120
	}
	for seed := range seeds {
		if found := ledChain(t, seed, carefulLeader).violationsOf(CarelessSettlement, SlowSettlement, SecondWindow); len(found) > 0 {
			t.Errorf("chain %d: %v", seed, found)
		}
	}
}

func TestACarelessLeaderIsFoundUnlessItMayBeOfAnEarlierRelease(t *testing.T) {
	for seed := range uint64(2) {
		w := ledChain(t, seed, carelessLeader)
		found := w.violationsOf(CarelessSettlement)
		if len(found) == 0 {
			t.Fatalf("chain %d shows no careless settlement", seed)
		}
		w.Note.UpgradedThrough = found[0].Height
		if within := w.violationsOf(CarelessSettlement); len(within) == 0 {
			t.Errorf("chain %d passes, though block %d was of this release", seed, found[0].Height)
		}
		w.Note.UpgradedThrough--
		if blamed := w.violationsOf(CarelessSettlement, SlowSettlement, SecondWindow); len(blamed) > 0 {
			t.Errorf("chain %d blames an earlier release: %v", seed, blamed)
		}
		var counted Continuity
		m := newModel(w.Genesis, nil)
		for _, b := range w.built {
			m.record(b.Recorded)
			m.step(b.Entries, b.Tick, func(chain.Entry, *breach) {})
			m.headers = append(m.headers, b.Hash())
			counted.observe(b, m, nil)
		}
		if text := (&Report{Continuity: counted}).String(); counted.CarelessEpochs < len(found) || !strings.Contains(text, "without an awaited seat's vote") {
			t.Errorf("chain %d has %d, and the report counts %d:\n%s", seed, len(found), counted.CarelessEpochs, text)
		}
	}
}

func TestALeaderThatWaitsForASeatThatIsNotAwaitedIsFound(t *testing.T) {
	if len(ledChain(t, 0, stubbornLeader).violationsOf(SlowSettlement)) == 0 {
		t.Error("it was not found")
	}
}

// The seat has no tokens, so only its voted can give it a veto.
func TestASilentSeatMayBeAwaitedOnlyUntilAGameHasPassedItOver(t *testing.T) {
	for name, test := range map[string]struct {
		recent  []bool // whether its vote seems recent in the block before the game's, in that one, and in the next
		excused uint64
		wrong   bool
	}{
		"it is passed over":     {[]bool{true, false, false}, 0, false},
		"it is excused":         {[]bool{true, true, true}, 2, false},
		"it keeps its veto":     {[]bool{true, true, false}, 0, true},
		"it gets its veto back": {[]bool{true, false, true}, 0, true},
	} {
		c := chain.ReferenceContinuous()
		c.Rules, c.VoteTicks = 5, 30
		s := &seat{voter: voter{spent: bucketOf(&c).capacity(), voted: 1, excused: test.excused}}
		m := &model{Constants: c, terms: enactments{{Terms: &chain.Terms{Constants: c}}}, open: inbox{epoch: 3}, confirmed: 2, outboxes: []*outbox{{closed: 1}, {closed: 2}}}
		m.seats = map[chain.Key]*seat{key(liar): s}
		var judge checker
		all := silences{key(liar): {missed: 2}}
		for i, recent := range test.recent {
			b := &chain.Block{Header: chain.Header{Height: 400 + uint64(i)}}
			if m.height, m.confirmedAt = b.Height, b.Height; recent {
				m.confirmedAt = 3
			}
			if i == 1 {
				b.Outcome.Confirmed = &chain.Confirmation{Epoch: 2, Span: chain.Span{1}, Claimant: key(honest)}
			}
			judge.checkBroken(all, b, m)
		}
		if hasRule(judge.violations(), SecondWindow) != test.wrong {
			t.Errorf("if %s: %v", name, judge.violations())
		}
	}
}
