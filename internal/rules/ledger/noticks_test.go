package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Bug 2321.
func TestAgreedEpochsCloseAtOnceThoughNoBlockIsATick(t *testing.T) {
	c := newest()
	c.RecordEpochs = 32
	w, truth := newWorld(t, c), anyStory('t')
	w.noTicks = true
	for range 3 * c.RecordEpochs {
		w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1})
		if w.try(); w.Game() == nil {
			t.Fatalf("epoch %d stays open, since only %d is recorded", w.OpenEpoch(), w.RecordedEpoch())
		}
		w.last(chain.OK, w.entry(honest, truth.claim(w.Game().Epoch())), w.agree(truth, honestSeat, liarSeat))
	}
}

// Bug 2321. A seat may be fetching the older state until it has signed an epoch that closed after the record.
func TestTheOlderStateIsKeptWhileASeatMayBeFetchingIt(t *testing.T) {
	for name, test := range map[string]struct {
		rules                      uint64
		closedBefore, soon, needed bool
		kept                       bool
	}{
		"all have signed":                      {rules: chain.ProgressRules, needed: true},
		"they may have signed before":          {rules: chain.ProgressRules, needed: true, closedBefore: true, kept: true},
		"a watcher has had under a window":     {rules: chain.ProgressRules, needed: true, soon: true, kept: true},
		"no record waits":                      {rules: chain.ProgressRules, kept: true},
		"an earlier edition counts only ticks": {rules: chain.ClearingRules, needed: true, kept: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := lastAgreeing()
			c.Rules = test.rules
			w, truth := newWorld(t, c), anyStory('t')
			agree := func() {
				w.last(chain.OK, w.entry(honest, truth.claim(w.Game().Epoch())), w.agree(truth, honestSeat, liarSeat))
			}
			w.noTicks = true
			for range 2 {
				w.closeOne()
				agree()
			}
			if test.closedBefore {
				w.closeOne()
			}
			w.SetTarget(1)
			if w.try(); !test.closedBefore {
				w.closeOne()
			}
			if test.needed {
				w.SetTarget(2)
			}
			for n := uint64(0); n < 3*c.Window && !test.soon; n++ {
				w.try()
			}
			if w.RecordedEpoch() != 1 || w.OldestKept() != 0 {
				t.Fatalf("before the agreement, epoch %d is recorded and %d is kept", w.RecordedEpoch(), w.OldestKept())
			}
			if agree(); w.OldestKept() == 0 != test.kept {
				t.Errorf("the oldest state that is kept is of epoch %d", w.OldestKept())
			}
		})
	}
}

// Edition 4 is frozen with this wait. witnesses_test.go shows how edition 5 ends it.
func TestOnlyTicksEndTheWaitAfterAnOutageInEdition4(t *testing.T) { // bug 2204
	w, truth := pending(t, beforeVotes(), 1), anyStory('t')
	w.noTicks = true
	w.last(chain.OK, restored(w))
	for range 3 * w.Constants().Window {
		w.try()
	}
	w.last(chain.Early, w.entry(honest, truth.claim(1)), w.agree(truth, honestSeat, liarSeat))
}
