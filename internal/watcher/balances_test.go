package watcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// The calls come while the watcher is executing the end of the epoch, which pays Bob (bug 2503).
func TestNoAnswerForAClosingBlockLacksItsEpochsEnd(t *testing.T) {
	program := guesttest.Faulty(t, abi.RefundContract)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorldOf(t, program)
		p, _ := providerOf(w)
		b := w.block(alice, guesttest.Bequeath.Call(7, 1))
		s := started(&session{process: p, book: market.NewBook(0), executor: w.executor(b, w.start)})
		for b.Outcome.Closed == nil {
			b = w.block(alice)
			w.must(s.executor.follow(t.Context(), b))
		}
		s.publish()
		want := s.executor.balances.of(1) + 7
		time.AfterFunc(time.Millisecond, func() { p.fresh.keepAsking(t.Context(), p.ledger, p.callPatience()) })
		watching, balance, read := newWatcher(p), make(chan *api.BalanceResponse, 1), make(chan error, 1)
		go func() {
			answer, _ := watching.Balance(t.Context(), &api.BalanceRequest{Chain: p.chain.String(), Account: 1, Unconfirmed: true})
			balance <- answer
		}()
		go func() {
			_, err := watching.Read(t.Context(), &api.ReadRequest{Chain: p.chain.String(), Length: 1})
			read <- err
		}()
		if time.Sleep(time.Second); len(read) > 0 {
			t.Error("it has read the scratch before the epoch's end")
		}
		w.must(s.executor.finish(t.Context(), b))
		s.publish()
		if answer, err := (<-balance).GetUnconfirmed(), <-read; answer.GetBalance() != want || answer.GetHeight() != b.Height || err != nil {
			t.Errorf("the balance is %v, and the error of the read is %v", answer, err)
		}
	})
}

func TestMoneyThatAnApplicationHoldsHidesNoneThatItMakes(t *testing.T) {
	w, bug := newWorldOf(t, guesttest.Faulty(t, abi.RefundContract)), known.Bug(t, 2502)
	if w.executor(w.block(alice, guesttest.Lock.Call(60, 0), guesttest.Mint.Call(50, 0)), w.start).shortfall() == nil {
		bug.Errorf("it has no alarm")
	}
}
