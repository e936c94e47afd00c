package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// pipelined is batched, with a game for each pending epoch.
func pipelined() chain.Constants {
	c := batched()
	c.PipelineTicks, c.RecordEpochs = 3, 40
	return c
}

// pending returns a world in which so many epochs have closed, and none has a claim or a page.
func pending(t testing.TB, c chain.Constants, epochs int) *world {
	w := newWorld(t, c)
	for range epochs {
		w.closeWith(chain.Transfer{To: bob, Amount: 1})
	}
	return w
}

func (w *world) bonds(key chain.Key) [3]uint64 {
	seat, _ := w.Seat(key)
	return [3]uint64{seat.Free / bond, seat.Claims, seat.Lost}
}

func (w *world) gameIDs() (ids []uint64) {
	for _, d := range w.Disputes() {
		ids = append(ids, d.Game.Epoch())
	}
	return ids
}

// twinOf is a false history with the same end.
func twinOf(s story) strategy.History {
	return overlay.Leaf(s.history(), s.bits, 0, trace.Effect{PC: 0x1000, Word: 1, Value: 9}.Leaf())
}

func TestWhileAnEpochIsPendingTheNextClosesPipelineTicksAfterIt(t *testing.T) {
	c := pipelined()
	w := pending(t, c, 1)
	w.noTicks = true
	w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1})
	w.noTicks = false
	if b := w.until(closed); b.Height != 2+1+c.PipelineTicks || b.Outcome.Closed.Start != (chain.StateRoot{}) {
		t.Fatalf("block %d closed %+v", b.Height, b.Outcome.Closed)
	}
	w.expect(chain.Late, honest, anyStory('t').claim(2)) // Its parent has yet to be claimed.
	w.agreeOnOldest()
	if e, _ := w.Epoch(2); e.Start != anyStory('t').end {
		t.Fatalf("it starts from %v", e.Start)
	}
}

func TestOneBondMovesDownTheTruthWhoeverPostedTheClaimsBetween(t *testing.T) {
	w, truth := pending(t, pipelined(), 4), anyStory('t')
	w.expect(chain.OK, honest, truth.claim(1))
	w.expect(chain.OK, liar, truth.claim(2))
	w.expect(chain.OK, honest, truth.claim(3))
	w.expect(chain.OK, honest, truth.claim(4)) // It moves again while the same epoch is open.
	for epoch, want := range [][3]uint64{{0, 1, 0}, {0, 1, 0}, {0, 1, 0}, {1, 0, 0}} {
		if w.last(chain.OK, w.agree(truth, honestSeat, liarSeat)); w.bonds(honest) != want {
			t.Fatalf("once epoch %d is confirmed, its free, locked and lost bonds are %v", epoch+1, w.bonds(honest))
		}
	}
	if w.bonds(liar) != [3]uint64{3, 0, 0} {
		t.Fatalf("the other seat's are %v", w.bonds(liar))
	}
}

func TestABondMovesOnlyToADescendantAndOnceIntoEachEpoch(t *testing.T) {
	c := pipelined()
	c.ClaimQuota = 3
	w, truth := pending(t, c, 2), anyStory('t')
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.entry(liar, anyStory('x').claim(1)))
	w.expect(chain.OK, liar, anyStory('y').claim(1))
	w.expect(chain.Unbonded, honest, truth.claim(chain.GameID(2, 1)))
	for serial, want := range [][3]uint64{{1, 2, 0}, {0, 3, 0}} {
		if w.expect(chain.OK, liar, truth.claim(chain.GameID(2, uint32(serial+1)))); w.bonds(liar) != want {
			t.Fatalf("its free, locked and lost bonds are %v, and not %v", w.bonds(liar), want)
		}
	}
	w.expect(chain.OverQuota, liar, anyStory('z').claim(2))
	if b := w.last(chain.OK, w.agree(truth, honestSeat, liarSeat)); b.Outcome.Burnt != 3*bond || !slices.Equal(w.gameIDs(), []uint64{2}) {
		t.Fatalf("it burnt %d, and left the games %v", b.Outcome.Burnt, w.gameIDs())
	}
}

func TestASeatMakesOneClaimABlock(t *testing.T) {
	w := pending(t, pipelined(), 1)
	w.last(chain.Busy, w.entry(liar, anyStory('x').claim(1)), w.entry(liar, anyStory('y').claim(1)))
}

