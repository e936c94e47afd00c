package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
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
func TestAnAmendmentBesideAHoldoutOnlySlowsTraffic(t *testing.T) {
	c := chain.ReferenceContinuous()
	c.Bond, c.UnbondBlocks = bond, 1
	bug, w := known.Bug(t, 3782), newWorld(t, c)
	w.expect(chain.OK, stranger, w.amendment(w.proposal(func(t *chain.Terms) { t.Constants.Seats++ }), authority))
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	w.closeOne()
	const offered, least = 20_000, 2000 // in a block
	for block := range c.Window {
		room := w.RoomForTransfers()
		if room < least {
			bug.Errorf("%d blocks after the switch there is room for %d transfers", block, room)
			return
		}
		w.Fill(0, uint32(min(room, offered)))
		w.Draft(0).Keep()
	}
}
