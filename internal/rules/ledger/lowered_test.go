package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

func TestALowerBondDisarmsNoSeatWhileTheOldOneIsPlayed(t *testing.T) { // bug 2102
	w := newWorld(t, early())
	w.enact(func(t *chain.Terms) { t.Constants.Bond = bond / 10 })
	surplus := chain.Unstake{Amount: bond / 2}
	if _, reason := w.Estimate(w.entry(honest, surplus)); reason != chain.Locked {
		t.Errorf("the pool answers the unstake of the surplus %s", reason.String())
	}
	if _, reason := w.Estimate(w.entry(liar, surplus)); reason != chain.OK {
		t.Errorf("the pool answers a seat that keeps the old bond %s", reason.String())
	}
	w.expect(chain.OK, honest, surplus) // An earlier release took it.
	if worklist.Of(w.Ledger).Seats[0].Leaving {
		t.Error("a seat with five bonds is asked for no moves")
	}
}

func TestAfterTheWindowIsShortenedNoRecordWaitsForTheOldOne(t *testing.T) { // bug 2103
	c := early()
	short := c.Window
	c.Rules, c.RecordEpochs, c.Window, c.DormantTicks = chain.ProgressRules, 1, 150, 150 // No later edition lets record_epochs be so low.
	w := newWorld(t, c)
	agree := func() {
		s := anyStory('t')
		w.last(chain.OK, w.entry(honest, s.claim(w.Game().Epoch())), w.agree(s, honestSeat, liarSeat))
	}
	w.enact(func(t *chain.Terms) { t.Constants.Window = short })
	agree()
	first := w.until(func(*chain.Outcome) bool { return w.RecordedEpoch() == 1 })
	w.closeOne()
	agree()
	if next := w.until(func(*chain.Outcome) bool { return w.RecordedEpoch() == 2 }); next.Height != first.Height+short+1 {
		t.Errorf("records came %d blocks apart, with a window of %d", next.Height-first.Height, short)
	}
}
