package validator_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/validator"
)

// unanswering is a ledger that tells of each question for the confirmed epoch, and never answers it.
type unanswering struct {
	validator.Ledger
	asked     chan struct{}
	cancelled *atomic.Bool
}

func (l unanswering) Confirmed(ctx context.Context) (uint64, error) {
	l.asked <- struct{}{}
	<-ctx.Done()
	l.cancelled.Store(ctx.Err() == context.Canceled) //nolint:errorlint // a context returns it bare
	l.asked <- struct{}{}
	return 0, ctx.Err()
}

func TestAStrangerWhoHangsUpDoesNotCancelTheValidatorsQuery(t *testing.T) {
	w := newWorld(t)
	ledger := unanswering{w.Ledger, make(chan struct{}, 2), new(atomic.Bool)}
	_, watcher := w.watcher(ledger)
	call, hangUp := context.WithCancel(w.ctx)
	go watcher.Balance(call, w.genesis.ID(), 0) //nolint:errcheck // it is hung up on
	<-ledger.asked
	hangUp()
	if <-ledger.asked; ledger.cancelled.Load() {
		t.Error("the query was cancelled, so the next stranger could add another at once")
	}
}
