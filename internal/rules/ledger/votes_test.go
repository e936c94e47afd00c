package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// docs/votes.md has the rules, and journal/votes.md the attacks that these tests repeat.

const grace = 4

// voting is pipelined, with votes. A bucket holds 21 tokens, and the short grace is 2.
func voting() chain.Constants {
	c := pipelined()
	c.Rules, c.VoteTicks, c.CloseBlocks = chain.KnownRules, grace, 1
	return c
}

// beforeVotes is the same chain in the last edition that has agreements.
func beforeVotes() chain.Constants {
	c := voting()
	c.Rules, c.VoteTicks = chain.ProgressRules, 0
	return c
}

// ballot is a vote for some ends, from an epoch on.
func (w *world) ballot(first uint64, stories ...story) chain.Vote {
	e, _ := w.Epoch(first)
	v := chain.Vote{First: first, Start: e.Start}
	for i, s := range stories {
		v.Epochs = append(v.Epochs, chain.VotedEpoch{Inputs: w.InputsOf(first + uint64(i)), End: s.end})
	}
	return v
}

func (w *world) tally(v chain.Vote, seats ...chain.Account) chain.Entry {
	m := chain.Tally{Vote: v}
	for _, seat := range seats {
		m.Signers = append(m.Signers, chain.Signer{Seat: seat, Signature: v.Sign(w.ID(), secretOf(byte(seat)))})
	}
	return chain.Entry{Move: m}
}

// votes is for one end in every pending epoch, or in the newest confirmed one if none is pending.
func (w *world) votes(s story, seats ...chain.Account) chain.Entry {
	first := min(w.ConfirmedEpoch()+1, w.OpenEpoch()-1)
	return w.tally(w.ballot(first, slices.Repeat([]story{s}, int(w.OpenEpoch()-first))...), seats...)
}

func settles(epoch uint64, s story) chain.Entry {
	return chain.Entry{Move: chain.Settlement{Epoch: epoch, End: s.end}}
}

func (w *world) transfer() chain.Entry { return w.entry(alice, chain.Transfer{To: bob, Amount: 1}) }

// step makes a block in which some seats vote for the truth, and all that can be settled is. A busy one has a message too.
func (w *world) step(busy bool, voters ...chain.Account) {
	var entries []chain.Entry
	for _, seat := range voters {
		entries = append(entries, w.votes(anyStory('t'), seat))
	}
	if busy {
		entries = append(entries, w.transfer())
	}
	for epoch := w.ConfirmedEpoch() + 1; epoch < w.OpenEpoch(); epoch++ {
		entries = append(entries, settles(epoch, anyStory('t')))
	}
	w.try(entries...)
}

func (w *world) voter(key chain.Key) ledger.Seat {
	seat, _ := w.Seat(key)
	return seat
}

func (w *world) tokens(key chain.Key) uint64 {
	return w.Played().WaitBucket().Tokens(w.voter(key).Spent)
}

func (w *world) wantTokens(key chain.Key, want uint64) {
	w.t.Helper()
	if got := w.tokens(key); got != want {
		w.t.Fatalf("after block %d, %c has %d tokens, and not %d", w.Height(), key[0], got, want)
	}
}

// refute has the two seats play the oldest game to its end. The truth then wins as entry closes.
func (w *world) refute(truth, lie story) {
	id := w.Game().Epoch()
	w.last(chain.OK, w.entry(honest, truth.claim(id)), w.entry(liar, lie.claim(id)))
	ours, leaf := truth.path(w)
	theirs, _ := lie.path(w)
	for i := range ours {
		w.last(chain.OK, w.entry(honest, ours[i]), w.entry(liar, theirs[i]))
	}
	w.expect(chain.OK, honest, chain.Prove{Node: leaf, Witness: truth.end[:]})
}

// drained returns a world in which only one seat has voted, until the other's bucket is empty and nothing is pending.
func drained(t testing.TB, c chain.Constants, voter chain.Account) *world {
	w := pending(t, c, 1)
	for w.ConfirmedEpoch() == 0 {
		w.step(false, voter)
	}
	return w
}

