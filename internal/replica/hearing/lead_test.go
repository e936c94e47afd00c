package hearing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

var (
	twoPeers, threePeers = []int{1, 2}, []int{1, 2, 3}
	firstMove            = worklist.Slot(len(allSeats))
)

func leading(t *testing.T, list *worklist.List) *table {
	b := newTable(t)
	b.Lead(1, 10, list)
	return b
}

// block cuts and applies one, whose list is given.
func (b *table) block(list *worklist.List) Lane {
	lane := b.Cut()
	b.Applied(Block{Height: b.lead.next.Height + 1, Tick: lane.Tick, List: list})
	return lane
}

func (b *table) closeRound() {
	b.reportDone(threePeers)
	b.pass(20 * ms)
}

func (b *table) calledHeights() (heights []uint64) {
	for _, c := range sentOf[*Call](b) {
		heights = append(heights, c.Height)
	}
	return heights
}

func TestATickNeedsAClosedRoundOnTheBlockBeforeTheLastTick(t *testing.T) {
	b := leading(t, listOf())
	var ticks []bool
	for _, closes := range []bool{false, true, false, false, true, false, false} { // These are blocks 11 to 17.
		if closes {
			b.closeRound()
		}
		ticks = append(ticks, b.block(listOf()).Tick)
	}
	// Round 10 allows block 12. Round 11 allows block 15, which is the second tick after block 11.
	if want := []bool{false, true, false, false, true, false, false}; !slices.Equal(ticks, want) || !slices.Equal(b.calledHeights(), []uint64{10, 11, 14}) {
		t.Errorf("the ticks are %v, and the calls %v", ticks, b.calledHeights())
	}
}

func TestWhileNothingIsDisputedEveryBlockIsATickWithNoReport(t *testing.T) {
	b := leading(t, new(worklist.List))
	for range 3 {
		if b.pass(2 * time.Second); !b.block(new(worklist.List)).Tick || b.Unfit() != nil {
			t.Fatalf("block %d is not, or the leader is unfit: %v", b.lead.next.Height, b.Unfit())
		}
	}
	// The game's first block is a tick too, since nothing can have fallen due two ticks before.
	b.block(listOf())
	if first, second := b.block(listOf()), b.block(listOf()); !first.Tick || second.Tick {
		t.Errorf("in a game with no reports, the ticks are %v and %v", first.Tick, second.Tick)
	}
}

func TestNoCallIsMadeOnABlockOlderThanTheLastThatWasCut(t *testing.T) {
	b := leading(t, listOf())
	b.block(listOf())
	b.Cut()
	b.closeRound()
	b.Applied(Block{Height: 12, List: listOf()})
	if !slices.Equal(b.calledHeights(), []uint64{10, 12}) {
		t.Errorf("the calls are %v", b.calledHeights())
	}
}

func TestARoundClosesOnlyOnAMajoritysReportsWhoseMovesTheLeaderHolds(t *testing.T) {
	moves := seals(2)
	for name, c := range map[string]struct {
		play   func(*table)
		closes bool
	}{
		"three peers":        {func(b *table) { b.reportDone(threePeers) }, true},
		"two peers":          {func(b *table) { b.reportDone(twoPeers) }, false},
		"two and the leader": {func(b *table) { b.reportDone(twoPeers); b.untilDone() }, true},
		"a move is missing":  {func(b *table) { b.reportDone(threePeers); b.reportDone([]int{3}, firstMove) }, false},
		"the move has come":  {func(b *table) { b.reportDone(threePeers, firstMove); b.fromPeer(moves[0]) }, true},
		"a claim is missing": {func(b *table) { b.reportDone(threePeers, 0); b.fromPeer(claimOf(truth)) }, false},
		// The seat gave the peers one claim, and the leader another.
		"claims clash": {func(b *table) { b.reportDone(threePeers, 1); b.fromPeer(claimOf(lie)) }, true},
		"one is not done": {func(b *table) {
			b.reportDone(twoPeers)
			b.TakeReport(holder(3), Report{Call: b.followed(), Pool: newBitmap(b.call.Len())}, 0)
		}, false},
		"one is of an earlier call": {func(b *table) {
			b.reportDone(threePeers)
			b.signers[3].report.Call.Height--
		}, false},
		"one has a bitmap of another list": {func(b *table) {
			b.reportDone(threePeers)
			b.signers[3].report.Pool = nil
		}, false},
	} {
		b := leading(t, listOf(moves...))
		c.play(b)
		if b.pass(20 * ms); b.Cut().Tick != c.closes {
			t.Errorf("%s: the tick is %v", name, !c.closes)
		}
	}
}

