package pool_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/instant"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

func TestAMoveThatFailsInItsBlockIsRefusedWithItsCopiesAndTakesNoSlot(t *testing.T) {
	c := withSlots(2)
	c.Seats, c.Bond = 1, 10
	m := newMarket(t, c, 0)
	m.bid("first", 1, 9, chain.Stake{Amount: 10})
	second := m.entry(2, 8, chain.Stake{Amount: 10})
	m.send(chain.OK, "second", second)
	m.send(chain.OK, "copy", second)
	m.bid("lower", 3, 1, pay)
	m.expect("first", "second seats_full", "copy seats_full", "lower")
}

func TestBidsThatWaitForStepsAreKeptAndPassedByOthers(t *testing.T) {
	c := withSlots(20)
	c.TraceBits, c.EpochBlocks, c.ReservedWithdrawals = 11, 2, 3 // which leaves room for 10 withdrawals in the first block
	m := newMarket(t, c, 0)
	for range 12 {
		m.bid("withdrawal", 1, 9, exit)
	}
	m.bid("payment", 2, 1, pay)
	m.expect(append(slices.Repeat([]string{"withdrawal"}, 10), "payment")...)
	m.expect("withdrawal", "withdrawal")
}

func TestBiddersGetTheSlotsThatFreeWithdrawalsHaveNoStepsFor(t *testing.T) {
	c := withSlots(40)
	c.TraceBits, c.EpochBlocks, c.ReservedWithdrawals = 11, 2, 3
	m := newMarket(t, c, 20)
	for i := range 20 {
		m.bid("free", firstPauper+i, 0, exit)
	}
	for range 40 {
		m.bid("payment", 1, 0, pay)
	}
	if got := m.block(); len(got) != 40 {
		t.Fatalf("the block holds %d moves", len(got))
	}
}

func TestANewSenderDoesNotGetTheTurnsThatItMissed(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	for range 8 {
		m.bid("old", 1, 0, pay)
	}
	m.expect("old", "old")
	m.expect("old", "old")
	for range 4 {
		m.bid("new", 2, 0, pay)
	}
	m.expect("new", "old")
	m.expect("new", "old")
}

func TestAllThatExpireOrAreDrainedAreAnswered(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	var e chain.Entry
	for _, label := range []string{"a", "b", "c", "d"} {
		e = m.entry(1, 0, pay)
		e.Expiry = 1
		m.send(chain.OK, label, e)
	}
	saved := m.entry(2, 1, pay)
	m.send(chain.OK, "saved", saved)
	m.expect("saved", "a", "b expired", "c expired", "d expired")
	m.send(chain.OK, "copy", saved)
	m.send(chain.OK, "copy", saved)
	if got := m.pool.Drain(); len(got) != 2 {
		t.Fatalf("drained %q", got)
	}
}

func TestASenderWhoseBalanceFellBelowWhatItHasWaitingIsRefused(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	m.bid("waits", 1, 0, chain.Pay{To: userKey(0), Amount: 6e5})
	elsewhere := m.ledger.Draft(0)
	_ = elsewhere.Try(m.entry(1, 0, chain.Pay{To: userKey(0), Amount: 6e5}))
	if err := m.ledger.Apply(elsewhere.BuildAndUndo()); err != nil {
		t.Fatal(err)
	}
	m.send(chain.NoFunds, "more", m.entry(1, 0, pay))
}

func TestAWithdrawalThatBecomesFreeIsMadeOnceAndCostsNothing(t *testing.T) {
	c := withSlots(2)
	c.EpochBlocks = 1
	m := newMarket(t, c, 0)
	m.bid("first", 1, 0, exit)
	m.bid("second", 1, 0, exit)
	m.bid("all but one fee", 1, 0, chain.Pay{To: userKey(0), Amount: 1e6 - 2})
	m.bid("higher", 2, 1, pay)
	m.expect("first", "higher")
	m.expect("second", "all but one fee")
	m.expect()
}

func TestBidsAreComparedWithoutOverflow(t *testing.T) {
	g := &genesis.Genesis{Constants: withSlots(2), Accounts: []genesis.Account{{Key: userKey(0), Ledger: math.MaxUint64}}}
	m := newMarket(t, g.Constants, 0)
	var err error
	if m.ledger, err = ledger.New(g, nil); err != nil {
		t.Fatal(err)
	}
	m.bid("call", 0, 1000, chain.Call{Allowance: 2 * chain.UnitSteps})
	m.bid("huge", 0, 1<<63, pay) // twice this wraps to nothing
	m.expect("huge", "call")
}

func TestAPageIsNotLostWithTheFirstCopyOfIt(t *testing.T) {
	b := newBench(t, 8, 1)
	page := b.confirm()
	brief := chain.Entry{Sender: key(5), Expiry: b.ledger.Height() + 1, Move: page}
	if reason := b.pool.Add(b.ledger, brief, "brief"); reason != chain.OK {
		t.Fatal(reason)
	}
	b.add("lasting", 6, page)
	if err := b.ledger.Apply(b.ledger.Draft(0).BuildAndUndo()); err != nil {
		t.Fatal(err)
	}
	b.expect("brief expired", "lasting busy")
	b.add("again", 6, page)
	b.expect("again")
}