func TestOneBlockTakesTheVotesAndSettlesAndPays(t *testing.T) {
	w := newWorld(t, voting())
	w.closeWith(chain.Withdraw{To: bob, Amount: 1})
	truth, page := outbox(1, accepted(1, 1))
	w.noTicks = true
	b := w.last(chain.Duplicate, w.votes(truth, honestSeat, liarSeat), settles(1, truth), w.entry(stranger, page), w.entry(stranger, page))
	if c := b.Outcome.Confirmed; c.End != truth.end || !c.Settled() || w.balance(bob) != funds+1 || w.PaidEpoch() != 1 {
		t.Fatalf("it confirmed %+v, and bob has %d", c, w.balance(bob))
	}
	read, err := chain.DecodeBlock(b.Encode())
	if err != nil || !bytes.Equal(read.Encode(), b.Encode()) {
		t.Fatalf("the block reads back with %v", err)
	}
}

func TestOnlyPagesAndSettlementsFollowASettlement(t *testing.T) {
	truth := anyStory('t')
	for name, c := range map[string]struct {
		want  chain.Reason
		entry func(*world) chain.Entry
	}{
		"a rekey":      {chain.Busy, func(w *world) chain.Entry { return w.entry(honest, chain.Rekey{Key: playing(9)}) }},
		"a stake":      {chain.Busy, func(w *world) chain.Entry { return w.entry(alice, chain.Stake{Amount: bond}) }},
		"a claim":      {chain.Busy, func(w *world) chain.Entry { return w.entry(liar, anyStory('x').claim(1)) }},
		"a tally":      {chain.Malformed, func(w *world) chain.Entry { return w.votes(truth, honestSeat) }},
		"a restore":    {chain.Malformed, func(w *world) chain.Entry { return restored(w) }},
		"the same":     {chain.Late, func(*world) chain.Entry { return settles(1, truth) }},
		"a settlement": {chain.OK, func(*world) chain.Entry { return settles(2, truth) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := pending(t, voting(), 2)
			w.last(chain.OK, w.votes(truth, honestSeat, liarSeat))
			w.last(c.want, settles(1, truth), c.entry(w))
		})
	}
}

func restored(w *world) chain.Entry {
	return chain.Entry{Move: chain.Roll{Height: w.Height() + 1, Restored: true}}
}

func TestVotesReplaceRollsAndAgreementsOnlyWhereTheyAreOn(t *testing.T) {
	w, truth := pending(t, voting(), 1), anyStory('t')
	w.last(chain.Malformed, w.roll(liarSeat))
	w.last(chain.Malformed, w.entry(honest, truth.claim(1)), signed(w.Endorsement(truth.span()), honestSeat, liarSeat))

	w = pending(t, beforeVotes(), 1)
	w.last(chain.Malformed, w.votes(truth, honestSeat, liarSeat))
	w.last(chain.Malformed, settles(1, truth))
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
}

func TestATallyIsHeldToTheLedgersOwnInputsAndKeys(t *testing.T) {
	w, truth := pending(t, voting(), 2), anyStory('t')
	for _, c := range []struct {
		want   chain.Reason
		change func(*chain.Vote)
	}{
		{chain.Malformed, func(v *chain.Vote) { v.Epochs = nil }},
		{chain.Malformed, func(v *chain.Vote) { v.First = 0 }},
		{chain.Early, func(v *chain.Vote) { v.First, v.Epochs = 2, v.Epochs[1:] }}, // No epoch can be skipped.
		{chain.Early, func(v *chain.Vote) { v.Epochs = append(v.Epochs, v.Epochs[0]) }},
		{chain.BadProof, func(v *chain.Vote) { v.Start[0]++ }},
		{chain.BadProof, func(v *chain.Vote) { v.Epochs[1].Inputs[0]++ }},
		{chain.BadProof, func(v *chain.Vote) { v.Epochs[0].Inputs = chain.Hash{} }}, // bug 3180
	} {
		v := w.ballot(1, truth, truth)
		c.change(&v)
		w.last(c.want, w.tally(v, honestSeat))
	}
	w.last(chain.Malformed, w.votes(truth))
	w.last(chain.Malformed, w.votes(truth, liarSeat, honestSeat))
	w.last(chain.Malformed, w.votes(truth, 0))
	forged := w.votes(truth, honestSeat).Move.(chain.Tally)
	forged.Vote.Epochs[1].End[0]++
	w.last(chain.BadSignature, chain.Entry{Move: forged})
	forged.Signers[0].Signature = forged.Vote.Sign(chain.ID{'o'}, secretOf(byte(honestSeat)))
	w.last(chain.BadSignature, chain.Entry{Move: forged})
}

