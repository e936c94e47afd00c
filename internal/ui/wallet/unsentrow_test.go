package wallet

import (
	"context"
	"crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

// noMemory is a ledger that has forgotten every reference.
type noMemory struct{ onePage }

func (noMemory) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 2000}, nil
}

func (l noMemory) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: l.page.Height, Account: new(api.Account)}, nil
}

func (l noMemory) Lookup(context.Context, *api.LookupRequest) (*api.LookupResponse, error) {
	return &api.LookupResponse{Height: l.page.Height}, nil
}

func (l noMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	_, handler := api.NewLedgerHandler(l)
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func TestARunThatCannotReadItsOrdersCallsNoPaidRowUnsent(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The client's probes end.
		check := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: noMemory{onePage{page: &api.FeedResponse{Height: 900}}}}))
		check(err)
		w := Wallet{Ledger: ledger, Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), OrdersDir: dir, Timeout: time.Minute, Out: io.Discard, Notes: io.Discard}
		report := filepath.Join(dir, "results.csv")
		earlier := "row,reference,to,amount,result,id,height,why,tag\n2,rent," + w.Key().String() + ",0.07,paid," + chain.MoveID{1}.String() + ",5,,\n"
		check(os.WriteFile(report, []byte(earlier), 0o600))
		out, err := OpenReport(report)
		check(err)
		check(os.MkdirAll(filepath.Join(dir, "payouts-"+chain.ID{1}.String(), "5-unreadable"), 0o700))

		err = w.Payout(t.Context(), []sheet.Row{{Line: 2, PayoutRow: client.PayoutRow{Reference: "rent", To: w.Key(), Amount: 7}}}, out, false)
		if err == nil || !strings.Contains(err.Error(), "5-unreadable") {
			t.Fatalf("it ends with %v", err)
		}
		if now, _ := os.ReadFile(report); string(now) != earlier {
			t.Errorf("the row is paid, and the file that says so gives way to:\n%s", now)
		}
	})
}
