package client_test

import (
	"context"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// statedRates is a market with fixed rates.
type statedRates struct {
	market
	rates *api.RatesResponse
}

func (l *statedRates) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return l.rates, nil
}

func TestOnlyASalePaysThePriceOfSales(t *testing.T) { // bug 5460
	for slot, want := range []uint64{0, 40} { // With a rate for slots, withdrawals may be waiting for the inbox.
		synctest.Test(t, func(t *testing.T) {
			c := dialDirect(t, &statedRates{rates: &api.RatesResponse{Height: 1, Slot: uint64(slot), WithdrawalSlot: 40}})
			order, err := c.Prepare(t.Context(), chain.KeyOf(payer), chain.Withdraw{Amount: 1})
			if err != nil {
				t.Fatal(err)
			}
			if bid, err := c.Bid(t.Context(), payer, order); err != nil || bid.Tip != want {
				t.Errorf("with slots at %d it tips %d: %v", slot, bid.Tip, err)
			}
		})
	}
}

func TestTheGoingTipIsForTheWholeMove(t *testing.T) { // bug 5463
	rates := &api.RatesResponse{Slot: 1, CallUnit: 6, TransferSlot: 9}
	for want, move := range map[uint64]chain.Move{
		6 * 64: chain.Call{App: chain.AppID{1}, Allowance: 64 * chain.UnitFuel},
		9:      chain.Withdraw{InAsset: chain.Sum{Asset: chain.AssetID{1}, Units: 1}, MaxAccountFee: 100},
		1:      chain.Withdraw{Amount: 1},
	} {
		if got := client.GoingTip(rates, move); got != want {
			t.Errorf("%+v takes %d, want %d", move, got, want)
		}
	}
}

var listedEuros = chain.Denomination{ID: chain.AssetID{1}, Symbol: "EUR"}

// purseMarket saves a withdrawal that opens the stranger's purse only with a tip of 9, and any other at once.
type purseMarket struct {
	statedRates
	stranger chain.Key

	saving sync.Mutex
	paid   map[uint64]uint64 // the tip of each row, by its units
	opened bool
}

func (l *purseMarket) Lookup(context.Context, *api.LookupRequest) (*api.LookupResponse, error) {
	l.saving.Lock()
	defer l.saving.Unlock()
	answer := &api.LookupResponse{Height: 1, Asset: api.NewDenomination(listedEuros)}
	if !l.opened {
		answer.KeysWithoutPurse = []string{l.stranger.String()}
	}
	return answer, nil
}

func (l *purseMarket) Account(ctx context.Context, request *api.AccountRequest) (*api.AccountResponse, error) {
	answer, err := l.market.Account(ctx, request)
	if request.Asset != "" {
		answer.Asset = api.NewDenomination(listedEuros)
	}
	return answer, err
}

func (l *purseMarket) SubmitBatch(ctx context.Context, request *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	waits := false
	l.saving.Lock()
	for _, encoded := range request.Envelopes {
		e, _ := chain.DecodeEnvelope(encoded)
		opens, row := chain.Recipient(e.Moves[0]).Key == l.stranger && !l.opened, chain.SumOf(e.Moves[0]).Units
		if opens && e.Tip < 9 {
			waits = true
		} else if _, saved := l.paid[row]; !saved {
			l.paid[row], l.opened = e.Tip, l.opened || opens
		}
	}
	l.saving.Unlock()
	if waits {
		<-ctx.Done()
	}
	return l.market.SubmitBatch(ctx, request)
}

func TestEachRowOfAPayoutBidsForWhatItNeeds(t *testing.T) { // bug 5464
	synctest.Test(t, func(t *testing.T) {
		l := &purseMarket{stranger: chain.Key{9}, paid: map[uint64]uint64{}}
		l.rates = &api.RatesResponse{Height: 1, Slot: 1, TransferSlot: 10}
		var rows []client.PayoutRow
		for i, to := range []chain.Key{chain.KeyOf(payer), l.stranger, l.stranger} {
			sum := chain.Sum{Asset: chain.AssetID{1}, Units: uint64(i + 1)}
			rows = append(rows, client.PayoutRow{Reference: string(rune('a' + i)), To: to, InAsset: sum, MaxAccountFee: 100})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := dialDirect(t, l).Payout(ctx, payer, rows, nil); err != nil || !maps.Equal(l.paid, map[uint64]uint64{1: 0, 2: 9, 3: 1}) {
			t.Errorf("the rows tip %v: %v", l.paid, err)
		}
	})
}