func TestABlockTakesOneVoteFromASeatAndOnlyOneThatGoesFurther(t *testing.T) {
	w, truth := pending(t, voting(), 2), anyStory('t')
	w.last(chain.Duplicate, w.tally(w.ballot(1, truth), liarSeat), w.votes(truth, liarSeat))
	w.last(chain.Duplicate, w.tally(w.ballot(1, anyStory('x')), liarSeat))
	w.last(chain.OK, w.votes(truth, liarSeat))
	w.last(chain.Duplicate, w.votes(truth, liarSeat))
}

func TestASettlementNeedsEveryElectorsVoteForItsEnd(t *testing.T) {
	w, truth, lie := pending(t, voting(), 1), anyStory('t'), anyStory('x')
	w.last(chain.Early, settles(1, story{}))
	w.last(chain.Early, w.votes(lie, liarSeat), settles(1, lie))
	w.last(chain.Early, w.votes(truth, honestSeat), settles(1, lie))
	w.last(chain.Early, settles(1, truth))
	// The liar's vote counts until a claim has stood against it for the short grace, and may then be replaced.
	w.last(chain.OK, w.entry(honest, truth.claim(1)))
	for range 2 {
		w.last(chain.Duplicate, w.votes(truth, liarSeat))
	}
	w.last(chain.Early, w.votes(truth, liarSeat), settles(1, lie))
	w.last(chain.OK, settles(1, truth))
}

func TestALieMakesNoSeatLateThatContestsItInTime(t *testing.T) {
	w, truth := pending(t, voting(), 1), anyStory('t')
	w.last(chain.OK, w.votes(truth, honestSeat))
	for range grace {
		w.try()
	}
	w.last(chain.OK, w.entry(liar, anyStory('x').claim(1)))
	w.try()
	w.wantTokens(honest, 21)
	w.try()
	w.wantTokens(honest, 20)
}

func TestASettlementNeverOverrulesAClaim(t *testing.T) {
	w, truth, lie := pending(t, voting(), 1), anyStory('t'), anyStory('x')
	w.last(chain.OK, w.votes(truth, honestSeat, liarSeat))
	w.last(chain.Early, w.entry(liar, lie.claim(1)), settles(1, truth))
	w.last(chain.Early, w.entry(honest, truth.claim(1)), settles(1, truth))
}

func TestASettlementConfirmsNoHistory(t *testing.T) {
	w, truth := pending(t, voting(), 2), anyStory('t')
	w.last(chain.OK, w.entry(liar, strategy.Claim(w.Constants(), 1, twinOf(truth))))
	w.last(chain.OK, w.entry(honest, anyStory('u').claim(chain.GameID(2, 0))))
	b := w.last(chain.OK, w.tally(w.ballot(1, truth), honestSeat, liarSeat), settles(1, truth))
	e, _ := w.Epoch(1)
	if c := *b.Outcome.Confirmed; c != (chain.Confirmation{Epoch: 1, End: truth.end}) || !e.Settled() || w.bonds(liar) != [3]uint64{3, 0, 0} {
		t.Fatalf("it confirmed %+v, and the liar has %v", c, w.bonds(liar))
	}
	if len(w.Game().Claims()) != 1 {
		t.Fatal("the claim that built on the true end is gone")
	}
}

func TestASettlementNeedsABondSomewhere(t *testing.T) {
	w, truth := pending(t, voting(), 1), anyStory('t')
	w.last(chain.OK, w.entry(honest, chain.Unstake{Amount: chain.WholeStake}), w.entry(liar, chain.Unstake{Amount: chain.WholeStake}))
	w.last(chain.Early, w.votes(truth, honestSeat, liarSeat), settles(1, truth))
}

func TestAResignedSeatKeepsItsVeto(t *testing.T) {
	w, lie := pending(t, voting(), 1), anyStory('x')
	w.last(chain.Early, w.votes(lie, liarSeat), w.entry(honest, chain.Unstake{Amount: chain.WholeStake}), settles(1, lie))
}

