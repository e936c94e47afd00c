package ledger_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

func TestRefusalsOfUserMoves(t *testing.T) {
	for name, c := range map[string]struct {
		sender chain.Key
		move   chain.Move
		want   chain.Reason
	}{
		"no account":                {stranger, chain.Withdraw{To: alice, Amount: 1}, chain.UnknownAccount},
		"no recipient":              {alice, chain.Withdraw{To: stranger, Amount: 1}, chain.UnknownAccount},
		"nothing":                   {alice, chain.Transfer{To: bob}, chain.Malformed},
		"a payment of nothing":      {alice, chain.Pay{To: bob}, chain.Malformed},
		"a stake of nothing":        {honest, chain.Stake{}, chain.Malformed},
		"an unstake of nothing":     {honest, chain.Unstake{}, chain.Malformed},
		"no room for the fee":       {alice, chain.Deposit{To: alice, Amount: funds}, chain.NoFunds},
		"amount and fee wrap":       {alice, chain.Pay{To: bob, Amount: math.MaxUint64}, chain.NoFunds},
		"too little for an account": {alice, chain.Pay{To: stranger, Amount: 1, MaxAccountFee: 99}, chain.AccountTooDear},
		"the zero key":              {alice, chain.Pay{Amount: 1}, chain.UnsafeKey},
		"the identity, negated":     {alice, chain.Pay{To: chain.Key{0: 1, 31: 0x80}, Amount: 1}, chain.UnsafeKey},
		"no fee for an account":     {alice, chain.Pay{To: stranger, Amount: funds - 1, MaxAccountFee: 100}, chain.NoFunds},
		"call below the minimum":    {alice, chain.Call{Allowance: abi.BasicAllowance - 1}, chain.Malformed},
		"call that can never fit":   {alice, chain.Call{Allowance: 1 << 20}, chain.Oversized},
		"stake below a bond":        {alice, chain.Stake{Amount: bond - 1}, chain.Unbonded},
		"unstake without a seat":    {alice, chain.Unstake{Amount: 1}, chain.Unbonded},
		"unstake too much":          {honest, chain.Unstake{Amount: bond + 1}, chain.NoFunds},
	} {
		t.Run(name, func(t *testing.T) { newWorld(t, small()).expect(c.want, c.sender, c.move) })
	}
}

func TestUserMoveIsAppliedOnceAndThenExpires(t *testing.T) {
	c := small()
	c.MoveLifetime = 10
	w := newWorld(t, c)
	e := w.entry(alice, chain.Pay{To: bob, Amount: 5})
	if _, got := w.try(e, e); !slices.Equal(got, []chain.Reason{chain.OK, chain.Duplicate}) {
		t.Fatalf("in one block: %v", got)
	}
	for w.Height() < e.Expiry+3 {
		want := chain.Duplicate
		if w.Height() >= e.Expiry {
			want = chain.Expired
		}
		if _, got := w.try(e); got[0] != want {
			t.Fatalf("block %d: %v, want %v", w.Height(), got[0], want)
		}
	}
	if w.balance(bob) != funds+5 || w.AppliedAt(e.ID(w.ID())) != 0 {
		t.Fatalf("bob holds %d; the id is remembered at %d", w.balance(bob), w.AppliedAt(e.ID(w.ID())))
	}
	e.Expiry = w.Height() + 2 + c.MoveLifetime
	if _, got := w.try(e); got[0] != chain.FarExpiry {
		t.Fatal(got[0])
	}
}

func TestAMoveThatIsSignedAgainWithAnotherTipIsAppliedOnce(t *testing.T) {
	w := newWorld(t, small())
	first := w.entry(alice, chain.Withdraw{To: bob, Amount: 5})
	raised := first
	raised.Tip = 3
	if _, got := w.try(raised, first); !slices.Equal(got, []chain.Reason{chain.OK, chain.Duplicate}) {
		t.Fatalf("in one block: %v", got)
	}
	raised.Tip = 4
	if _, got := w.try(raised); got[0] != chain.Duplicate {
		t.Fatalf("a block later: %v", got)
	}
}

func TestFirstWithdrawalOfEachEpochIsFree(t *testing.T) {
	w := newWorld(t, small())
	for range 2 {
		w.expect(chain.OK, pauper, chain.Withdraw{To: pauper, Amount: 1})
		w.expect(chain.NoFunds, pauper, chain.Withdraw{To: pauper, Amount: 1})
		if w.OpenEpoch() == 1 {
			w.until(closed)
		}
	}
}

