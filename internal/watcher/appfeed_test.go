package watcher

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// quietWorld also serves the feed of Bob, of whom the ledger knows nothing.
type quietWorld struct{ archivedWorld }

func (s quietWorld) Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
	b := s.world.blocks[len(s.world.blocks)-1]
	cursor := api.BlockTag{Time: uint64(b.Time)}.Cursor(api.Position{Height: b.Height, Index: api.EndOfBlock})
	return &api.FeedResponse{Height: b.Height, Floor: s.world.floor, Cursor: cursor, CustomGuest: true}, nil
}

func (s quietWorld) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	b := s.world.blocks[len(s.world.blocks)-1]
	if r.At > 0 {
		b = s.world.blocks[r.At-1]
	}
	return &api.HistoryResponse{Height: s.world.ledger.Height(), Cursor: api.BlockTag{Time: uint64(b.Time)}.Cursor(api.Position{Height: b.Height, Index: api.EndOfBlock})}, nil
}

func (s quietWorld) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: s.world.ledger.Height(), Account: &api.Account{Index: 1}}, nil
}

func (s quietWorld) RoundTrip(r *http.Request) (*http.Response, error) {
	return serve(r, s, keptParts{world: s.world})
}

// In each of the epochs 2 to 4, Alice calls an application that pays Bob, and emits an event. The replicas keep the blocks from epoch 2 on, and the state after it.
func TestAWipedWatcherListsAnApplicationsPaymentsAndEventsFromTheOldestStateThatIsKept(t *testing.T) { // bug 3323
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorldOf(t, guest.Kernel(), withKernel)
		ledger := quietWorld{archivedWorld{servedWorld{world: w}, map[uint64]*api.EpochResponse{}}}
		e := w.executor(w.block(alice), w.start)
		states := []*machine.State{w.start}
		for number := uint64(1); number <= 4; number++ {
			var move chain.Move = chain.Deploy{Image: string(forwarder()), Room: chain.Room{MaxFee: 100}}
			if number > 1 {
				move = chain.Call{App: w.ledger.ApplicationAt(1).ID, Allowance: 10_000, Limit: 30}
			}
			epoch := machine.Epoch{Start: states[number-1], Program: w.genesis.Program, Bits: 28}
			for _, m := range w.block(alice, move).Outcome.Messages {
				epoch.Inbox = append(epoch.Inbox, m.Chunk())
			}
			for w.ledger.OpenEpoch() == number {
				w.block(alice)
			}
			end, _, err := epoch.Execute(t.Context())
			w.must(err)
			w.block(seated, overlay.BlankClaim(w.genesis.Constants, number, end.Root()))
			w.confirm()
			ledger.epochs[number], _ = ledger.Epoch(t.Context(), &api.EpochRequest{Number: number})
			states = append(states, end)
			w.block(alice)
		}
		second := ledger.epochs[2].Epoch
		w.floor, w.old = second.Opened, []audit.Cursor{{Epoch: 2, End: states[2]}}

		p, stop := w.auditFrom(dir, ledger)
		defer stop()
		for _, b := range w.blocks[e.height:] {
			w.must(w.feed(e, b))
		}
		started(&session{process: p, book: market.NewBook(0), from: 4, executor: e}).publish()
		time.Sleep(time.Minute) // It checks the epochs that it can.
		p.fresh.wanted = make(chan struct{}, 1)
		go p.fresh.keepAsking(t.Context(), p.ledger, p.callPatience())
		go p.keepMending(t.Context(), p.ledger)
		if _, err := newWatcher(p).Feed(t.Context(), &api.FeedRequest{Key: bob.String()}); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("before it has looked for an older state, it gives %v", err)
		}
		time.Sleep(time.Minute)
		app := w.ledger.ApplicationAt(1).ID.String()
		for want, r := range map[string]*api.FeedRequest{"adjustment 20 []": {Key: bob.String()}, "emission 0 [1 2 3 4]": {App: app}} {
			page, err := newWatcher(p).Feed(t.Context(), r)
			if err != nil || page.Floor != second.Closed+1 || len(page.Events) != 2 {
				t.Fatalf("%v gives %v, %v", r, page, err)
			}
			for i, e := range page.Events {
				var words []uint64
				for _, event := range e.AppCall.Events {
					words = append(words, event.Words...)
				}
				if got := fmt.Sprint(e.Kind.Word(), " ", e.Received, " ", words); got != want || e.AppCall.App != app || e.AppCall.Message.Epoch != uint64(3+i) {
					t.Errorf("%v has the event %v", r, e)
				}
			}
			// Whoever has read up to the ledger's floor has missed a payment, and must be told.
			r.Cursor = fmt.Sprint(w.floor - 1)
			if _, err := newWatcher(p).Feed(t.Context(), r); connect.CodeOf(err) != connect.CodeDataLoss {
				t.Errorf("%v gives %v", r, err)
			}
		}
	})
}