func TestARekeyDropsAThiefsVotesAndLeavesTheBucket(t *testing.T) {
	w, truth, lie := pending(t, voting(), 1), anyStory('t'), anyStory('x')
	for range grace + 5 {
		w.try()
	}
	w.noTicks = true
	before := w.tokens(honest)
	w.last(chain.Early, w.votes(lie, honestSeat, liarSeat), w.entry(honest, chain.Rekey{Key: playing(9)}), settles(1, lie))
	w.last(chain.BadSignature, w.votes(lie, honestSeat))
	own := w.votes(truth, 9).Move.(chain.Tally)
	own.Signers[0].Seat = honestSeat
	w.last(chain.OK, chain.Entry{Move: own})
	if w.wantTokens(honest, before); before != 15 {
		t.Fatalf("it had %d tokens", before)
	}
}

func TestADeadSeatCostsOneWindowOnce(t *testing.T) {
	for _, busy := range []bool{false, true} {
		w := pending(t, voting(), 1)
		closedAt := w.Height()
		w.last(chain.OK, w.entry(honest, anyStory('t').claim(1)))
		for w.ConfirmedEpoch() == 0 {
			w.step(busy, honestSeat)
		}
		if waited := w.Height() - closedAt; waited != w.Constants().Window {
			t.Fatalf("the first epoch waited for %d blocks", waited)
		}
		for range 3 {
			for range 100 {
				w.step(busy, honestSeat)
			}
			w.step(true, honestSeat)
			closed := w.OpenEpoch() - 1
			if w.step(busy, honestSeat); w.ConfirmedEpoch() != closed {
				t.Fatalf("epoch %d waits, with %d tokens", closed, w.tokens(liar))
			}
		}
	}
}

func TestASeatThatSignsAFalseEndDrainsLikeADeadOne(t *testing.T) {
	w := pending(t, voting(), 1)
	w.last(chain.OK, w.votes(anyStory('x'), liarSeat))
	w.last(chain.OK, w.entry(honest, anyStory('t').claim(1)))
	for w.ConfirmedEpoch() == 0 {
		w.step(false, honestSeat)
	}
	w.last(chain.BadProof, w.votes(anyStory('x'), liarSeat))
	if e, _ := w.Epoch(1); !e.Settled() || w.tokens(liar) > 0 {
		t.Fatalf("it has %d tokens", w.tokens(liar))
	}
}

func TestASeatGetsBackByVotingOnConfirmedEpochsEvenOnAnIdleChain(t *testing.T) {
	w := drained(t, voting(), liarSeat)
	for range 50 {
		w.try()
	}
	w.wantTokens(honest, 0)
	w.last(chain.OK, w.votes(anyStory('t'), honestSeat))
	b := w.Played().WaitBucket()
	for range (b.Capacity+b.Refill-1)/b.Refill - 1 {
		w.try()
	}
	if seat := w.voter(honest); seat.Spent != 0 || seat.Absent != 0 {
		t.Fatalf("it is %+v", seat)
	}
}

func TestAFractionOfATokenIsNoVeto(t *testing.T) {
	w := drained(t, voting(), honestSeat)
	w.last(chain.OK, w.votes(anyStory('t'), liarSeat))
	w.noTicks = true
	w.closeWith(chain.Transfer{To: bob, Amount: 1})
	if w.voter(liar).Spent == w.Played().WaitBucket().Capacity {
		t.Fatal("it has gained nothing")
	}
	w.last(chain.OK, w.votes(anyStory('t'), honestSeat), settles(2, anyStory('t')))
}

func TestTheGraceIsShortWhileTheBucketIsLow(t *testing.T) {
	lateAfter := func(w *world) (ticks uint64) {
		w.closeWith(chain.Transfer{To: bob, Amount: 1})
		for last := w.voter(liar).Spent; w.voter(liar).Spent <= last; ticks++ {
			last = w.voter(liar).Spent
			w.try()
		}
		return ticks
	}
	low := drained(t, voting(), honestSeat)
	low.last(chain.OK, low.votes(anyStory('t'), liarSeat))
	if full, low := lateAfter(newWorld(t, voting())), lateAfter(low); full != grace || low != 2 {
		t.Fatalf("it is late after %d ticks, or after %d", full, low)
	}
}

