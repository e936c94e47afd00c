package wallet

import (
	"context"
	"crypto/ed25519"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func (l noMemory) Withdrawals(context.Context, *api.WithdrawalsRequest) (*api.WithdrawalsResponse, error) {
	return &api.WithdrawalsResponse{Height: l.page.Height}, nil
}

func TestALateWatcherDoesNotHideASoundOnesBalance(t *testing.T) { // bug 2545
	needs.RealClock(t)
	_, handler := api.NewLedgerHandler(noMemory{onePage{page: &api.FeedResponse{Height: 900}}})
	replica := httptest.NewServer(handler)
	defer replica.Close()
	ledger, err := client.Dial([]string{replica.URL})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	w := Wallet{Ledger: ledger, Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Timeout: time.Minute}
	for _, newest := range []*api.UnconfirmedBalance{nil, {Height: 899, Balance: 1}, {Height: 900, Balance: 7}} {
		watcher := httptest.NewServer(connect.NewUnaryHandlerSimple(api.WatcherBalanceProcedure, func(context.Context, *api.BalanceRequest) (*api.BalanceResponse, error) {
			return &api.BalanceResponse{Unconfirmed: newest}, nil
		}))
		t.Cleanup(watcher.Close)
		w.Watchers = append(w.Watchers, client.DialWatcher(watcher.URL))
	}
	if balance, err := w.newestBalance(t.Context()); balance != 7 || err != nil {
		t.Errorf("the balance is %d: %v", balance, err)
	}
}
