package wallet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// oneCall is a ledger that has saved a call, and has no accounts.
type oneCall struct{ onePage }

func (oneCall) Move(context.Context, *api.MoveRequest) (*api.MoveResponse, error) {
	return &api.MoveResponse{Move: &api.Move{Message: &api.MessageID{Epoch: 1}}}, nil
}

func (oneCall) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{}, nil
}

// lateWatcher is behind when it is first asked.
type lateWatcher struct {
	api.UnimplementedWatcherHandler
	asked atomic.Bool
}

func (w *lateWatcher) behind() error {
	if w.asked.Swap(true) {
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, errors.New("it has yet to see epoch 1 confirmed"))
}

func (w *lateWatcher) Result(context.Context, *api.MessageID) (*api.ResultResponse, error) {
	return &api.ResultResponse{}, w.behind()
}

func (w *lateWatcher) Read(context.Context, *api.ReadRequest) (*api.ReadResponse, error) {
	return &api.ReadResponse{Data: []byte{1}}, w.behind()
}

func (w *lateWatcher) Try(context.Context, *api.TryRequest) (*api.TryResponse, error) {
	return &api.TryResponse{Accepted: true}, w.behind()
}

func TestAWatcherThatIsBehindForAMomentIsAskedAgain(t *testing.T) { // bug 3900
	needs.RealClock(t)
	app := chain.AppID{1}
	for name, question := range map[string]func(context.Context, *Wallet) error{
		"for a result": func(ctx context.Context, w *Wallet) error {
			_, err := w.resultOf(ctx, chain.MoveID{1})
			return err
		},
		"for a state":   func(ctx context.Context, w *Wallet) error { return w.ReadState(ctx, app, 0, 1, "hex") },
		"for a dry run": func(ctx context.Context, w *Wallet) error { return w.TryCall(ctx, chain.Call{App: app}, "hex") },
	} {
		t.Run(name, func(t *testing.T) {
			mux := http.NewServeMux()
			mux.Handle(api.NewLedgerHandler(oneCall{onePage{page: &api.FeedResponse{}}}))
			mux.Handle(api.NewWatcherHandler(new(lateWatcher)))
			server := httptest.NewServer(mux)
			defer server.Close()
			ledger, err := client.Dial([]string{server.URL})
			if err != nil {
				t.Fatal(err)
			}
			defer ledger.Close()
			w := &Wallet{Ledger: ledger, Watchers: []*client.Watcher{client.DialWatcher(server.URL)}, Timeout: time.Minute, Out: io.Discard, Notes: io.Discard}
			w.Signer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
			if err := question(t.Context(), w); err != nil {
				t.Error(err)
			}
		})
	}
}
