package client_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// regrown is a restoredLedger that has grown to block 5,000 again.
type regrown struct{ restoredLedger }

const regrownCursor = "5000-0-9000000-1"

func (regrown) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	constants := &api.Constants{MoveLifetime: 100, BlockTimeNs: 1e9}
	return &api.StatusResponse{Chain: chain.ID{1}.String(), Height: 5000, Head: chain.Hash{1}.String(), Cursor: regrownCursor, Constants: constants}, nil
}

func (regrown) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: 5000}, nil
}

func (regrown) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return &api.RatesResponse{Height: 5000}, nil
}

func (r regrown) History(ctx context.Context, request *api.HistoryRequest) (*api.HistoryResponse, error) {
	if _, tag, _ := api.ParseCursor(request.Cursor); tag.Era == 1 {
		return &api.HistoryResponse{}, nil
	}
	return r.restoredLedger.History(ctx, request)
}

func TestARetryOfATryThatARestoreLostSpansEveryBlockSinceTheRestore(t *testing.T) { // bug 5015
	needs.RealClock(t)
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	at := func(cursor string) client.Order {
		return client.Order{
			Chain: chain.ID{1}, Sender: chain.KeyOf(secret), Move: chain.Withdraw{Amount: 1}, Reference: chain.ReferenceHash{1},
			Expiry: api.PositionOf(cursor).Height + 51, Cursor: cursor,
		}
	}
	stored := func(o client.Order) (read client.Order) {
		text, err := json.Marshal(o)
		if err := errors.Join(err, json.Unmarshal(text, &read)); err != nil {
			t.Fatal(err)
		}
		return read
	}
	const sinceRestore = 5051 - 100 - 800
	fresh, lost, later := at(regrownCursor), at("5000-0-9-0"), at("4900-0-8000000-1")
	for name, c := range map[string]struct {
		order client.Order
		span  uint64
	}{
		"a first try":                   {fresh, 0},
		"a retry of a try that stands":  {fresh.Retrying(later), 100},
		"a retry of a lost try":         {fresh.Retrying(lost), sinceRestore},
		"the lost try itself":           {lost, sinceRestore},
		"a retry of a stored retry":     {fresh.Retrying(stored(later.Retrying(lost))), sinceRestore},
		"a retry of the lost one first": {fresh.Retrying(lost).Retrying(later), sinceRestore},
		"a retry of the lost one last":  {fresh.Retrying(later).Retrying(lost), sinceRestore},
	} {
		if e, err := dial(t, regrown{}).Bid(t.Context(), secret, c.order); err != nil || e.Conditions.RetrySpan != c.span {
			t.Errorf("%s spans %d blocks: %v", name, e.Conditions.RetrySpan, err)
		}
	}
}
