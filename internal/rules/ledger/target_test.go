package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// batched is early, with a state recorded only now and then.
func batched() chain.Constants {
	c := early()
	c.RecordEpochs = 3
	return c
}

// closeWith closes the open epoch with one of alice's moves in it.
func (w *world) closeWith(m chain.Move) {
	w.t.Helper()
	if w.expect(chain.OK, alice, m).Outcome.Closed == nil {
		w.until(closed)
	}
}

// pass has an epoch closed and confirmed. It has no pages.
func (w *world) pass() {
	w.t.Helper()
	w.closeWith(chain.Transfer{To: bob, Amount: 1})
	w.agreeOnOldest()
}

// owe has an epoch closed and confirmed, and returns its one page, which pays bob.
func (w *world) owe(amount uint64) chain.PayPage {
	w.t.Helper()
	open, _ := w.Epoch(w.OpenEpoch())
	truth, page := outbox(open.Stamp(), accepted(1, amount))
	page.Epoch = open.Number
	w.closeWith(chain.Withdraw{To: bob, Amount: 1})
	w.last(chain.OK, w.entry(honest, truth.claim(open.Number)), w.agree(truth, honestSeat, liarSeat))
	return page
}

func (w *world) kept() (numbers []uint64) {
	for _, e := range w.KeptStates() {
		numbers = append(numbers, e.Number)
	}
	return numbers
}

func TestEpochsCloseWithoutARecordUntilTwiceRecordEpochsAreUnrecorded(t *testing.T) {
	w := newWorld(t, batched())
	w.noRecords = true
	for _, want := range []uint64{0, 0, 3, 3, 3, 3} {
		if w.pass(); w.TargetEpoch() != want {
			t.Fatalf("after epoch %d the target is %d", w.PaidEpoch(), w.TargetEpoch())
		}
	}
	w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1})
	d := w.Draft(0)
	d.Record(6)
	b := d.BuildAndUndo()
	if b.Recorded != 0 || w.OpenEpoch() != 7 || b.Outcome.Closed != nil {
		t.Fatalf("epoch %d is recorded, and epoch %d is open", b.Recorded, w.OpenEpoch())
	}
	inboxes := w.UnrecordedInboxes()
	if s, want := b.Outcome.Standing, (chain.Progress{Confirmed: 6, Paid: 6, Target: 3, Inboxes: chain.InboxesDigest(inboxes)}); len(inboxes) != 6 ||
		b.Outcome.Progress != want || s.State != w.genesis.Start || s.Closed != inboxes[0] || s.RecordedEpoch() != 0 {
		t.Fatalf("the block says %+v and %+v", s, b.Outcome.Progress)
	}
	w.noRecords = false
	if b, _ := w.try(); b.Recorded != 3 || b.Outcome.Closed == nil || w.TargetEpoch() != 6 {
		t.Fatalf("epoch %d is recorded, and the target is %d", b.Recorded, w.TargetEpoch())
	}
}

func TestThePreviousStateIsKeptForAWindowAndNothingIsRecordedMeanwhile(t *testing.T) {
	c := batched()
	w := newWorld(t, c)
	for range 6 {
		w.pass()
	}
	for w.RecordedEpoch() < 6 {
		w.try()
	}
	recordedAt := w.Height()
	for range 3 {
		w.pass()
	}
	w.noTicks = true
	w.try()
	w.noTicks = false
	for w.Height() <= recordedAt+c.Window {
		if _, kept := w.Epoch(3); !kept || !slices.Equal(w.kept(), []uint64{3, 6, 9}) || w.RecordedEpoch() != 6 {
			t.Fatalf("after block %d it keeps %v, and has recorded %d", w.Height(), w.kept(), w.RecordedEpoch())
		}
		w.try()
	}
	if _, kept := w.Epoch(5); kept || !slices.Equal(w.kept(), []uint64{6, 9}) {
		t.Fatalf("after the window it keeps %v", w.kept())
	}
	if w.try(); w.RecordedEpoch() != 9 {
		t.Fatal("the record is still held up")
	}
	_, page := outbox(2)
	w.expect(chain.Duplicate, honest, page)
	w.expect(chain.Late, honest, anyStory('x').claim(2))
}

