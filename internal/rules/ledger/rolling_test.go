package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// docs/guard.md has the rules that these tests hold the ledger to.

const mebibyte = 8 << 20

func TestAMessageWeighsItsPackedLengthOrItsSteps(t *testing.T) {
	const basic = abi.BasicAllowance
	for m, want := range map[chain.Message]uint64{
		{Kind: abi.Withdraw, Allowance: basic, From: 7, To: 7, Amount: 1}:                48,
		{Kind: abi.Withdraw, Allowance: basic, From: 7, To: 7, Amount: 100_00, Seed: 99}: 49,
		{Kind: abi.Transfer, Allowance: basic, From: 7, To: 8, Amount: 50_00}:            80,
		{Kind: abi.Withdraw, Allowance: basic, From: 7, To: 8, Amount: 50_00}:            71,
		{Kind: abi.Deposit, Allowance: basic, From: 7, To: 8, Amount: 1 << 63}:           122,
		{Kind: abi.Call, Allowance: basic}:                                               55,
		{Kind: abi.Call, Allowance: 1001}:                                                126,
	} {
		if got := m.Weight(); got != want {
			t.Errorf("%+v weighs %d, and not %d", m, got, want)
		}
	}
}

func TestTheGuardsBucketSlowsTrafficBeforeItsRoomRunsOut(t *testing.T) {
	w := newChain(t)
	withdrawal, transfer := chain.Withdraw{To: bob, Amount: 1}, chain.Transfer{To: bob, Amount: 1} // They weigh 60 and 80 bits.
	takes := func(m chain.Move, want uint64) {
		t.Helper()
		before := w.UnrecordedWeight()
		if saved := w.offer(m, 40_000); saved != want {
			t.Fatalf("with %d bits unrecorded a block takes %d of %T, want %d", before, saved, m, want)
		}
		w.reload()
	}
	leave := func(limit, room uint64) { w.Draw(limit - room - w.UnrecordedWeight()); w.Weigh(0) }

	takes(transfer, 40_000)
	w.Draw(12 * mebibyte)
	takes(transfer, 0)
	takes(transfer, 22_370) // 64 MiB in a window
	takes(withdrawal, 29_827)
	leave(88*mebibyte, 64*6000)
	takes(transfer, 75)
	takes(transfer, 74)
	takes(chain.Call{Allowance: 8 * 64 * 6000}, 0)
	takes(withdrawal, 512)
	leave(88*mebibyte, 0)
	takes(transfer, 0)
	takes(chain.Deposit{To: bob, Amount: 1}, 0)
	takes(withdrawal, 512)
	leave(96*mebibyte, 128+9*60)
	takes(withdrawal, 10)
	takes(withdrawal, 0)
}

func TestAnEpochTakesOnlySoManyDeposits(t *testing.T) {
	w := newChain(t)
	d, deposit := w.Draft(0), chain.Message{Kind: abi.Deposit, Allowance: abi.BasicAllowance, Amount: 1, Seed: 1}
	w.CountDeposits(chain.MaxEpochDeposits - 1)
	if !d.Admit(deposit) || d.Admit(deposit) || !d.Admit(chain.Message{Kind: abi.Transfer, Allowance: abi.BasicAllowance}) {
		t.Error("the last deposit was refused, one more was taken, or a transfer was refused with it")
	}
}

func TestPaymentsLeaveTheBucketOfStepsToCalls(t *testing.T) {
	w := newChain(t)
	d := w.Draft(0)
	_, before := w.Room()
	_ = d.Try(w.entry(alice, chain.Transfer{To: bob, Amount: 1}))
	_ = d.Try(w.entry(alice, chain.Call{Allowance: 1000}))
	if _, after := w.Room(); before-after != 1000 {
		t.Errorf("a transfer and a call of 1000 steps drew %d", before-after)
	}
}

// heavyStep is a block of a busy chain on which both seats vote, and whose every epoch calls for a record.
func (w *world) heavyStep() {
	w.Weigh(4 * mebibyte)
	if w.OpenEpoch() == 1 {
		w.step(true)
	} else {
		w.step(true, honestSeat, liarSeat)
	}
	w.reload()
}

// Whoever began to download a state while it was the recorded one must find it, and the epochs since, for a window.
func TestEveryRecordedStateIsKeptForAWindowAfterTheNext(t *testing.T) {
	for _, ticks := range []bool{true, false} {
		w := newWorld(t, voting())
		c, lastRecordedAt := w.Constants(), map[uint64]uint64{}
		w.noTicks = !ticks
		for range 4 * c.Window {
			lastRecordedAt[w.RecordedEpoch()] = w.Height() + 1
			w.heavyStep()
			kept := append(w.SupersededEpochs(), w.RecordedEpoch())
			for epoch, at := range lastRecordedAt {
				_, known := w.Epoch(max(epoch, 1))
				if wanted := w.Height() < at+c.Window; wanted != slices.Contains(kept, epoch) || wanted && !known {
					t.Fatalf("block %d keeps %v, and epoch %d was superseded in block %d", w.Height(), kept, epoch, at)
				}
			}
		}
		if records := uint64(len(lastRecordedAt)); records < 4*c.Window/c.TargetSpacing()-2 || records > 4*c.Window/c.TargetSpacing()+1 {
			t.Errorf("four windows of %d had %d records", c.Window, records)
		}
	}
}

// With no ticks and no votes, a seat may still be downloading any of them.
func TestNoStateIsLetGoWhileNoSeatIsHeard(t *testing.T) {
	w := newWorld(t, voting())
	for range w.Constants().Window {
		w.heavyStep()
	}
	w.noTicks, w.noRecords = true, true
	kept := w.SupersededEpochs()
	for range 2 * w.Constants().Window {
		w.step(true)
	}
	if len(kept) < 5 || !slices.Equal(kept, w.SupersededEpochs()) {
		t.Errorf("it kept %v, and now keeps %v", kept, w.SupersededEpochs())
	}
}

func TestAChainReachesEdition5WithAStateKeptAndATargetPending(t *testing.T) {
	w := newWorld(t, beforeVotes())
	for range 3 {
		w.closeOne()
		w.last(chain.OK, w.entry(honest, anyStory('t').claim(w.Game().Epoch())), w.agree(anyStory('t'), honestSeat, liarSeat))
		if w.TargetEpoch() == w.RecordedEpoch() && w.PaidEpoch() != 2 {
			w.SetTarget(w.PaidEpoch())
		}
	}
	supersededAt := w.Height()
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Constants = voting() }), authority))
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	if w.closeOne(); !w.Constants().Rolling() || w.RecordedEpoch() != 1 || w.TargetEpoch() != 3 || w.OldestKept() != 0 {
		t.Fatalf("at the switch epoch %d is recorded, %d is the target, and %d is kept", w.RecordedEpoch(), w.TargetEpoch(), w.OldestKept())
	}
	w.reload()
	if w.holdOut(w.transfer()); !slices.Equal(w.SupersededEpochs(), []uint64{0, 1}) || w.RecordedEpoch() != 3 {
		t.Fatalf("it has recorded epoch %d, and keeps %v", w.RecordedEpoch(), w.SupersededEpochs())
	}
	for w.PaidEpoch() < 5 {
		if w.reload(); w.OldestKept() == 0 && w.Height() > supersededAt+w.Constants().Window {
			t.Fatalf("block %d still keeps the genesis", w.Height())
		}
		w.holdOut()
	}
}
