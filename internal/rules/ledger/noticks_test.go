package ledger_test

import (
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
)

func TestAgreedEpochsCloseAtOnceThoughNoBlockIsATick(t *testing.T) {
	c := newest()
	c.RecordEpochs = 32
	w, bug, truth := newWorld(t, c), known.Bug(t, 2321), anyStory('t')
	w.noTicks = true
	for range 3 * c.RecordEpochs {
		w.expect(chain.OK, alice, chain.Transfer{To: bob, Amount: 1})
		if w.try(); w.Game() == nil {
			bug.Errorf("epoch %d stays open, since only %d is recorded", w.OpenEpoch(), w.RecordedEpoch())
			return
		}
		w.last(chain.OK, w.entry(honest, truth.claim(w.Game().Epoch())), w.agree(truth, honestSeat, liarSeat))
	}
}