func TestCallsCannotUseTheStepsReservedForWithdrawals(t *testing.T) {
	c := small()
	w := newWorld(t, c)
	for range c.EpochBlocks - 1 {
		w.try()
	}
	rest := uint32(c.EpochSteps() - c.BlockReserve())
	withdrawal := func() chain.Entry { return w.entry(bob, chain.Withdraw{To: bob, Amount: 1}) }
	_, got := w.try(
		w.entry(alice, chain.Call{Allowance: rest - abi.BasicAllowance + 1}), w.entry(alice, chain.Call{Allowance: abi.BasicAllowance}),
		w.entry(alice, chain.Transfer{To: bob, Amount: 1}), withdrawal(), withdrawal(), withdrawal())
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.Busy, chain.Busy, chain.OK, chain.OK, chain.Busy}) {
		t.Fatal(got)
	}
}

func TestAnEpochsStepsAreReleasedEvenlyAndCarryOver(t *testing.T) {
	c := small()
	w, quarter := newWorld(t, c), uint32(c.EpochSteps()/4)
	w.expect(chain.Busy, alice, chain.Call{Allowance: quarter + 1})
	w.expect(chain.OK, alice, chain.Call{Allowance: 2 * quarter})
	_, got := w.try(w.entry(alice, chain.Call{Allowance: quarter}), w.entry(alice, chain.Call{Allowance: abi.BasicAllowance}),
		w.entry(alice, chain.Transfer{To: bob, Amount: 1}))
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.Busy, chain.OK}) {
		t.Fatal(got)
	}
}

func TestWithdrawalsCannotUseTheStepsReservedForLaterBlocks(t *testing.T) {
	c := small()
	c.TraceBits, c.EpochBlocks, c.ReservedWithdrawals = 11, 2, 3 // which leaves room for 13 messages
	w := newWorld(t, c)
	for _, room := range []int{10, 3} {
		var entries []chain.Entry
		for range 20 {
			entries = append(entries, w.entry(bob, chain.Withdraw{To: bob, Amount: 1}))
		}
		if b, _ := w.try(entries...); len(b.Entries) != room {
			t.Fatalf("block %d took %d withdrawals, want %d", b.Height, len(b.Entries), room)
		}
	}
}

func TestABlockAdmitsOnlyItsSteps(t *testing.T) {
	c := small()
	c.BlockSteps = 2 * abi.BasicAllowance
	w, m := newWorld(t, c), chain.Call{Allowance: abi.BasicAllowance}
	if b, _ := w.try(w.entry(bob, chain.Withdraw{To: bob, Amount: 1}), w.entry(alice, m), w.entry(alice, m), w.entry(alice, m)); len(b.Entries) != 3 {
		t.Fatalf("it took %d", len(b.Entries))
	}
}

func TestAnOverdueEpochAdmitsOnlyItsMessages(t *testing.T) {
	c := small()
	c.LaneMoves, c.BlockMoves = 1, 2
	w, m := disputing(t, c, 1), chain.Withdraw{To: bob, Amount: 1}
	for range c.EpochMessages() {
		w.expect(chain.OK, alice, m)
	}
	w.expect(chain.Busy, alice, m)
}

func TestEpochClosesWhenDueAndNotEmptyAndAlone(t *testing.T) {
	w := newWorld(t, small())
	for range 10 {
		if b, _ := w.try(); b.Outcome.Closed != nil {
			t.Fatal("an empty epoch closed")
		}
	}
	b := w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 7})
	want := merkle.Root([]chain.Hash{b.Outcome.Messages[0].Chunk()}, trace.InboxHeight)
	if c := b.Outcome.Closed; c == nil || c.Inbox != want || c.Messages != 1 {
		t.Fatalf("closed: %+v", c)
	}
	w.expect(chain.OK, alice, chain.Deposit{To: bob, Amount: 7})
	truth := anyStory('t')
	claimed := w.expect(chain.OK, honest, truth.claim(1)).Height
	b = w.until(closed)
	if b.Height != claimed+small().Window+1 || b.Recorded != 1 || b.Outcome.Closed.Start != truth.end {
		t.Fatalf("claimed at %d; block %d: %+v", claimed, b.Height, b.Outcome)
	}
}

