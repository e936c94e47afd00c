package check

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// The figures are worked out by hand from rules 1 to 3 of docs/guard.md.
func TestAMessageWeighsWhatThePageSays(t *testing.T) {
	for want, m := range map[uint64]chain.Message{
		48:      {Kind: abi.Withdraw, Allowance: 128, Amount: 1, Seed: 1 << 30},
		49:      {Kind: abi.Deposit, Allowance: 128, Amount: 8192},
		80:      {Kind: abi.Transfer, Allowance: 128, To: 1, Amount: 5000},
		71:      {Kind: abi.Withdraw, Allowance: 128, To: 1, Amount: 5000},
		122:     {Kind: abi.Transfer, Allowance: 128, To: 1, Amount: 1 << 63},
		55:      {Kind: abi.Call, Allowance: 128},
		126:     {Kind: abi.Call, Allowance: 1001},
		1 << 20: {Kind: abi.Call + 256, Allowance: 1 << 23},
	} {
		if got := weightOf(m); got != want {
			t.Errorf("%+v weighs %d, not %d", m, got, want)
		}
	}
}

// newGuarded makes twins whose calls are so large that a few dozen empty the guard's bucket.
func newGuarded(t *testing.T, seed uint64) *voters {
	w := newVoters(t, seed, true)
	c := &w.Genesis.Constants
	c.TraceBits, w.Genesis.Accounts[alice].Ledger = 32, 1<<40
	c.BlockSteps, c.CarrySteps = c.EpochSteps()/16, c.EpochSteps()/7
	if seed%2 == 1 { // The bucket then gains by the window, and not by the room that is left.
		c.Window, c.DormantTicks, c.LapseTicks, c.RecordEpochs = 60, 60, 0, 100
	}
	w.twins = newTwins(w.stage, seed)
	w.sound = true
	return w
}

func (w *voters) offerHeavyBlock() {
	var entries []chain.Entry
	for range w.random.IntN(8) {
		call := chain.Call{
			Allowance: uint32(pick(w.twins, 1<<26, 1<<24, w.near(8*w.model.guardTokens(), 8*w.model.guardTokens()-8*128, 1024))),
			Data:      pick(w.twins, "", "", "some data, for two pieces of it"),
		}
		entries = append(entries, w.entry(key(alice), call), w.entry(key(alice), pick[chain.Move](w.twins,
			chain.Transfer{To: key(bob), Amount: 1 << w.random.IntN(64)}, chain.Deposit{To: key(alice), Amount: 1}, chain.Withdraw{To: key(bob), Amount: 3})))
	}
	w.offer(append(entries, w.drawBlock(false)...))
}

func TestTheModelAndTheLedgerKeepTheSameGuard(t *testing.T) {
	seen := sightings{}
	for seed := range uint64(6) {
		w := newGuarded(t, seed)
		for m := w.model; m.height < 250; {
			kept, recorded := len(m.kept), m.recorded
			w.offerHeavyBlock()
			load := m.load()
			if load.weight > wholeGuard || m.guardTokens() < min(64*bitsInMiB/m.Window, less(commonGuard, load.weight)/64) {
				t.Fatalf("after block %d the load is %+v, and the bucket holds %d", m.height, load, m.guardTokens())
			}
			seen.add("a bucket that was emptied", m.guardTokens() <= roundUp(commonGuard, 64))
			seen.add("the limit on steps", load.steps+1<<26 > m.EpochSteps()/4*3)
			seen.add("a record", m.recorded > recorded)
			seen.add("several superseded states", len(m.kept) > 2)
			seen.add("a state that is let go", len(m.kept) < kept)
		}
	}
	seen.want(t, 5)
}

func TestTheModelFindsPlantedErrorsInTheGuard(t *testing.T) {
	w := newGuarded(t, 1)
	for range 150 {
		w.offerHeavyBlock()
	}
	found := w.replayVotes(func(*model, []*chain.Block) {})
	if hasRule(found, Overfull) || hasRule(found, WrongOutcome) {
		t.Fatal(found)
	}
	firstRecord := slices.IndexFunc(w.built, func(b *chain.Block) bool { return b.Recorded > 0 })
	firstTarget := slices.IndexFunc(w.built, func(b *chain.Block) bool { return b.Outcome.Progress.Target > 0 })
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(*model, []*chain.Block)
	}{
		"an empty bucket admits moves":    {Overfull, func(m *model, _ []*chain.Block) { m.lacking = fullBucket }},
		"a full guard admits moves":       {Overfull, func(m *model, _ []*chain.Block) { m.open.weight, m.begun = wholeGuard, wholeGuard }},
		"a state is recorded with no aim": {WrongOutcome, func(_ *model, b []*chain.Block) { b[firstRecord].Recorded++ }},
		"a target is named early":         {WrongOutcome, func(_ *model, b []*chain.Block) { b[firstTarget-1].Outcome.Progress.Target = 1 }},
		"a target would need a 13th state": {WrongOutcome, func(m *model, _ []*chain.Block) {
			m.kept = slices.Repeat([]keptState{{supersededAt: 1 << 30, untilTick: 1 << 30}}, mostKept)
		}},
	} {
		if found := w.replayVotes(planted.plant); !hasRule(found, planted.rule) {
			t.Errorf("when %s, it finds %v", name, found)
		}
	}
}

func TestTheModelAndTheLedgerKeepTheSameGuardThroughAmendments(t *testing.T) { // bug 3780
	seen := sightings{}
	for seed := range uint64(4) {
		w := newGuarded(t, seed)
		for m := w.model; m.height < 250; {
			if w.offerHeavyBlock(); m.announced == nil && m.height%20 == 0 {
				w.offer([]chain.Entry{w.drawVoteTerms()})
			}
			drains := m.terms.drained(m.open.epoch)
			seen.add("a drain behind heavy epochs", drains && m.load().weight > m.open.weight+fullBucket)
			seen.add("a drain whose bucket is low", drains && m.guardTokens() <= roundUp(commonGuard, 64))
		}
	}
	seen.want(t, 5)
}