func TestABlockTakesTheSeatsMovesFirstAndRecordsAState(t *testing.T) {
	b := newBench(t, 8, 6)
	b.add("page", 9, b.confirm())
	b.block()
	b.pool.Record(1)
	asked := false
	block, _ := b.pool.Pool.Build(b.ledger, 0, func(d *ledger.Draft) { asked = d.Room() == int(b.ledger.Constants().BlockMoves) })
	if block.Recorded != 1 || !asked {
		t.Fatalf("it records epoch %d, and the seats went first: %v", block.Recorded, asked)
	}
}

func TestATipOfAnyKindHoldsFreeWithdrawalsToTheirShareOfAShortTrace(t *testing.T) {
	for _, c := range []struct {
		move                    chain.Move
		tip, blocks, kept, free uint64
	}{
		{pay, 0, 4, 0, 300},
		{pay, 1, 4, 0, 251}, // an eighth of a quarter of the steps
		{chain.Transfer{To: userKey(0), Amount: 1}, 1, 4, 0, 251},
		{chain.Call{Allowance: 128}, 1, 4, 0, 251},
		{pay, 1, 2000, 0, 1},
		{pay, 1, 400, 9, 5}, // half of those that steps are kept for
	} {
		constants := chain.Reference()
		constants.TraceBits, constants.EpochBlocks, constants.ReservedWithdrawals = 20, c.blocks, c.kept
		m := newMarket(t, constants, 300)
		for i := range 300 {
			m.bid("free", firstPauper+i, 0, exit)
		}
		m.bid("bid", 1, c.tip, c.move)
		if got := uint64(len(m.block()) - 1); got != c.free {
			t.Errorf("%+v: the block holds %d free withdrawals", c, got)
		}
	}
}

func TestACallThatLacksStepsBesideThoseKeptForAnotherIsPassed(t *testing.T) {
	c := chain.Reference()
	m := newMarket(t, c, 0)
	for range 30 {
		m.block()
	}
	largest := chain.Call{Allowance: uint32(c.BlockSteps)}
	m.bid("highest", 1, 9, chain.Call{Allowance: 128})
	m.bid("kept", 2, 3*64, largest)
	m.bid("passed", 3, 2*64, largest)
	m.bid("fits exactly", 4, 0, chain.Call{Allowance: uint32(c.ReleasedSteps(31) - c.BlockSteps - 128)})
	m.bid("too many", 5, 0, chain.Call{Allowance: 128})
	m.bid("payment", 6, 0, pay)
	m.expect("highest", "fits exactly", "payment")
}

func TestStepsAreKeptForTheFirstCallThatIsPassedAndForNoOther(t *testing.T) {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks, c.BlockSteps = 20, 512, 1000 // The first block releases 2,015 steps.
	m := newMarket(t, c, 0)
	m.bid("highest", 1, 5, chain.Call{Allowance: 600})
	m.bid("kept", 2, 4, chain.Call{Allowance: 500})
	m.bid("passed", 3, 3, chain.Call{Allowance: 900})
	m.bid("transfer", 4, 2, chain.Transfer{To: pay.To, Amount: 1})
	m.bid("lowest", 5, 1, chain.Call{Allowance: 400})
	m.expect("highest", "transfer", "lowest")
}

func TestASaleThatWaitsLeavesItsSellerEveryCentToSpend(t *testing.T) {
	m := newMarket(t, withSlots(2), 0)
	m.expect()
	m.bid("sale", 1, 0, m.sale(1))
	m.bid("everything", 1, 0, chain.Pay{To: userKey(0), Amount: 1e6 - 1})
	m.expect("sale", "everything")
}

// A new leader's first block looks for rekeys that have become free, though no epoch has closed.
func TestARekeyThatMustPayDoesNotGoFirstUnderANewLeader(t *testing.T) {
	c := withSlots(2)
	c.Bond = 5
	m := newMarket(t, c, 0)
	m.bid("stake", 2, 0, chain.Stake{Amount: c.Bond})
	m.expect("stake")
	m.bid("free", 2, 0, chain.Rekey{Key: userKey(7)})
	m.expect("free")
	m.pool = instant.New[string]()
	m.bid("paid", 2, 0, chain.Rekey{Key: userKey(8)})
	m.bid("higher", 1, 1, pay)
	m.expect("higher", "paid")
}

func TestAnEpochsLastBlockLeavesLittleToHashBeforeTheClaim(t *testing.T) {
	c := chain.Reference()
	c.EpochBlocks = 300
	m := newMarket(t, c, 0)
	for range c.EpochBlocks - 2 {
		m.block()
	}
	largest, eighth := chain.Call{Allowance: uint32(c.BlockSteps)}, chain.Call{Allowance: uint32(c.BlockSteps / 8)}
	m.bid("in time", 1, 9*64, largest)
	m.expect("in time")
	m.bid("too large", 2, 9*64, largest)
	m.bid("first", 3, 3*8, eighth)
	m.bid("second", 4, 2*8, eighth)
	m.bid("too many", 5, 8, eighth)
	m.bid("the smallest", 7, 0, chain.Call{Allowance: abi.BasicAllowance})
	m.bid("payment", 6, 0, pay)
	m.expect("first", "second", "payment")
}

