package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// waitAfterSwitch is how long a message of the first epoch of new terms waits, while a seat holds out.
func waitAfterSwitch(t *testing.T, c chain.Constants, change func(*chain.Terms)) (waited uint64, overlapped bool) {
	w := newWorld(t, c)
	next := w.proposal(change)
	if w.expect(chain.OK, stranger, w.amendment(next, authority)); len(next.Image) > 0 {
		w.expect(chain.OK, stranger, chain.Piece{Data: []byte{1}})
	}
	w.until(func(o *chain.Outcome) bool { return o.Amended.NoticeLeft == 0 })
	w.closeOne()
	saved := w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1}).Height
	for w.ConfirmedEpoch() < 2 {
		w.holdOut()
		w.restart()
		overlapped = overlapped || w.OpenEpoch() == 3 && w.ConfirmedEpoch() == 0
	}
	return w.Height() - saved, overlapped
}

func TestANewFeeCostsNoSecondDispute(t *testing.T) { // bug 2066
	c := newest()
	for name, change := range map[string]func(*chain.Terms){
		"fees":    func(t *chain.Terms) { t.Constants.MoveFee++; t.Constants.AccountFee++ },
		"council": func(t *chain.Terms) { t.Council = []chain.Key{alice} },
		"stipend": func(t *chain.Terms) { t.Stipend++ },
	} {
		if waited, _ := waitAfterSwitch(t, c, change); waited > c.PipelineTicks+c.Window+2 {
			t.Errorf("%s: a message waited %d blocks, with a window of %d", name, waited, c.Window)
		}
	}
}

func TestNoOtherGameIsPendingBesideTheOldOne(t *testing.T) {
	third := lastAgreeing()
	third.Rules = chain.ClearingRules
	for name, s := range map[string]struct {
		from   chain.Constants
		change func(*chain.Terms)
	}{
		"window":             {lastAgreeing(), func(t *chain.Terms) { t.Constants.Window++; t.Constants.DormantTicks++ }},
		"bond":               {lastAgreeing(), func(t *chain.Terms) { t.Constants.Bond-- }},
		"quota":              {lastAgreeing(), func(t *chain.Terms) { t.Constants.ClaimQuota++ }},
		"seats":              {lastAgreeing(), func(t *chain.Terms) { t.Constants.Seats++ }},
		"guest":              {lastAgreeing(), func(t *chain.Terms) { withImage(t, []byte{1}) }},
		"window, with votes": {newest(), func(t *chain.Terms) { t.Constants.Window++; t.Constants.DormantTicks++ }},
		"bond, with votes":   {newest(), func(t *chain.Terms) { t.Constants.Bond-- }},
		"quota, with votes":  {newest(), func(t *chain.Terms) { t.Constants.ClaimQuota++ }},
		"seats, with votes":  {newest(), func(t *chain.Terms) { t.Constants.Seats++ }},
		"guest, with votes":  {newest(), func(t *chain.Terms) { withImage(t, []byte{1}) }},
		"edition":            {third, func(t *chain.Terms) { t.Constants.Rules++ }},
		"an old edition":     {third, func(t *chain.Terms) { t.Constants.MoveFee++ }},
	} {
		if _, overlapped := waitAfterSwitch(t, s.from, s.change); overlapped {
			t.Errorf("%s: both epochs were pending at once", name)
		}
	}
}

func TestNoValidConstantsMakeAnAgreedEpochWaitForARecord(t *testing.T) { // bug 2108
	c := lastAgreeing()
	c.PipelineTicks = 0
	for _, c.RecordEpochs = range []uint64{1, 2, 64} {
		w, truth := newWorld(t, c), anyStory('t')
		for range 300 {
			from := w.Height()
			if w.closeOne(); w.Height()-from > c.CloseBlocks+1 {
				t.Fatalf("with record_epochs of %d, epoch %d stayed open for %d blocks", c.RecordEpochs, w.OpenEpoch()-1, w.Height()-from)
			}
			w.last(chain.OK, w.entry(honest, truth.claim(w.Game().Epoch())), w.agree(truth, honestSeat, liarSeat))
		}
	}
}

// Bug 2214. The places are used up before the ledger knows of the shortfall, as they are after a small top-up.
func TestNoCountOfEpochsKeepsOutARepair(t *testing.T) {
	for _, pipeline := range []uint64{0, 4} {
		c := lastAgreeing()
		c.PipelineTicks = pipeline
		for c.RecordEpochs = 2; c.Validate() != nil; {
			c.RecordEpochs++
		}
		w := disputing(t, c, 1)
		minted, thiefs := outbox(1, accepted(1, 3*funds+10))
		w.confirm(minted)
		w.traffic()
		w.expect(chain.OK, honest, thiefs)
		stuck := w.OpenEpoch()
		w.announceRepair()
		w.traffic()
		if w.restart(); w.Amended().InForce.Since != stuck+1 || w.OpenEpoch() != stuck+1 {
			t.Errorf("pipeline_ticks %d: epoch %d was open and now %d is, and amendments stand at %+v", pipeline, stuck, w.OpenEpoch(), w.Amended())
		}
	}
}