func TestRefusalsOfClaims(t *testing.T) {
	w := disputing(t, small(), 1)
	short, bent := anyStory('x').claim(1), anyStory('x').claim(1)
	short.Path, bent.End = short.Path[1:], chain.StateRoot{'y'}
	w.expect(chain.Unbonded, alice, anyStory('x').claim(1))
	w.expect(chain.Early, liar, anyStory('x').claim(2))
	w.expect(chain.Malformed, liar, short)
	w.expect(chain.BadProof, liar, bent)
	w.expect(chain.OK, honest, anyStory('t').claim(1))
	w.expect(chain.Duplicate, liar, anyStory('t').claim(1))
	w.expect(chain.Duplicate, honest, anyStory('t').claim(1)) // a retry is no reason to ask for a second bond
	w.expect(chain.Unbonded, honest, anyStory('x').claim(1))  // one bond backs one claim
	w.expect(chain.OK, liar, anyStory('x').claim(1))
	w.expect(chain.OK, liar, anyStory('y').claim(1))
	w.expect(chain.OverQuota, liar, anyStory('z').claim(1))
	w.expect(chain.OK, alice, chain.Stake{Amount: bond})
	w.expect(chain.SeatsFull, bob, chain.Stake{Amount: bond})
	for w.Game().EntryOpen() {
		w.try()
	}
	w.expect(chain.Late, alice, anyStory('z').claim(1))
}

// The spans of these moves fold rightly. But narrower moves would let liars fill
// more blocks than the bound on the wait allows for, and wider ones would leave
// due nodes at heights that the bound does not count.
func TestAMoveMustHaveExactlyItsWidth(t *testing.T) {
	w := disputing(t, small(), 1)
	truth, narrow, wide := anyStory('t'), small(), small()
	narrow.SplitLevels = 5
	w.expect(chain.Malformed, honest, strategy.Claim(narrow, 1, truth.history()))
	fewer := truth.claim(1)
	fewer.Spans = strategy.Claim(narrow, 1, truth.history()).Spans
	w.expect(chain.Malformed, honest, fewer)
	w.try(w.entry(honest, truth.claim(1)), w.entry(liar, anyStory('x').claim(1)))
	splits, _ := truth.path(w)
	w.expect(chain.Malformed, honest, strategy.Answer(narrow, splits[0].Node, truth.history()))
	w.expect(chain.OK, honest, splits[0])

	wide.SplitLevels = 5
	w = disputing(t, wide, 1)
	w.expect(chain.Malformed, honest, truth.claim(1))
}

func TestAClaimsSpansMustMakeItsSpan(t *testing.T) {
	w, claim := disputing(t, small(), 1), anyStory('x').claim(1)
	claim.Spans[0][0]++
	w.expect(chain.BadProof, liar, claim)
	if seat, _ := w.Seat(liar); seat.Claims > 0 {
		t.Errorf("a refused claim locked a bond: %+v", seat)
	}
}

func TestSeatThatHasClaimedCannotLeave(t *testing.T) {
	w := disputing(t, small(), 1)
	w.expect(chain.OK, liar, anyStory('t').claim(1))
	w.expect(chain.Locked, liar, chain.Unstake{Amount: 3 * bond})
	w.expect(chain.OK, liar, chain.Unstake{Amount: 2 * bond})
	w.expect(chain.Locked, liar, chain.Unstake{Amount: 1})
	w.until(confirmed)
	w.expect(chain.OK, liar, chain.Unstake{Amount: 1}) // what is left is no bond
	w.until(returned)
	if w.Seated(liar) || w.balance(liar) != 3*bond-2*small().MoveFee {
		t.Fatalf("seated %v with %d", w.Seated(liar), w.balance(liar))
	}
}