func TestOnlyAnotherStakeMustWaitForOneThatWaits(t *testing.T) {
	c := withSlots(2)
	c.Bond = 10
	m, stake := newMarket(t, c, 0), chain.Stake{Amount: 10}
	m.bid("stake", 1, 0, stake)
	m.send(chain.Busy, "another", m.entry(1, 0, stake))
	m.bid("payment", 1, 0, pay)
	m.expect("stake", "payment")
}

func TestAMoveThatCostsNothingMayWaitBesideOneThatCostsEverything(t *testing.T) {
	c := withSlots(2)
	c.MoveFee = 0
	m := newMarket(t, c, 0)
	m.bid("everything", 1, 0, chain.Pay{To: userKey(0), Amount: 1e6})
	m.bid("nothing", 1, 0, chain.Transfer{To: pay.To, Amount: 1})
	m.expect("everything", "nothing")
}

func TestPagesWaitInOrderForRoomInTheLane(t *testing.T) {
	b := newBench(t, 400, 2)
	page := chain.PayPage{Epoch: 1, Page: new(chain.Page)}
	page.Path[0], page.Path[1] = merkle.Zero(6), merkle.Zero(7) // so that the first four pages have one proof
	for range 2*abi.PageRecords + 1 {
		b.add("withdrawal", 9, withdrawal)
	}
	b.closeEpoch()
	b.add("claim", 0, overlay.BlankClaim(b.ledger.Constants(), 1, trace.SealWithPage(0, page.Page, &page.Path)))
	for b.ledger.ConfirmedEpoch() == 0 {
		b.block()
	}
	send := func() {
		for _, page.Number = range []uint32{2, 0, 2, 1} {
			b.add(fmt.Sprint(page.Number), 5, page)
		}
	}
	if send(); len(b.pool.Pool.Drain()) != 4 {
		t.Error("some pages were not drained")
	}
	send()
	b.expect("2", "2 duplicate", "0")
	b.expect("1")
}

func TestATransferGetsTheSlotOfAFreeWithdrawalThatFails(t *testing.T) {
	c := withSlots(2)
	c.ReservedWithdrawals = 0
	m := newMarket(t, c, 0)
	m.bid("another's", 2, 0, exit)
	m.bid("first", 1, 0, exit)
	m.bid("second", 1, 0, exit)
	m.expect("second", "another's") // so the first is no longer free
	m.bid("everything", 1, 1, chain.Pay{To: userKey(0), Amount: 1e6 - 2})
	m.bid("transfer", 3, 0, chain.Transfer{To: pay.To, Amount: 1})
	m.expect("everything", "first no_funds", "transfer")
}

func TestHalfOfTheKeptStepsGoToFreeWithdrawalsBeforeAnyBid(t *testing.T) {
	c := chain.Reference()
	m := newMarket(t, c, 300)
	m.bid("bid", 1, 9, pay)
	for i := range 300 {
		m.bid("free", firstPauper+i, 0, exit)
	}
	if ahead := slices.Index(m.block(), "bid"); ahead != int(c.ReservedWithdrawals/2) {
		t.Errorf("%d went first", ahead)
	}
}

func TestAWithdrawalBecomesFreeWhoeverBuiltTheBlockThatClosedTheEpoch(t *testing.T) {
	c := withSlots(2)
	c.EpochBlocks = 2
	m := newMarket(t, c, 0)
	m.bid("first", 1, 0, exit)
	m.expect("first")
	waiting := instant.New[string]()
	m.pool = waiting
	m.bid("bid", 2, 1, pay)
	m.bid("second", 1, 0, exit)
	m.pool = instant.New[string]()
	m.expect()
	m.pool = waiting
	m.expect("second", "bid")
}

// A free withdrawal's turn is the number of an epoch, which must not be mixed up with a bid's.
func TestAFreeWithdrawalTakesNoTurnFromTheBids(t *testing.T) {
	b := newBench(t, 2, 1)
	b.add("page", 9, b.confirm())
	b.block()
	b.pool.Record(1)
	b.add("in epoch 2", 9, withdrawal)
	b.closeEpoch()
	b.pool = instant.New[string]()
	b.add("in epoch 3", 9, withdrawal)
	for range 3 {
		b.add("a", 3, payment)
	}
	b.expect("in epoch 3", "a")
	b.add("b", 4, payment)
	b.expect("b", "a")
}

// Bug 1380.
func TestATipDoesNotHoldBackAnExodus(t *testing.T) {
	const users = 20_000
	m := newMarket(t, chain.ReferenceContinuous(), users)
	for i := range users {
		m.bid("free", firstPauper+i, 0, exit)
	}
	m.bid("a cent", 1, 1, pay)
	if got := len(m.block()) - 1; got != users {
		t.Errorf("the block holds %d of %d free withdrawals", got, users)
	}
}