func TestOnlyTicksAreCharged(t *testing.T) {
	w := pending(t, voting(), 1)
	w.noTicks = true
	for range 50 {
		w.try()
	}
	w.wantTokens(honest, 21)
}

func TestADisputeRefillsEveryBucketThatIsNotEmptyAndSparesAFewTicksAfter(t *testing.T) {
	w, truth := drained(t, voting(), honestSeat), anyStory('t')
	w.closeWith(chain.Transfer{To: bob, Amount: 1})
	for w.tokens(honest) > 5 {
		w.try()
	}
	w.closeWith(chain.Transfer{To: bob, Amount: 1})
	w.refute(truth, anyStory('x'))
	w.last(chain.OK, w.tally(w.ballot(2, truth), honestSeat)) // It still owes a vote on epoch 3.
	b := w.Played().WaitBucket()
	step := func(by int64) {
		t.Helper()
		before := w.voter(honest).Spent
		if w.try(); int64(w.voter(honest).Spent-before) != by {
			t.Fatalf("block %d takes it from %d to %d", w.Height(), before, w.voter(honest).Spent)
		}
	}
	for w.ConfirmedEpoch() < 2 {
		step(-int64(b.Refill))
	}
	for range b.ShortGrace {
		step(-int64(b.Refill))
	}
	step(int64(b.Token))
	w.wantTokens(liar, 0)
}

func TestARestoreFillsTheBucketsAndADeadSeatDrainsDuringItsWait(t *testing.T) {
	w := drained(t, voting(), honestSeat)
	w.closeWith(chain.Transfer{To: bob, Amount: 1})
	w.try()
	absent := w.voter(liar).Absent
	w.last(chain.Early, restored(w), w.votes(anyStory('t'), honestSeat), settles(2, anyStory('t')))
	if w.wantTokens(liar, 20); absent == 0 || w.voter(liar).Absent != absent {
		t.Fatalf("its absence went from %d to %d", absent, w.voter(liar).Absent)
	}
	for w.WaryTicks() > 0 {
		w.last(chain.Early, settles(2, anyStory('t')))
	}
	w.last(chain.OK, settles(2, anyStory('t')))
}

func TestUnbondingMoneyBuysAnEmptyBucket(t *testing.T) {
	c := voting()
	c.UnbondBlocks = 1000
	w := pending(t, c, 1)
	w.last(chain.OK, w.entry(liar, chain.Unstake{Amount: chain.WholeStake}))
	for w.Seated(liar) {
		w.step(true, honestSeat)
	}
	w.noTicks = true
	w.last(chain.OK, w.entry(alice, chain.Pay{To: liar, Amount: 5}), w.entry(liar, chain.Stake{Amount: bond}), w.entry(bob, chain.Stake{Amount: bond}))
	w.last(chain.OK, w.entry(bob, chain.Rekey{Key: playing(w.voter(bob).Account)}))
	w.noTicks = false
	w.step(false, w.voter(bob).Account, liarSeat)
	w.wantTokens(liar, 0)
	w.wantTokens(bob, 21)
}

func TestAnEmptyBucketLapsesItsSeat(t *testing.T) {
	c := voting()
	c.LapseTicks = 4 * c.DormantTicks
	w := drained(t, c, honestSeat)
	for w.Seated(liar) && w.Height() < 1000 {
		w.step(true, honestSeat)
	}
	// The bucket ran dry in block 25, and the block after the drained world's last is not counted.
	if want := 25 + c.LapseTicks + 1; w.Height() != want || !w.Seated(honest) {
		t.Fatalf("it lapsed in block %d, and not in %d", w.Height(), want)
	}
}

func TestASeatWithinItsBudgetsKeepsItsWholeGrace(t *testing.T) {
	c := voting()
	c.CensorshipBudget, c.AbsenceBudget, c.Window, c.DormantTicks, c.RecordEpochs = 4, 6, 28, 28, 50
	w, b := pending(t, c, 1), c.WaitBucket()
	for tick := range 5 * c.Bounds().BudgetTicks {
		if tick%c.Bounds().BudgetTicks < 10 {
			w.step(true, liarSeat)
		} else {
			w.step(true, honestSeat, liarSeat)
		}
		if w.tokens(honest) < b.Tokens(0)-b.Cover {
			t.Fatalf("after block %d it has %d tokens", w.Height(), w.tokens(honest))
		}
	}
}