func TestDisputeBurnsTheLosersBond(t *testing.T) {
	w := disputing(t, small(), 1)
	truth, lie := anyStory('t'), anyStory('x')
	w.try(w.entry(liar, lie.claim(1)), w.entry(honest, truth.claim(1)))
	ourSplits, ours := truth.path(w)
	theirSplits, theirs := lie.path(w)
	for i, a := range ourSplits {
		b := theirSplits[i]
		if _, got := w.try(w.entry(honest, a), w.entry(liar, b), w.entry(liar, a)); !slices.Equal(got, []chain.Reason{chain.OK, chain.OK, chain.Duplicate}) {
			t.Fatalf("height %d: %v", a.Node.Height, got)
		}
	}
	w.expect(chain.BadProof, liar, chain.Prove{Node: theirs, Witness: truth.end[:]})
	w.expect(chain.Oversized, honest, chain.Prove{Node: ours, Witness: make([]byte, chain.MaxProofSize)})
	w.expect(chain.OK, honest, chain.Prove{Node: ours, Witness: truth.end[:]})
	if c := w.until(confirmed).Outcome.Confirmed; c.End != truth.end || c.Claimant != honest {
		t.Fatalf("confirmed %+v", c)
	}
	want := []ledger.Seat{{Account: 3, Key: honest, Playing: honest, Free: bond}, {Account: 4, Key: liar, Playing: liar, Free: 2 * bond}}
	if !slices.Equal(w.Seats(), want) || w.Totals().Burnt != bond {
		t.Fatalf("seats %+v, totals %+v", w.Seats(), w.Totals())
	}
	w.expect(chain.Late, liar, chain.Prove{Node: theirs, Witness: lie.end[:]})
}

func TestFullLaneIsNotATick(t *testing.T) {
	c := small()
	c.LaneMoves = 2
	w := disputing(t, c, 1)
	b, got := w.try(
		w.entry(liar, anyStory('x').claim(1)), w.entry(liar, anyStory('y').claim(1)),
		w.entry(honest, anyStory('t').claim(1)), w.entry(bob, chain.Pay{To: alice, Amount: 1}))
	if b.Tick || !slices.Equal(got, []chain.Reason{chain.OK, chain.OK, chain.Busy, chain.OK}) {
		t.Fatalf("tick %v, answers %v", b.Tick, got)
	}
}

func TestABlockFullOfUserMovesIsATick(t *testing.T) {
	c := small()
	c.LaneMoves, c.BlockMoves = 1, 2
	w, pay := newWorld(t, c), chain.Pay{To: bob, Amount: 1}
	if b, _ := w.try(w.entry(alice, pay), w.entry(alice, pay)); !b.Tick {
		t.Fatal("users have stopped the clock")
	}
}

func TestAProofIsJudgedInItsEpochsContextAndItsBytesFillTheLane(t *testing.T) {
	c := small()
	c.LaneBytes = 2 * chain.MaxProofSize
	w := newWorld(t, c)
	var judged trace.EpochInputs
	w.judge = func(inputs trace.EpochInputs, _ uint64, _ chain.Base, _ chain.Span, _ []byte) error {
		judged = inputs
		return nil
	}
	w.Ledger = w.fresh()
	w.expect(chain.OK, alice, chain.Withdraw{To: bob, Amount: 1})
	epoch := w.until(closed).Outcome.Closed
	truth, lie := anyStory('t'), anyStory('x')
	w.try(w.entry(liar, lie.claim(1)), w.entry(honest, truth.claim(1)))
	ourSplits, ours := truth.path(w)
	theirSplits, theirs := lie.path(w)
	for i, a := range ourSplits {
		b := theirSplits[i]
		w.try(w.entry(honest, a), w.entry(liar, b))
	}
	if err := w.Restore(w.Snapshot()); err != nil {
		t.Fatal(err)
	}
	b, got := w.try(
		w.entry(honest, chain.Prove{Node: ours, Witness: make([]byte, chain.MaxProofSize-100)}),
		w.entry(liar, chain.Prove{Node: theirs}), w.entry(liar, anyStory('y').claim(1)), w.entry(liar, anyStory('z').claim(1)))
	if !slices.Equal(got, []chain.Reason{chain.OK, chain.Refuted, chain.OK, chain.Busy}) {
		t.Errorf("answers %v", got)
	}
	if judged != (trace.EpochInputs{Program: w.genesis.Program, Start: w.genesis.Start, Inbox: epoch.Inbox, Bits: c.TraceBits}) {
		t.Errorf("judged in %+v", judged)
	}
	if b.Tick {
		t.Error("a lane with no room for a proof is a tick")
	}
}

