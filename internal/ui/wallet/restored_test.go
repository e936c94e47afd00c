package wallet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func callAt(number uint32) *api.Move {
	id := chain.MoveID{1}.String()
	return &api.Move{Id: id, Kind: "call", Message: &api.MessageID{Epoch: 1, Number: number, Move: id}}
}

// restoring is a ledger that has one call, until its watcher is asked about that.
type restoring struct {
	onePage
	restored   atomic.Bool
	afterwards func() (*api.MoveResponse, error)
}

func (r *restoring) Move(context.Context, *api.MoveRequest) (*api.MoveResponse, error) {
	if r.restored.Load() {
		return r.afterwards()
	}
	return &api.MoveResponse{Move: callAt(0)}, nil
}

// byPlace is a watcher that tells of whichever move has a place now.
type byPlace struct {
	api.UnimplementedWatcherHandler
	ledger *restoring
	status uint32
}

func (w byPlace) Verdict(context.Context, *api.MessageID) (*api.VerdictResponse, error) {
	w.ledger.restored.Store(true)
	return api.NewVerdict(w.status, 1, true), nil
}

func (w byPlace) Result(ctx context.Context, m *api.MessageID) (*api.ResultResponse, error) {
	verdict, err := w.Verdict(ctx, m)
	return &api.ResultResponse{Verdict: verdict, Result: []byte{7}}, err
}

func walletOf(t *testing.T, replica api.LedgerHandler, watchers ...api.WatcherHandler) *Wallet {
	serve := func(_ string, handler http.Handler) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	ledger, err := client.Dial([]string{serve(api.NewLedgerHandler(replica))})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledger.Close)
	w := &Wallet{Ledger: ledger, Timeout: time.Minute, Out: io.Discard, Notes: io.Discard, OrdersDir: t.TempDir()}
	w.Signer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, watcher := range watchers {
		w.Watchers = append(w.Watchers, client.DialWatcher(serve(api.NewWatcherHandler(watcher))))
	}
	return w
}

// losing is a ledger that a restore takes its one move from, once it has shown that so many times.
type losing struct {
	onePage
	shown atomic.Int32
	times int32
}

func (l *losing) Move(context.Context, *api.MoveRequest) (*api.MoveResponse, error) {
	if l.shown.Add(1) > l.times {
		return &api.MoveResponse{}, nil
	}
	return &api.MoveResponse{Move: callAt(0)}, nil
}

func (*losing) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Chain: chain.ID{1}.String(), ConfirmedEpoch: 9}, nil
}

func TestAMoveThatIsLostWhileItsEpochIsAwaitedIsNotCalledSaved(t *testing.T) { // bug 5321
	needs.RealClock(t)
	err := walletOf(t, &losing{times: 1}).Track(t.Context(), chain.MoveID{1}, true)
	if _, saved := errors.AsType[*NoVerdictError](err); saved || !errors.Is(err, client.ErrRestored) {
		t.Errorf("it ends with %v", err)
	}
}

func TestAMoveThatIsLostAfterItsReceiptFailsItsCommand(t *testing.T) { // bug 5330
	needs.RealClock(t)
	for _, watchers := range [][]api.WatcherHandler{nil, {byPlace{ledger: new(restoring), status: abi.Accepted}}} {
		w := walletOf(t, new(losing), watchers...)
		err := w.conclude(t.Context(), new(job), chain.Receipt{ID: chain.MoveID{1}}, func(r chain.Receipt) error { return w.verdictOn(t.Context(), r.ID).err() })
		if _, saved := errors.AsType[*NoVerdictError](err); saved || !errors.Is(err, client.ErrRestored) {
			t.Errorf("with %d watchers it ends with %v", len(watchers), err)
		}
	}
}

func TestNoCommandTakesTheVerdictOfTheMoveThatARestorePutInItsPlace(t *testing.T) { // bug 5013
	needs.RealClock(t)
	questions := map[string]func(context.Context, *Wallet) error{
		"status": func(ctx context.Context, w *Wallet) error { return w.Track(ctx, chain.MoveID{1}, false) },
		"result": func(ctx context.Context, w *Wallet) error {
			_, err := w.resultOf(ctx, chain.MoveID{1})
			return err
		},
		"failure": func(ctx context.Context, w *Wallet) error {
			_, err := w.failure(ctx, &job{status: new(api.StatusResponse)}, callAt(0))
			return err
		},
		"payout": func(ctx context.Context, w *Wallet) error {
			return w.judgeRows(ctx, []*RowResult{{Row: 1, Height: 1, Result: rowSaved, message: callAt(0).Message}})
		},
		"feed": func(ctx context.Context, w *Wallet) error {
			_, err := w.feedPage(ctx, w.Key(), new(string), func(*api.Event) error { return nil })
			return err
		},
	}
	for fate, afterwards := range map[string]func() (*api.MoveResponse, error){
		"lost":        func() (*api.MoveResponse, error) { return &api.MoveResponse{}, nil },
		"saved again": func() (*api.MoveResponse, error) { return &api.MoveResponse{Move: callAt(1)}, nil },
		"lost by a ledger that prunes": func() (*api.MoveResponse, error) {
			return nil, connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
		},
	} {
		for name, question := range questions {
			for _, status := range []uint32{abi.Accepted, abi.Overdraft} {
				page := &api.FeedResponse{Events: []*api.Event{{Kind: api.EventKind_EVENT_KIND_TRANSFER, Move: callAt(0)}}}
				ledger := &restoring{onePage: onePage{page: page}, afterwards: afterwards}
				w := walletOf(t, ledger, byPlace{ledger: ledger, status: status})
				err := question(t.Context(), w)
				if marks, _ := os.ReadDir(w.OrdersDir); !errors.Is(err, client.ErrRestored) || len(marks) > 0 {
					t.Errorf("%s of a move that is %s, in whose place is one with status %d: %v, and it stores %v", name, fate, status, err, marks)
				}
			}
		}
	}
}
