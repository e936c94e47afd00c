package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

var weth = chain.Denomination{ID: chain.AssetID{1}, Symbol: "WETH", Decimals: 8}

// restoredAfterItsFeed is a ledger that loses block 40 just after it has listed that, and is soon as high as before.
type restoredAfterItsFeed struct {
	api.UnimplementedLedgerHandler
	taken atomic.Int32
}

func (*restoredAfterItsFeed) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true}, nil
}

func (*restoredAfterItsFeed) Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
	return &api.FeedResponse{Cursor: "40", Asset: api.NewDenomination(weth)}, nil
}

func (*restoredAfterItsFeed) History(context.Context, *api.HistoryRequest) (*api.HistoryResponse, error) {
	return &api.HistoryResponse{Height: 50, Cursor: "50", Undone: &api.Undone{Height: 30, BackTo: "30"}}, nil
}

func (*restoredAfterItsFeed) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Height: 50, Chain: chain.ID{1}.String(), Head: chain.Hash{1}.String(), Constants: api.NewConstants(chain.Reference())}, nil
}

func (*restoredAfterItsFeed) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return &api.RatesResponse{Height: 50}, nil
}

func (*restoredAfterItsFeed) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: 50, Account: &api.Account{Balance: 5_00}}, nil
}

func (*restoredAfterItsFeed) Lookup(context.Context, *api.LookupRequest) (*api.LookupResponse, error) {
	return &api.LookupResponse{Height: 50}, nil
}

func (l *restoredAfterItsFeed) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	l.taken.Add(1)
	e, _ := chain.DecodeEnvelope(r.Envelope)
	return &api.SubmitResponse{Height: 50, Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: client.OrderOf(e).ID(), Height: 50})}}, nil
}

// playRound has an issuer with one redemption due, and one lock, play a round.
func playRound(t *testing.T, ledger api.LedgerHandler) error {
	needs.RealClock(t)
	t.Chdir(t.TempDir())
	_, handler := api.NewLedgerHandler(ledger)
	server := httptest.NewServer(handler)
	defer server.Close()
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	s := issuer{signer: secret, key: chain.KeyOf(secret)}
	s.Asset, s.Cursor = weth, "30"
	s.Due = map[string]redemption{"reference": {"redeem 1", "0xann", 50}}
	var err error
	s.ledger, err = client.Dial([]string{server.URL})
	locks := fmt.Appendf(nil, `{"tx-1": {"To": %q, "Wei": 1000000000000000000}}`, s.key)
	if err := errors.Join(err, os.WriteFile("locks.json", locks, 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	return s.round(ctx)
}

func TestNothingIsSentOnTheWordOfBooksThatARestoreHasUndone(t *testing.T) { // bug 5322
	ledger := new(restoredAfterItsFeed)
	if err := playRound(t, ledger); !errors.Is(err, client.ErrUndone) || ledger.taken.Load() > 0 {
		t.Errorf("it has sent %d moves, and ends with %v", ledger.taken.Load(), err)
	}
}

// slowToBurn has lost no block, and is busy for burns until it has saved a mint.
type slowToBurn struct{ restoredAfterItsFeed }

func (*slowToBurn) History(context.Context, *api.HistoryRequest) (*api.HistoryResponse, error) {
	return &api.HistoryResponse{Height: 50, Cursor: "50"}, nil
}

func (l *slowToBurn) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	if e, _ := chain.DecodeEnvelope(r.Envelope); e.Moves[0].Kind() == chain.KindBurn && l.taken.Load() == 0 {
		return &api.SubmitResponse{Height: 50, Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: client.OrderOf(e).ID(), Reason: chain.Busy})}}, nil
	}
	return l.restoredAfterItsFeed.Submit(ctx, r)
}

func TestBurnsThatFillARoundHoldUpNoMint(t *testing.T) { // bug 5400
	ledger := new(slowToBurn)
	if err := playRound(t, ledger); err != nil || ledger.taken.Load() != 2 {
		t.Errorf("%d moves are saved, and it ends with %v", ledger.taken.Load(), err)
	}
}
