package provider

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// recordTransfers gives each of Alice's transfers an epoch, and returns the last state.
func (w *world) recordTransfers(amounts ...uint64) *machine.State {
	state := w.start
	for _, amount := range amounts {
		number := w.ledger.OpenEpoch()
		inbox := []chain.Hash{w.block(alice, chain.Transfer{To: bob, Amount: amount}).Outcome.Messages[0].Chunk()}
		for w.ledger.OpenEpoch() == number {
			w.block(alice)
		}
		end, _, err := machine.Epoch{Start: state, Program: w.genesis.Program, Inbox: inbox, Bits: 16}.Execute(w.Context())
		w.must(err)
		w.block(seated, overlay.BlankClaim(w.genesis.Constants, number, end.Root()))
		w.confirm()
		w.record, state = number, end
		w.block(alice)
	}
	return state
}

// While the watcher is stopped, a restore loses three transfers. They are sent again with the overdraft first, and lead to the same state.
func TestGivesNoUndoneVerdictThoughBothHistoriesReachOneState(t *testing.T) {
	const overdraft = 999
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		lost, w := newWorld(t), newWorld(t)
		undone, state := lost.recordTransfers(1, overdraft, 2), w.recordTransfers(overdraft, 1, 2)
		p, stop := lost.auditFrom(dir, servedWorld{world: lost})
		lost.followFrom(p, undone)
		stop()

		w.floor = w.ledger.Height()
		p, stop = w.auditFrom(dir, forgetfulWorld{servedWorld{world: w}})
		defer stop()
		w.followFrom(p, state)
		if answer, _ := newWatcher(p).verdict(t.Context(), p.current(), &api.MessageID{Epoch: 1}); answer.GetAccepted() {
			t.Errorf("its verdict on the overdraft is %v", answer)
		}
	})
}