// The two games of the second epoch have the same inputs, and their claims have the same spans.
func TestAFalseHistoryWithTheTrueEndGainsNothingFromItsChild(t *testing.T) {
	c, truth, next := pipelined(), anyStory('t'), anyStory('u')
	w := pending(t, c, 2)
	w.last(chain.OK, w.entry(liar, strategy.Claim(c, 1, twinOf(truth))), w.entry(honest, truth.claim(1)))
	w.expect(chain.OK, liar, next.claim(2))
	one, _ := w.Epoch(1)
	two, _ := w.Epoch(2)
	backing := []worklist.Executed{
		{Epoch: 1, Start: one.Start, Inbox: one.Inbox, Span: truth.span()}, {Epoch: 2, Start: truth.end, Inbox: two.Inbox, Span: next.span()},
	}
	follow := func(backing []worklist.Executed) (ids []uint64) {
		for _, root := range worklist.NewIndex(worklist.Of(w.Ledger)).Follow(backing) {
			ids = append(ids, root.Epoch)
		}
		return ids
	}
	own := chain.GameID(2, 1)
	if got := follow(backing); !slices.Equal(got, []uint64{1, own}) {
		t.Fatalf("the backing leads to the games %v", got)
	}
	w.expect(chain.OK, honest, next.claim(own))

	child := chain.Endorsement{Chain: w.ID(), Epoch: 2, Terms: chain.Hash(w.ID()), Start: truth.end, Inbox: two.Inbox, Span: next.span()}
	w.last(chain.Early, signed(child, honestSeat, liarSeat))
	if b := w.last(chain.OK, w.agree(truth, honestSeat, liarSeat)); b.Outcome.Burnt != bond || w.ConfirmedEpoch() != 1 {
		t.Fatalf("it burnt %d", b.Outcome.Burnt)
	}
	w.expect(chain.Late, liar, anyStory('v').claim(2))

	if got := follow(backing); !slices.Equal(got, []uint64{own}) {
		t.Fatalf("after a confirmation the backing leads to %v", got)
	}
	backing[1].Inbox[0]++
	if got := follow(backing); got != nil {
		t.Fatalf("a backing of another inbox leads to %v", got)
	}
	if b := w.last(chain.OK, signed(child, honestSeat, liarSeat)); b.Outcome.Confirmed.Claimant != honest {
		t.Fatalf("it confirmed %+v", b.Outcome.Confirmed)
	}
}

func TestLaterGamesRunOnAndFreezeWhileTheOldestStalls(t *testing.T) {
	c, truth, lie := pipelined(), anyStory('t'), anyStory('x')
	w := pending(t, c, 3)
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.entry(liar, lie.claim(1)))
	splits, _ := truth.path(w)
	w.last(chain.OK, w.entry(honest, truth.claim(2)), w.entry(liar, lie.claim(chain.GameID(2, 1))))
	if b := w.expect(chain.OK, honest, truth.claim(3)); len(b.Outcome.LaterGames) != 1 || b.Outcome.LaterGames[0].ID != 3 || !b.Outcome.Game.Empty() {
		t.Fatalf("the block tells %+v", b.Outcome.LaterGames)
	}
	for range c.Window {
		w.try()
	}
	for _, d := range w.Disputes()[1:3] {
		if _, frozen := d.Game.Winner(); !frozen || w.ConfirmedEpoch() != 0 {
			t.Fatalf("game %d is not frozen, or epoch %d is confirmed", d.Game.Epoch(), w.ConfirmedEpoch())
		}
	}
	w.expect(chain.Late, liar, lie.claim(2))
	w.expect(chain.OK, honest, splits[0])
	b := w.last(chain.OK, w.agree(truth, honestSeat, liarSeat))
	if all := b.Outcome.Confirmations(); len(all) != 3 || all[2].Epoch != 3 || all[2].End != truth.end || b.Outcome.Burnt != bond || w.Game() != nil {
		t.Fatalf("it confirmed %+v, and burnt %d", all, b.Outcome.Burnt)
	}
	if read, err := chain.DecodeBlock(b.Encode()); err != nil || !slices.Equal(read.Outcome.Confirmations(), b.Outcome.Confirmations()) {
		t.Fatalf("the block does not come back: %v", err)
	}
}

