package watcher

import (
	"cmp"
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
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

func (s servedWorld) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	head := s.world.ledger.Height()
	b := s.world.blocks[cmp.Or(r.At, head)-1]
	return &api.HistoryResponse{Height: head, Cursor: api.BlockTag{Time: uint64(b.Time)}.Cursor(api.Position{Height: b.Height})}, nil
}

// Bug 2362.
func TestGivesNoUndoneChangeThoughBothHistoriesReachOneState(t *testing.T) {
	dir := filepath.Join(t.TempDir(), verdictsDir)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		end := w.recordTransfers(1).Root()
		first, _ := w.ledger.Epoch(1)
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: servedWorld{world: w}}))
		w.must(err)
		p, v := &process{ledger: ledger, verdicts: verdictFiles{dir: dir}}, view{kestrel: kestrel{height: w.ledger.Height()}, ends: newEnds()}
		for name, c := range map[string]struct {
			inbox  chain.Hash
			change change
		}{
			"the ledger's":     {first.Inbox, change{height: 1}},
			"of another order": {chain.Hash{1}, change{height: 1}},
			"of another block": {first.Inbox, change{height: 1, time: 999}},
			"of a later block": {first.Inbox, change{height: 9999, time: 999}},
		} {
			w.must(epochVerdicts{end: end, traced: true, inbox: c.inbox, changes: []change{c.change}}.writeTo(p.verdicts, 1))
			if _, err := newWatcher(p).standingChanges(t.Context(), v, 1, end, 0); (err == nil) != (name == "the ledger's") || err != nil && !lostForGood(err) {
				t.Errorf("the file is %s, and the error is %v", name, err)
			}
		}
	})
}