func TestFromThreeQuartersOfTheStepsABlockAdmitsOnlyItsReservedWithdrawals(t *testing.T) {
	c := batched()
	c.RecordEpochs, c.CarrySteps = 100, c.EpochSteps()
	w, share := newWorld(t, c), uint32(c.EpochSteps()/4/2)
	w.noRecords = true
	for epoch := range uint64(6) {
		w.closeWith(chain.Call{Allowance: share})
		if w.agreeOnOldest(); w.TargetEpoch() != min(epoch, 1)*2 {
			t.Fatalf("after epoch %d the target is %d", epoch+1, w.TargetEpoch())
		}
	}
	withdraw := func() chain.Entry { return w.entry(alice, chain.Withdraw{To: bob, Amount: 1}) }
	w.expect(chain.Busy, alice, chain.Call{Allowance: abi.BasicAllowance})
	w.expect(chain.Busy, alice, chain.Transfer{To: bob, Amount: 1})
	if room, _ := w.Room(); room != c.ReservedWithdrawals || w.RoomForTransfers() != 0 {
		t.Fatalf("there is room for %d withdrawals and %d transfers", room, w.RoomForTransfers())
	}
	if w.last(chain.Busy, withdraw(), withdraw(), withdraw()).Outcome.Closed == nil {
		t.Fatal("the guard holds up withdrawals that are saved")
	}
	w.last(chain.Busy, withdraw(), withdraw(), withdraw())
	w.noRecords = false
	w.try()
	w.last(chain.OK, withdraw(), withdraw(), withdraw(), w.entry(alice, chain.Call{Allowance: share}))
}

// step makes a block without the world's checks. It leaves out the entries that are refused.
func step(t testing.TB, l *ledger.Ledger, record bool, entries ...chain.Entry) {
	d := l.Draft(0)
	if record {
		d.Record(l.TargetEpoch())
	}
	for _, e := range entries {
		if e.Move.Kind().Leaders() {
			_ = d.Lead(e.Move)
		} else {
			_ = d.Try(e)
		}
	}
	if err := l.Apply(d.BuildAndUndo()); err != nil {
		t.Fatal(err)
	}
}

// kestrel params gives 2,586 a second as the steady rate of a chain with this window (bug 1401).
func TestTheGuardSustainsWhatItHoldsInTwoWindows(t *testing.T) {
	for perS, want := range map[uint32]bool{2586: true, 2650: false, 10_000: false} {
		c := batched()
		c.TraceBits, c.RecordEpochs, c.CloseBlocks, c.Window, c.DormantTicks = 32, 256, 1, 300, 300
		c.BlockMoves, c.EpochBlocks = 20_000, 1800
		w, truth, sustained := newWorld(t, c), story{32, chain.StateRoot{'t'}}, true
		for perEpoch := 4 * perS; sustained && w.Height() < 6*c.Window; {
			room, _ := w.Room()
			sustained = room >= uint64(perEpoch)
			w.Fill(0, perEpoch/2) // A transfer weighs two withdrawals, and needs no page.
			step(t, w.Ledger, true)
			step(t, w.Ledger, true, w.entry(honest, truth.claim(w.OpenEpoch()-1)), w.agree(truth, honestSeat, liarSeat))
		}
		if sustained != want {
			t.Errorf("at %d a second the run ended at block %d, in epoch %d, with %d paid", perS, w.Height(), w.OpenEpoch(), w.PaidEpoch())
		}
	}
}

func TestTheGuardCountsPackedBytesSoThatThreeMillionWithdrawalsPassIt(t *testing.T) {
	c := batched()
	c.TraceBits, c.RecordEpochs, c.CloseBlocks = 32, 100, 1
	c.BlockMoves, c.EpochBlocks = 20_000, 1800
	w, truth := newWorld(t, c), story{32, chain.StateRoot{'t'}}
	confirm := func() {
		step(t, w.Ledger, false)
		step(t, w.Ledger, false, w.entry(honest, truth.claim(w.OpenEpoch()-1)), w.agree(truth, honestSeat, liarSeat))
	}
	check := func(withdrawals, transfers uint64) {
		t.Helper()
		if room, _ := w.Room(); room != withdrawals || w.RoomForTransfers() != transfers {
			t.Fatalf("there is room for %d withdrawals and %d transfers", room, w.RoomForTransfers())
		}
	}
	for range 2 {
		w.Fill(1_500_000, 0)
		confirm()
	}
	check(3<<20-3_000_000, (3<<20-3_000_000)/2)
	w.Fill(3<<20-3_000_000-1, 0)
	check(c.ReservedWithdrawals, 0)
	w.Fill(1<<20, 0)
	check(1, 0)
	w.Fill(1, 0)
	check(0, 0)

	w = newWorld(t, c)
	for _, want := range []uint64{0, 2} {
		w.Fill(0, 1<<18)
		if confirm(); w.TargetEpoch() != want {
			t.Fatalf("after epoch %d the target is %d", w.PaidEpoch(), w.TargetEpoch())
		}
	}
}

func TestEpochsArePaidStrictlyInOrderAndATopUpCoversTheOldest(t *testing.T) {
	w := newWorld(t, batched())
	escrow := w.Totals().Escrow
	first, second := w.owe(escrow+7), w.owe(5)
	w.pass()
	w.expect(chain.Early, honest, second)
	w.expect(chain.OK, honest, first)
	w.expect(chain.Early, honest, second)
	if w.Shortfall() != 7 || w.PaidEpoch() != 0 || w.TargetEpoch() != 0 {
		t.Fatalf("the shortfall is %d, epoch %d is paid, and the target is %d", w.Shortfall(), w.PaidEpoch(), w.TargetEpoch())
	}
	w.expect(chain.OK, alice, chain.Pay{To: chain.Escrow, Amount: 12})
	w.expect(chain.OK, honest, first)
	if w.expect(chain.OK, honest, second); w.PaidEpoch() != 3 || w.TargetEpoch() != 3 || w.Totals().Escrow != 0 {
		t.Fatalf("epoch %d is paid, and the escrow holds %d", w.PaidEpoch(), w.Totals().Escrow)
	}
}