func TestASnapshotKeepsTheVotes(t *testing.T) {
	w, truth := pending(t, voting(), 3), anyStory('t')
	w.last(chain.OK, w.votes(truth, honestSeat))
	w.refute(truth, anyStory('x'))
	for w.ConfirmedEpoch() < 3 {
		twin := w.fresh()
		if err := twin.Restore(w.Snapshot()); err != nil {
			t.Fatal(err)
		}
		b, _ := w.try(settles(w.ConfirmedEpoch()+1, truth))
		if err := twin.Apply(b); err != nil || !bytes.Equal(twin.Snapshot(), w.Snapshot()) {
			t.Fatalf("block %d: the twin differs: %v", b.Height, err)
		}
	}
}

func TestTheListHasThePagesOfEveryConfirmedEpoch(t *testing.T) {
	w := newWorld(t, voting())
	var stories []story
	var pages []chain.Entry
	for epoch := range uint64(3) {
		w.closeWith(chain.Withdraw{To: bob, Amount: 1})
		truth, page := outbox(epoch+1, accepted(1, 1))
		stories, pages = append(stories, truth), append(pages, chain.Entry{Expiry: 20, Move: page})
	}
	w.last(chain.OK, w.tally(w.ballot(1, stories...), honestSeat, liarSeat), settles(1, stories[0]), settles(2, stories[1]), settles(3, stories[2]))
	if got := worklist.Of(w.Ledger).Payouts; len(got) != 3 || got[2].End != stories[2].end || len(got[2].Pages) != 1 {
		t.Fatalf("it lists %+v", got)
	}
	if w.last(chain.OK, pages...); w.PaidEpoch() != 3 {
		t.Fatalf("only %d are paid", w.PaidEpoch())
	}
}

func TestAnAmendmentTurnsVotesOnAndOnlyNewBucketsAreFilled(t *testing.T) {
	w := newWorld(t, beforeVotes())
	// Each switch drains, so the old terms' last epoch is confirmed by their own rules.
	amend := func(change func(*chain.Constants)) {
		w.enact(func(t *chain.Terms) { change(&t.Constants) })
		w.win()
		w.closeOne()
	}
	drain := func() {
		for w.Game() != nil || w.tokens(liar) > 0 {
			w.step(false, honestSeat)
		}
	}
	amend(func(c *chain.Constants) { *c = voting() })
	w.wantTokens(liar, 21)
	drain()
	amend(func(c *chain.Constants) { c.ClaimQuota++ })
	w.wantTokens(liar, 0)
	drain()
	amend(func(c *chain.Constants) { c.VoteTicks++ })
	for range grace { // The clock has started afresh too, so nothing is overdue.
		w.try()
	}
	w.wantTokens(liar, 20)
}

func TestAnEmptyBucketEarnsNoStipend(t *testing.T) {
	w := newWorld(t, voting())
	w.enact(func(t *chain.Terms) { t.Defenders, t.Stipend, t.Constants.Seats = []chain.Key{honest, liar}, 3, 5 })
	for w.tokens(liar) > 0 {
		w.step(true, honestSeat)
	}
	tipped := w.transfer()
	tipped.Tip = 100
	if got := w.last(chain.OK, tipped).Outcome.Stipends; !slices.Equal(got, []chain.Stipend{{Account: honestSeat, Amount: 3}}) {
		t.Fatalf("the stipends are %v", got)
	}
}

func (w *world) reach(key chain.Key) uint64 { return w.Reaches()(w.voter(key).Voter) }

func TestEveryVoteCountsInADisputeButNoneSettlesIt(t *testing.T) {
	w, truth, lie := pending(t, voting(), 1), anyStory('t'), anyStory('x')
	w.last(chain.OK, w.entry(liar, lie.claim(1)))
	for range grace {
		w.try()
	}
	w.last(chain.Duplicate, w.votes(truth, honestSeat))
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.votes(truth, honestSeat))

	w = pending(t, voting(), 1)
	w.last(chain.Early, w.entry(honest, truth.claim(1)), w.entry(liar, lie.claim(1)), w.votes(truth, honestSeat, liarSeat), settles(1, truth))
}

