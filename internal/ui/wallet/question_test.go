package wallet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

// worsening is a ledger that raises its fee and an alarm while the owner is asked.
type worsening struct {
	noMemory
	asked atomic.Bool
}

func (l *worsening) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	s := &api.StatusResponse{Height: 900, Chain: chain.ID{1}.String(), Head: chain.Hash{1}.String(), ReferenceBlocks: 1000, TrustedGuest: true, Constants: api.NewConstants(chain.Reference())}
	if s.Constants.MoveFee = 0; l.asked.Load() {
		s.Constants.MoveFee, s.Alarm = 1_00, "the escrow is short"
	}
	return s, nil
}

func (*worsening) Move(context.Context, *api.MoveRequest) (*api.MoveResponse, error) {
	return &api.MoveResponse{Height: 900}, nil
}

func (l *worsening) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := api.NewLedgerHandler(l)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func TestWhatChangesDuringAQuestionStopsTheCommand(t *testing.T) { // bugs 2540, 2541 and 2642
	for _, c := range []struct {
		want    error
		command func(context.Context, *Wallet) error
	}{
		{chain.FeeRaised, func(ctx context.Context, w *Wallet) error {
			w.FeeFromKestrel = true
			return w.Send(ctx, chain.Transfer{To: w.Key(), Amount: 7})
		}},
		{chain.FeeRaised, func(ctx context.Context, w *Wallet) error {
			return w.Payout(ctx, []sheet.Row{{Line: 2, PayoutRow: client.PayoutRow{Reference: "rent", To: w.Key(), Amount: 7}}}, &ReportFile{target: filepath.Join(w.OrdersDir, "..", "results.csv")}, false)
		}},
		{client.ErrAlarm, func(ctx context.Context, w *Wallet) error {
			return w.Deposit(ctx, chain.Deposit{To: w.Key(), Amount: 7}, nil)
		}},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // The client's probes end.
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			l := &worsening{noMemory: noMemory{onePage{page: &api.FeedResponse{Height: 900}}}}
			ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: l}))
			if err != nil {
				t.Fatal(err)
			}
			w := Wallet{Ledger: ledger, Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), OrdersDir: dir, Timeout: time.Minute, Out: io.Discard, Notes: io.Discard}
			w.Confirm = func(context.Context, string) bool { return !l.asked.Swap(true) }
			if err := c.command(ctx, &w); !errors.Is(err, c.want) {
				t.Errorf("it ends with %v, and not with %v", err, c.want)
			}
		})
	}
}