func TestNoEpochClosesWhileTooManyAreUnpaid(t *testing.T) {
	c := batched()
	c.RecordEpochs = 100
	w := newWorld(t, c)
	page := w.owe(1)
	for range chain.MaxUnpaid - 1 {
		w.pass()
	}
	w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1})
	if b, _ := w.try(); b.Outcome.Closed != nil || w.expect(chain.OK, honest, page).Outcome.Closed == nil {
		t.Fatalf("epoch %d is open, and epoch %d is paid", w.OpenEpoch(), w.PaidEpoch())
	}
}

// The guest of the last epoch skips its record, and so leaves the one that was paid 2^24 epochs before.
func TestARecordIsNotPaidAgainWhenItsBitsOfEpochWrap(t *testing.T) {
	w := newWorld(t, batched())
	w.expect(chain.OK, honest, w.owe(100))
	w.SetStamp(chain.Stamps - 1)
	w.pass()
	if open, _ := w.Epoch(3); open.Stamp() != chain.Stamps+2 {
		t.Errorf("the stamp is %#x", open.Stamp())
	}
	w.pass()
	w.SetStamp(2*chain.Stamps - 1)
	w.pass()

	epoch := w.OpenEpoch()
	stale, page := outbox(1, accepted(1, 100))
	page.Epoch = epoch
	b := w.expect(chain.OK, alice, chain.Withdraw{To: bob, Amount: 1})
	if b.Outcome.Messages[0].Seed != 2*chain.Stamps+2 {
		t.Errorf("the message's seed is %#x", b.Outcome.Messages[0].Seed)
	}
	w.last(chain.OK, w.entry(honest, stale.claim(epoch)), w.agree(stale, honestSeat, liarSeat))
	w.expect(chain.OK, honest, page)
	if w.expect(chain.OK, honest, w.owe(3)); w.balance(bob) != funds+100+3 {
		t.Fatalf("bob has %d", w.balance(bob))
	}
}

// If the ledger read these records by the epoch's number, it would refund a deposit that the guest has credited.
func TestTheRealGuestsRecordsAreReadByTheirStamp(t *testing.T) {
	r := newRefundingOn(t, pipelined(), guest.ELF())
	r.SetStamp(chain.Stamps + 5)
	epoch := r.confirm(nil, r.deposit(alice, bob, 70), r.entry(alice, chain.Withdraw{To: bob, Amount: 9}))
	if refunds := r.pay(epoch); len(refunds) > 0 || r.balance(bob) != funds+9 {
		t.Fatalf("the refunds are %v, and bob has %d", refunds, r.balance(bob))
	}
}

func TestMemoryAndSnapshotsDoNotGrowWithTheEpochs(t *testing.T) {
	epochs := uint64(2000)
	if needs.Long() {
		epochs = 100_000
	}
	c := batched()
	c.TraceBits, c.BlockSteps, c.CarrySteps, c.SplitLevels = 14, 1<<10, 1<<10, 2
	c.RecordEpochs, c.MoveLifetime, c.MoveFee = 16, 10, 0
	w := newWorld(t, c)
	var largest [2]struct{ snapshot, held int } // in the first 500 epochs, and after them
	for w.PaidEpoch() < epochs {
		paying, _ := outbox(w.OpenEpoch()-1, accepted(0, 0))
		_, page := outbox(w.PaidEpoch()+1, accepted(0, 0))
		entries := []chain.Entry{w.entry(honest, page), w.entry(alice, chain.Withdraw{To: bob, Amount: 1})}
		if truth := (story{c.TraceBits, paying.end}); w.Game() != nil {
			claim := w.entry(honest, overlay.BlankClaim(c, w.Game().Epoch(), truth.end))
			entries = append(entries, claim, w.agree(truth, honestSeat, liarSeat))
		}
		if step(t, w.Ledger, true, entries...); w.Height() > 3*epochs {
			t.Fatalf("only %d epochs are paid after %d blocks", w.PaidEpoch(), w.Height())
		}
		most := &largest[min(w.PaidEpoch()/500, 1)]
		most.snapshot, most.held = max(most.snapshot, len(w.Snapshot())), max(most.held, w.Held())
	}
	if largest[1].snapshot > largest[0].snapshot || largest[1].held > 2*largest[0].held {
		t.Fatalf("they grew from %+v to %+v", largest[0], largest[1])
	}
	t.Logf("over %d epochs: %+v", epochs, largest)
}