func TestAVoteForAnotherEndIsLostWithAllThatFollowIt(t *testing.T) {
	w, truth := pending(t, voting(), 2), anyStory('t')
	w.last(chain.OK, w.tally(w.ballot(1, anyStory('x'), truth), liarSeat), w.votes(truth, honestSeat))
	if w.win(); w.reach(liar) != 0 || w.reach(honest) != 2 || w.voter(liar).Silent == 0 || w.voter(honest).Silent > 0 {
		t.Fatalf("the seats are %+v", w.Seats())
	}
	// A vote on the pending epoch alone does not take back the one on the confirmed epoch.
	w.last(chain.OK, w.tally(w.ballot(1, truth), liarSeat))
	w.last(chain.OK, w.votes(truth, liarSeat), w.entry(liar, chain.Rekey{Key: playing(liarSeat)}))
	if w.reach(liar) != 1 {
		t.Fatalf("after a rekey it has voted up to epoch %d", w.reach(liar))
	}
}

// Epoch 2's only claim has lost with its parent. Serial 0 is that claim's, so the next game must not have it.
func TestTheGameAfterAnUnclaimedSettlementHasAnUnusedSerial(t *testing.T) {
	w, truth, lie := pending(t, voting(), 3), anyStory('t'), anyStory('x')
	w.refute(truth, lie)
	w.last(chain.OK, w.entry(liar, lie.claim(chain.GameID(2, 1))))
	w.last(chain.OK, w.votes(truth, honestSeat, liarSeat))
	w.until(confirmed)
	w.last(chain.OK, settles(2, truth))
	if got := w.gameIDs(); !slices.Equal(got, []uint64{chain.GameID(3, 1)}) {
		t.Fatalf("the games are %v", got)
	}
}

func TestIdleTicksAfterADisputeAreNotSpared(t *testing.T) {
	w := pending(t, voting(), 1)
	for w.tokens(liar) > 2 {
		w.try()
	}
	w.refute(anyStory('t'), anyStory('x'))
	w.until(confirmed)
	before := w.voter(liar).Spent
	if w.try(); before == 0 || w.voter(liar).Spent != before {
		t.Fatalf("it had spent %d, and now %d", before, w.voter(liar).Spent)
	}
}

func TestARollComesBeforeTheTallies(t *testing.T) {
	w := pending(t, voting(), 1)
	w.last(chain.Malformed, w.votes(anyStory('t'), honestSeat), restored(w))
}

func TestRecordsFollowSettlementsThoughNoBlockIsATick(t *testing.T) {
	w := pending(t, voting(), 1)
	w.noTicks = true
	for range 2*w.Constants().RecordEpochs + 5 {
		w.step(true, honestSeat, liarSeat)
	}
	if w.RecordedEpoch() <= w.Constants().RecordEpochs {
		t.Fatalf("%d epochs are paid, and %d recorded", w.PaidEpoch(), w.RecordedEpoch())
	}
}

func TestLaterPagesAreListedOnlyWithinHalfALaneThoughTheEscrowIsShort(t *testing.T) {
	c := voting()
	c.LaneMoves = 4
	w := newWorld(t, c)
	var stories []story
	for epoch := range uint64(3) {
		w.closeWith(chain.Withdraw{To: bob, Amount: 1})
		truth, _ := outbox(epoch+1, accepted(1, 2*supply))
		stories = append(stories, truth)
	}
	w.last(chain.OK, w.tally(w.ballot(1, stories...), honestSeat, liarSeat), settles(1, stories[0]), settles(2, stories[1]), settles(3, stories[2]))
	whole := len(worklist.Of(w.Ledger).Payouts)
	_, page := outbox(1, accepted(1, 2*supply))
	if w.expect(chain.OK, honest, page); whole != 2 || !w.InDebt() || len(worklist.Of(w.Ledger).Payouts) != 2 {
		t.Fatalf("it lists %d epochs, and then %+v", whole, worklist.Of(w.Ledger).Payouts)
	}
}
