package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// verdict asks until the watcher is no longer unavailable.
func (w *world) verdict(watcher *client.Watcher, epoch uint64, number uint32) (v *api.VerdictResponse, err error) {
	w.Helper()
	w.eventually("a verdict", func() bool {
		v, err = watcher.Verdict(w.ctx, &api.MessageID{Chain: w.genesis.ID().String(), Epoch: epoch, Number: number})
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	return v, err
}

func (w *world) expectVerdict(watcher *client.Watcher, epoch uint64, number uint32, rejection string, confirmed bool) {
	w.Helper()
	v, err := w.verdict(watcher, epoch, number)
	if err != nil || v.Rejection != rejection || v.Accepted != (rejection == "") || v.Confirmed != confirmed {
		w.Fatalf("message %d of epoch %d: got %v, %v; want the rejection %q, confirmed %v", number, epoch, v, err, rejection, confirmed)
	}
}

func TestAVerdictIsKnownAtOnceAndKeptForEver(t *testing.T) {
	w := newWorld(t)
	o := w.options()
	p := w.start(o)
	validator := w.serve(p.Handler())
	transfer := func(amount uint64) {
		w.offer(firstUser, chain.Transfer{To: w.key(firstUser + 1), Amount: amount})
		w.block(p)
	}

	transfer(funds + 1) // which closes epoch 1
	w.expectVerdict(validator, 1, 0, "overdraft", false)
	transfer(funds)
	w.expectVerdict(validator, 2, 0, "", false)
	transfer(1)
	w.expectVerdict(validator, 2, 1, "overdraft", false)

	w.decide(p)
	w.expectVerdict(validator, 1, 0, "overdraft", true)
	w.expectVerdict(validator, 2, 0, "", false)
	file := filepath.Join(o.DataDir, "verdicts", "1.v1")
	w.eventually("the first epoch's file", func() bool {
		w.block(p)
		info, err := os.Stat(file)
		return err == nil && info.Size() > 0
	})
	for confirmed, _ := w.Confirmed(w.ctx); confirmed < 2; confirmed, _ = w.Confirmed(w.ctx) {
		w.block(p)
	}
	w.expectVerdict(validator, 1, 0, "overdraft", true) // although the guest has overwritten it
	w.expectVerdict(validator, 2, 0, "", true)
	if _, err := w.verdict(validator, 1, 1); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("for a message that was never sent: %v", err)
	}
	if _, err := validator.Verdict(w.ctx, &api.MessageID{Chain: chain.ID{1}.String(), Epoch: 1}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("for a message of another chain: %v", err)
	}

	// A validator spends nothing on the past, but a new watcher executes it again.
	w.must(os.Remove(file))
	if _, err := w.verdict(validator, 1, 0); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("without its file: %v", err)
	}
	_, watcher := w.watcher(w.Ledger)
	w.expectVerdict(watcher, 1, 0, "overdraft", true)
}