func TestAProofIsJudgedFromItsParentsEnd(t *testing.T) {
	c, truth, lie := pipelined(), anyStory('t'), anyStory('x')
	w := newWorld(t, c)
	var asked trace.EpochInputs
	w.judge = func(inputs trace.EpochInputs, _ uint64, _ chain.Base, _ chain.Span, _ []byte) error {
		asked = inputs
		return nil
	}
	w.Ledger = w.fresh()
	for range 3 {
		w.closeWith(chain.Transfer{To: bob, Amount: 1})
	}
	w.expect(chain.OK, honest, anyStory('p').claim(1))
	w.last(chain.OK, w.entry(honest, truth.claim(2)), w.entry(liar, lie.claim(2)))
	g := w.Disputes()[1].Game
	ours, theirs := strategy.Path(c, g.Root(truth.span()), truth.history(), 1<<c.TraceBits-1), strategy.Path(c, g.Root(lie.span()), lie.history(), 1<<c.TraceBits-1)
	for i, n := range ours {
		w.try(w.entry(honest, strategy.Answer(c, n, truth.history())), w.entry(liar, strategy.Answer(c, theirs[i], lie.history())))
	}
	if two, _ := w.Epoch(2); asked.Start != anyStory('p').end || asked.Inbox != two.Inbox {
		t.Fatalf("the judge was given %+v", asked)
	}
}

func TestABurntBondKeepsItsPlaceAndItsSeatUntilTheEpochThenOpenIsPaid(t *testing.T) {
	c, truth := pipelined(), anyStory('t')
	w := pending(t, c, 2)
	w.last(chain.OK, w.entry(honest, truth.claim(1)), w.entry(liar, anyStory('x').claim(1)))
	w.last(chain.OK, w.entry(liar, anyStory('y').claim(1)), w.agree(truth, honestSeat, liarSeat))
	w.expect(chain.OverQuota, liar, anyStory('x').claim(2))
	w.agreeOnOldest()
	w.expect(chain.OK, liar, chain.Unstake{Amount: bond})
	page := w.owe(1)
	for range 2 * c.Window {
		if w.try(); w.bonds(liar) != [3]uint64{0, 0, 2} {
			t.Fatalf("its free, locked and lost bonds are %v", w.bonds(liar))
		}
	}
	// The page frees its places, but it is still seated for the rest of that block.
	w.last(chain.OK, w.entry(honest, page), w.entry(liar, chain.Rekey{Key: alice}))
	if w.Seated(liar) {
		t.Fatal("it is still seated")
	}
}

func TestAProvidersExposureSumsEveryUnpaidEpoch(t *testing.T) {
	w := newWorld(t, pipelined())
	for epoch := range uint64(4) {
		w.try()
		q := chain.Quote{Provider: bob, Seller: 0, Price: 10, Height: w.Height(), Block: w.Head().Hash(), Expiry: w.Height() + 1, Cover: funds}
		if w.closeWith(chain.Withdraw{To: alice, Amount: 10, Quotes: []chain.Quote{q}}); w.Exposure(1) != 10*(epoch+1) {
			t.Fatalf("with %d epochs it is %d", epoch+1, w.Exposure(1))
		}
	}
}

// BenchmarkTheLargestTree has 200 seats lock all their bonds in one epoch, and then move one each through 18 more.
func BenchmarkTheLargestTree(b *testing.B) {
	c := chain.ReferenceContinuous()
	c.MoveFee = 0
	g := &genesis.Genesis{Constants: c}
	for a := range chain.Account(c.Seats) {
		g.Accounts = append(g.Accounts, genesis.Account{Key: chain.Key{'s', byte(a)}})
		g.Seats = append(g.Seats, genesis.Seat{Account: a, Stake: c.ClaimQuota * c.Bond})
	}
	l, _ := ledger.New(g, toyJudge)
	entry := func(a chain.Account, m chain.Move) chain.Entry {
		return chain.Entry{Sender: g.Accounts[a].Key, Expiry: l.Height() + 1, Move: m}
	}
	for l.OpenEpoch() <= c.Bounds().PendingEpochs {
		step(b, l, false, entry(0, chain.Transfer{To: g.Accounts[0].Key, Amount: 1}))
	}
	for round := range c.ClaimQuota + c.Bounds().PendingEpochs - 1 {
		var claims []chain.Entry
		for a := range chain.Account(c.Seats) {
			id := uint64(1)
			if round >= c.ClaimQuota {
				id = chain.GameID(round-c.ClaimQuota+2, uint32(a))
			}
			claims = append(claims, entry(a, overlay.BlankClaim(c, id, chain.StateRoot{byte(round), byte(a)})))
		}
		step(b, l, false, claims...)
	}
	b.Run("a draft and its block", func(b *testing.B) {
		for b.Loop() {
			d := l.Draft(0)
			d.WithholdTick()
			if err := l.Apply(d.BuildAndUndo()); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(l.Disputes())), "games")
		b.ReportMetric(float64(len(l.Snapshot())), "snapshot-bytes")
	})
	b.Run("the work list", func(b *testing.B) {
		var w wire.Writer
		for b.Loop() {
			w = nil
			worklist.Of(l).Write(&w)
		}
		b.ReportMetric(float64(len(w)), "bytes")
	})
}