func TestARoundClosesOnlyOnceItsMovesFitOneLaneAndATickLeavesNoneBehind(t *testing.T) {
	moves := seals(900)
	b := leading(t, listOf(moves...))
	b.fromPeer(moves[:400]...)
	if b.closeRound(); b.lead.closed {
		t.Fatal("the round has closed on more than a lane")
	}
	first := b.block(listOf(moves[215:]...))
	b.fromPeer(moves[400:]...)
	if first.Tick || len(first.Entries) != 215 || !b.lead.closed {
		t.Fatalf("the first block has %d moves, its tick is %v, and the round has closed: %v", len(first.Entries), first.Tick, b.lead.closed)
	}
	entries := first.Entries
	for _, want := range []int{215, 215, 215, 40} {
		lane := b.Cut()
		if entries = append(entries, lane.Entries...); len(lane.Entries) != want || lane.Tick != (len(entries) == len(moves)) {
			t.Fatalf("a block has %d moves, want %d, and its tick is %v", len(lane.Entries), want, lane.Tick)
		}
	}
	for i, e := range entries {
		if chain.NameOf(e.Move) != chain.NameOf(moves[i]) {
			t.Fatalf("move %d is not the oldest", i)
		}
	}
}

func TestEqualClaimsTakeOnePlaceInALaneAndOutlastTheirCall(t *testing.T) {
	b := newTable(t)
	b.Constants.LaneMoves = 2
	b.Lead(1, 10, unclaimed())
	b.block(unclaimed())
	for i := range 5 {
		b.TakeMove(Move{b.followed(), liar(i), claimOf(truth)}, 2)
	}
	b.closeRound()
	if lane := b.Cut(); !lane.Tick || len(lane.Entries) != 5 || lane.Entries[4].Playing != liar(4) || len(b.calledHeights()) != 2 {
		t.Errorf("the tick is %v, with %d moves, after the calls %v", lane.Tick, len(lane.Entries), b.calledHeights())
	}
}

// A block takes a page that the escrow cannot cover, and pays nothing. A deposit makes it due again.
func TestAPageThatIsDueAgainIsOfferedAgain(t *testing.T) {
	list := &worklist.List{Payouts: []worklist.Payout{{Epoch: epoch, Pages: []uint32{0}}}}
	b := leading(t, list)
	b.fromPeer(chain.PayPage{Epoch: epoch, Page: new(chain.Page)})
	b.block(list)
	b.closeRound()
	if len(b.Cut().Entries) != 1 {
		t.Error("it is not")
	}
}

func TestALeaderHandsOverOnlyForAFaultOfItsOwn(t *testing.T) {
	moves := seals(100)
	listening := func(b *table) {
		for _, id := range twoPeers {
			b.TakeReport(holder(id), Report{Call: b.followed(), Held: time.Hour}, 0)
		}
	}
	for name, c := range map[string]struct {
		each func(b *table, second int)
		want error
	}{
		"a slow round":    {func(b *table, _ int) { listening(b) }, nil},
		"nobody reports":  {func(*table, int) {}, ErrUnheard},
		"a move is lost":  {func(b *table, _ int) { b.reportDone(threePeers, firstMove+99) }, ErrMissing},
		"moves come late": {func(b *table, i int) { b.reportDone(threePeers, firstMove+99); b.fromPeer(moves[i]) }, nil},
		"only claims come": {func(b *table, i int) {
			b.reportDone(threePeers, firstMove+99)
			b.TakeMove(Move{b.followed(), liar(i), claimOf(lie)}, 2)
		}, ErrMissing},
		"the reports stop": {func(b *table, i int) {
			if i < 5 {
				listening(b)
			}
		}, ErrUnheard},
	} {
		b := leading(t, listOf(moves...))
		for second := range 10 {
			c.each(b, second)
			if b.pass(time.Second); second < 3 && b.Unfit() != nil {
				t.Errorf("%s: after %d s it is unfit", name, second+1)
			}
		}
		if !errors.Is(b.Unfit(), c.want) {
			t.Errorf("%s: %v, want %v", name, b.Unfit(), c.want)
		}
	}
}