func TestPagePaysItsOwnRecordsOnce(t *testing.T) {
	w := disputing(t, small(), 3)
	overdraft := chain.Record{Status: abi.Overdraft, To: 1, Amount: 50}
	stale := accepted(1, 1000) // left in memory by an earlier epoch
	truth, page := outbox(1, accepted(1, 7), overdraft, accepted(99, 5), stale)
	_, forged := outbox(1, accepted(1, 8))
	beyond := page
	beyond.Number = 1

	w.expect(chain.OK, honest, truth.claim(1))
	w.expect(chain.Early, stranger, page)
	w.until(confirmed)
	w.expect(chain.BadProof, stranger, forged)
	w.expect(chain.Malformed, stranger, beyond)
	if got := w.UnpaidPages(1); !slices.Equal(got, []uint32{0}) {
		t.Fatal(got)
	}
	payouts := w.expect(chain.OK, stranger, page).Outcome.Payouts
	w.expect(chain.Duplicate, honest, page)
	if len(payouts) != 3 || payouts[2].Status != abi.Invalid || w.balance(bob) != funds+7 {
		t.Fatalf("bob holds %d after %+v", w.balance(bob), payouts)
	}
}

func TestEachOfTwoPagesPaysItsOwnRecordsOnce(t *testing.T) {
	c := small()
	c.TraceBits, c.Window = 24, 30
	w := disputing(t, c, abi.PageRecords+1)
	page, chunks := new(chain.Page), []chain.Hash{}
	for i := range abi.PageRecords { // on the second page, all but the first are stale
		accepted(1, 1).Append(page[:i*abi.RecordSize], 1)
	}
	for chunk := range slices.Chunk(page[:], 32) {
		chunks = append(chunks, chain.Hash(chunk))
	}
	first := chain.PayPage{Epoch: 1, Page: page}
	first.Path[0] = merkle.Root(chunks, trace.PageHeight)
	second := first
	second.Number = 1
	w.expect(chain.OK, honest, story{c.TraceBits, trace.SealWithPage(0, page, &first.Path)}.claim(1))
	w.until(confirmed)
	w.expect(chain.OK, stranger, first)
	w.expect(chain.Duplicate, stranger, first)
	w.expect(chain.OK, stranger, second)
	if got := w.balance(bob) - funds; got != abi.PageRecords+1 {
		t.Fatalf("%d withdrawals of 1 paid %d", abi.PageRecords+1, got)
	}
}

func TestPageNeverPaysMoreThanTheEscrow(t *testing.T) {
	for _, second := range []uint64{3 * funds, math.MaxUint64} {
		w := disputing(t, small(), 2)
		theft, page := outbox(1, accepted(1, 1), accepted(1, second))
		w.expect(chain.OK, liar, theft.claim(1))
		w.until(confirmed)
		if b := w.expect(chain.OK, liar, page); len(b.Outcome.Payouts) > 0 || b.Outcome.Escrow != 3*funds {
			t.Fatalf("the page paid %+v", b.Outcome.Payouts)
		}
		w.expect(chain.OverEscrow, liar, page)
	}
}

func TestApplyRefusesABlockWithOtherResults(t *testing.T) {
	w := newWorld(t, small())
	d := w.Draft(0)
	_ = d.Try(w.entry(alice, chain.Pay{To: stranger, Amount: 1, MaxAccountFee: 100}))
	b, before := d.BuildAndUndo(), w.Snapshot()
	b.Results[0] ^= 1
	if w.Apply(b) == nil || !bytes.Equal(before, w.Snapshot()) {
		t.Fatal("a block with false results changed the ledger")
	}
}

// One list of moves must give one result, whenever a replica restores a
// snapshot. The world checks conservation and undoing along the way.
func TestRandomMovesUnderRestores(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, small())
		twin := w.fresh()
		for range 120 {
			var entries []chain.Entry
			for range rapid.IntRange(0, 4).Draw(t, "moves") {
				entries = append(entries, randomEntry(t, w))
			}
			if rapid.IntRange(0, 9).Draw(t, "restore") == 0 {
				snapshot := twin.Snapshot()
				twin = w.fresh()
				if err := twin.Restore(snapshot); err != nil {
					t.Fatal(err)
				}
			}
			b, _ := w.try(entries...)
			if err := twin.Apply(b); err != nil || !bytes.Equal(twin.Snapshot(), w.Snapshot()) {
				t.Fatalf("the twin differs at block %d: %v", b.Height, err)
			}
		}
	})
}

