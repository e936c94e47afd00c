package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// A validator that is wiped during a drain starts from the recorded state, and needs the old terms' epochs as well as the open one.
func TestTheGuardCountsTheOldTermsEpochsWhileTheOpenOneDrains(t *testing.T) { // bug 3780
	transfer, withdrawal := chain.Transfer{To: bob, Amount: 1}, chain.Withdraw{To: bob, Amount: 1}
	for name, old := range map[string]struct {
		constants chain.Constants
		fill      func(*world)
		weight    uint64
	}{
		"from edition 5": {voting(), func(w *world) { w.Fill(0, 1); w.Weigh(48 * mebibyte) }, 48 * mebibyte},
		"from edition 4": {beforeVotes(), func(w *world) { w.Fill(0, 1<<19) }, 16 * mebibyte},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, old.constants)
			w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Constants = voting(); t.Constants.Bond++ }), authority))
			w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
			old.fill(w)
			w.Draft(0).Keep()
			if w.reload(); !w.ChangesGame(2) || w.UnrecordedWeight() != old.weight {
				t.Fatalf("the guard counts %d bits of the epoch before the switch, and not %d", w.UnrecordedWeight(), old.weight)
			}

			w.Weigh(88*mebibyte - old.weight)
			if transfers, withdrawals := w.offer(transfer, 1), w.offer(withdrawal, 1); transfers != 0 || withdrawals != 1 {
				t.Fatalf("a full guard takes %d transfers and %d reserved withdrawals", transfers, withdrawals)
			}
			for range w.Constants().Window + 5 {
				d := w.Draft(0)
				d.Record(1)
				_ = d.Try(w.entry(honest, anyStory('t').claim(1))) // Only the first is taken.
				d.Keep()
			}
			if w.RecordedEpoch() != 1 || w.offer(transfer, 1) != 1 {
				t.Errorf("epoch %d is recorded, and the guard counts %d bits", w.RecordedEpoch(), w.UnrecordedWeight())
			}
		})
	}
}

// The epoch that drains cannot close for as long as a seat holds out, and has only so many places.
func TestAnAmendmentBesideAHoldoutOnlySlowsTraffic(t *testing.T) { // bug 3782
	c := chain.ReferenceContinuous()
	c.Bond, c.UnbondBlocks = bond, 1
	w := newWorld(t, c)
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Constants.Seats++ }), authority))
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	w.closeOne()
	const offered, least = 20_000, 2000 // in a block
	for block := range c.Window {
		room := w.RoomForTransfers()
		if room < least {
			t.Fatalf("%d blocks after the switch there is room for %d transfers", block, room)
		}
		w.Fill(0, uint32(min(room, offered)))
		w.Draft(0).Keep()
	}
}

// atTheSwitch is traffic of the mix whose next close enacts more seats.
func atTheSwitch(t *testing.T, holdout bool) *traffic {
	c := chain.ReferenceContinuous().WithKernel()
	c.Bond, c.UnbondBlocks = bond, 1
	x := &traffic{world: newWorld(t, c), holdout: holdout, uploadBlocks: 10, mix: mixOf(1 << 16)}
	x.expect(chain.OK, stranger, x.amendment(x.proposal(func(t *chain.Terms) { t.Constants.Seats++ }), authority))
	x.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	x.closeOne()
	return x
}

func TestADrainAdmitsTheMixEvenlyUntilItEnds(t *testing.T) {
	const offered = 20_000 // in a block
	for name, row := range map[string]struct {
		holdout             bool
		uploadBlocks, least int
	}{
		"when all vote":    {false, 35, offered},
		"beside a holdout": {true, 35, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := atTheSwitch(t, row.holdout)
			x.uploadBlocks = uint64(row.uploadBlocks)
			began := x.Height()
			for x.ChangesGame(x.OpenEpoch()) {
				if saved := x.block(offered); saved < row.least {
					t.Fatalf("block %d of the drain saved %d", x.Height()-began, saved)
				}
			}
			if lasted := x.Height() - began; lasted < x.uploadBlocks || row.holdout != (lasted > x.Constants().Window) {
				t.Errorf("the drain lasted %d blocks", lasted)
			}
		})
	}
}

func TestADrainThatOutlastsItsWindowKeepsRoomForEveryKindOfMove(t *testing.T) {
	x := atTheSwitch(t, true)
	c := x.Constants()
	for block := range c.Bounds().RequestBound {
		transfers := x.RoomForTransfers()
		withdrawals, _ := x.Room()
		if transfers == 0 || x.Paced() && withdrawals != transfers+c.ReservedWithdrawals {
			t.Fatalf("%d blocks after the switch there is room for %d transfers and %d withdrawals", block, transfers, withdrawals)
		}
		if x.reload(); x.RoomForTransfers() != transfers {
			t.Fatalf("after a restart there is room for %d transfers, and not %d", x.RoomForTransfers(), transfers)
		}
		x.Fill(uint32(c.ReservedWithdrawals), uint32(min(transfers, 20_000)))
		x.Draft(0).Keep()
	}
}