func TestALeaderWhoseLedgerRefusesADueMoveMakesNoMoreTicks(t *testing.T) {
	b := leading(t, listOf())
	b.Cut()
	b.Applied(Block{Height: 11, Refused: true, List: listOf()})
	if b.closeRound(); b.block(listOf()).Tick || !errors.Is(b.Unfit(), ErrRefused) {
		t.Errorf("it does, or is fit: %v", b.Unfit())
	}
	if b.Resign(); b.Unfit() != nil {
		t.Error("it is still unfit once it has resigned")
	}
}

func TestOnlyARefusalThatNoSeatCouldHaveAvoidedIsExcused(t *testing.T) {
	moot := []chain.Reason{chain.Duplicate, chain.Refuted, chain.Late, chain.OverEscrow}
	for reason := range chain.Reason(64) {
		split, claim := Entry{Move: moveAt(0, 6, 0)}.Excuses(reason), Entry{Move: claimOf(lie)}.Excuses(reason)
		if split != slices.Contains(moot, reason) || claim != (split || reason == chain.Unbonded || reason == chain.OverQuota) {
			t.Errorf("reason %d excuses a split %v, and a claim %v", reason, split, claim)
		}
	}
}

func TestTheFirstTermsFirstBlockNeedsARoundToo(t *testing.T) {
	b := newTable(t)
	if b.Lead(1, 0, listOf()); b.Cut().Tick || len(b.calledHeights()) != 1 {
		t.Errorf("it is a tick, or the calls are %v", b.calledHeights())
	}
}

func TestABlockIsCalledOnce(t *testing.T) {
	b := leading(t, listOf())
	b.closeRound()
	if b.pass(10 * time.Second); len(b.calledHeights()) != 1 || b.Unfit() != nil {
		t.Errorf("the calls are %v, and the leader is unfit for %v", b.calledHeights(), b.Unfit())
	}
}

// A lane of three moves is full, and so no tick.
func TestALaneIsCountedInMovesToo(t *testing.T) {
	moves := seals(2)
	for pooled, want := range map[int]bool{1: true, 2: false} {
		b := newTable(t)
		b.Constants.LaneMoves = 3
		b.Lead(1, 10, listOf(moves...))
		for i := range 2 {
			b.TakeMove(Move{b.followed(), liar(i), claimOf(lie)}, 2)
		}
		b.fromPeer(moves[:pooled]...)
		b.reportDone(threePeers)
		b.pass(20 * ms)
		if lane := b.Cut(); lane.Tick != want || len(lane.Entries) != 2+pooled {
			t.Errorf("with %d proofs the tick is %v, and the block has %d moves", pooled, lane.Tick, len(lane.Entries))
		}
	}
}

func TestACallLeavesEachMoveThatIsStillDueInTheQueueOnce(t *testing.T) {
	moves := seals(4)
	b := leading(t, listOf(moves...))
	b.fromPeer(moves[:2]...)
	b.block(listOf(moves[:3]...))
	b.fromPeer(moves[2:]...)
	for range 2 {
		b.closeRound()
		if b.Applied(Block{Height: b.lead.next.Height + 1, List: listOf(moves[:3]...)}); len(b.lead.queue) != 3 {
			t.Fatalf("it has %d", len(b.lead.queue))
		}
	}
}

// Its pool is then of another list.
func TestALeaderThatFollowsAHigherCallClosesNoRound(t *testing.T) {
	moves := seals(1)
	b := leading(t, listOf(moves...))
	b.reportDone(threePeers, firstMove)
	b.TakeCall(holder(4), callOf(4, 9, 1, listOf(moves...)), 0)
	b.fromPeer(moves...)
	b.pass(20 * ms)
	if lane := b.Cut(); lane.Tick || len(lane.Entries) > 0 {
		t.Errorf("the tick is %v, with %d moves", lane.Tick, len(lane.Entries))
	}
}