func randomOutbox(epoch uint64) (story, chain.PayPage) {
	return outbox(epoch, accepted(0, 3), accepted(5, 4))
}

func randomEntry(t *rapid.T, w *world) chain.Entry {
	key := rapid.SampledFrom([]chain.Key{alice, bob, pauper, honest, liar, stranger, {1}, {2}, {3}, {4}})
	to := key.Draw(t, "to")
	amount := rapid.SampledFrom([]uint64{0, 1, 7, bond, 2 * bond, funds, math.MaxUint64}).Draw(t, "amount")
	move := rapid.SampledFrom([]chain.Move{
		chain.Pay{To: to, Amount: amount, MaxAccountFee: amount}, chain.Withdraw{To: to, Amount: amount}, chain.Claim{}, chain.PayPage{},
		chain.Stake{Amount: amount}, chain.Unstake{Amount: amount}, chain.Rekey{Key: alice},
		chain.Deposit{To: to, Amount: amount}, chain.Transfer{To: to, Amount: amount}, chain.Call{Allowance: 300_000},
	}).Draw(t, "move")
	switch move.(type) {
	case chain.Claim:
		truth, _ := randomOutbox(w.OpenEpoch() - 1)
		move = truth.claim(w.OpenEpoch() - 1)
	case chain.PayPage:
		_, move = randomOutbox(w.ConfirmedEpoch())
	}
	e := w.entry(key.Draw(t, "sender"), move)
	if !move.Kind().Game() {
		e.Reference[0] = rapid.SampledFrom([]byte{0, 0, 0, 0, 1, 2, 3}).Draw(t, "reference")
	}
	return e
}

func TestRestoreRefusesADamagedSnapshot(t *testing.T) {
	w := disputing(t, small(), 1)
	w.expect(chain.OK, honest, anyStory('t').claim(1))
	snapshot, l := w.Snapshot(), w.fresh()
	for n := range len(snapshot) {
		if l.Restore(snapshot[:n]) == nil || l.Height() != 0 {
			t.Fatalf("restored from %d of %d bytes", n, len(snapshot))
		}
	}
}

// FuzzRestore checks that a snapshot is either refused, and changes nothing, or
// gives a state whose own snapshot is a fixed point.
func FuzzRestore(f *testing.F) {
	w := disputing(f, small(), 1)
	w.expect(chain.OK, honest, anyStory('t').claim(1))
	f.Add(w.Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		l := w.fresh()
		before := l.Snapshot()
		if l.Restore(snapshot) != nil {
			if !bytes.Equal(l.Snapshot(), before) {
				t.Fatal("a snapshot that was refused changed the ledger")
			}
			return
		}
		once := l.Snapshot()
		if err := l.Restore(once); err != nil || !bytes.Equal(l.Snapshot(), once) {
			t.Fatalf("its own snapshot does not restore it: %v", err)
		}
	})
}

// FuzzMoves tries any envelope's moves, from a seat, in the middle of a dispute.
// A block of them must apply, and must keep the money whole.
func FuzzMoves(f *testing.F) {
	w := disputing(f, small(), 1)
	truth, page := outbox(1, accepted(1, 1))
	w.expect(chain.OK, honest, truth.claim(1))
	w.expect(chain.OK, liar, anyStory('f').claim(1))
	splits, leaf := truth.path(w)
	for _, m := range []chain.Move{
		anyStory('g').claim(1), splits[0], chain.Prove{Node: leaf}, page, chain.Call{Allowance: 1000},
		chain.Pay{To: liar, Amount: 1}, chain.Withdraw{To: liar, Amount: 1}, chain.Stake{Amount: 1}, chain.Unstake{Amount: 1},
	} {
		f.Add(chain.Envelope{Expiry: w.Height() + 1, Moves: []chain.Move{m}}.Encode())
	}
	snapshot, money := w.Snapshot(), w.money()
	f.Fuzz(func(t *testing.T, encoded []byte) {
		e, reason := chain.DecodeEnvelope(encoded)
		if reason != chain.OK {
			return
		}
		if err := w.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
		e.Sender = honest
		d := w.Draft(0)
		for _, entry := range e.Entries() {
			_ = d.Try(entry)
		}
		if err := w.Apply(d.BuildAndUndo()); err != nil || w.money() != money {
			t.Fatalf("%v; the money went from %d to %d", err, money, w.money())
		}
	})
}
