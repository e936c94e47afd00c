package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

var euros = chain.Listing{Symbol: "EUR", Decimals: 2}.Denomination()

func TestAStoredOrderKeepsItsAssetAndNoSumInCents(t *testing.T) {
	to, sum := chain.KeyOf(payer), euros.Of(500).Sum()
	for _, move := range []chain.Move{
		chain.Pay{To: to}, chain.Deposit{To: to, Tag: "t"}, chain.Transfer{To: to}, chain.Withdraw{To: to, MaxAccountFee: 7}, chain.Mint{To: to}, chain.Burn{Tag: "t"},
		chain.Call{App: chain.AppID{1}, Allowance: 9000, Payee: chain.Holder{Key: to, Asset: euros.ID}, MaxAccountFee: 7},
	} {
		inEuros, inCents := client.Order{Move: chain.WithSum(move, sum)}, client.Order{Move: chain.WithSum(move, chain.Cents(sum.Units))}
		if inEuros.Intent() == inCents.Intent() || inEuros.ID() == inCents.ID() {
			t.Errorf("a %s of euros is taken for one of dollars", move.Kind())
		}
		for _, o := range []client.Order{inEuros, inCents} {
			var read client.Order
			text, err := json.Marshal(o)
			if err := errors.Join(err, json.Unmarshal(text, &read)); err != nil || chain.SumOf(read.Move) != chain.SumOf(o.Move) || read.ID() != o.ID() {
				t.Errorf("%s is read as %+v, %v", text, read.Move, err)
			}
		}
		text, _ := json.Marshal(inEuros) // It has just been written.
		if strings.Contains(string(text), `"amount"`) || strings.Contains(string(text), `"limit"`) {
			t.Errorf("it has cents: %s", text)
		}
		other := strings.Replace(string(text), euros.ID.String(), chain.AssetID{}.String(), 1)
		if json.Unmarshal([]byte(other), new(client.Order)) == nil {
			t.Errorf("it is read without its asset: %s", other)
		}
	}
}

// purses is a crowded ledger on which the dollar account has its free withdrawal, and the purse may not.
type purses struct {
	crowded
	free bool
}

func (l *purses) Account(ctx context.Context, request *api.AccountRequest) (*api.AccountResponse, error) {
	if asset := api.NewDenomination(euros); request.Asset != "" {
		return &api.AccountResponse{Asset: asset, Account: &api.Account{Asset: asset, Units: 1e9, FreeWithdrawal: l.free}}, nil
	}
	return l.crowded.Account(ctx, request)
}

func TestAWithdrawalCountsOnItsOwnPursesFreeOneAndTipsOnlyDollars(t *testing.T) {
	for free, want := range map[bool]uint64{true: 0, false: 50} {
		synctest.Test(t, func(t *testing.T) {
			l := &purses{free: free}
			l.rate.Store(51)
			o := client.Order{Sender: chain.KeyOf(payer), Move: chain.WithSum(chain.Withdraw{}, euros.Of(1e6).Sum())}
			if e, err := dialDirect(t, l).Bid(t.Context(), payer, o); err != nil || e.Tip != want {
				t.Errorf("with the free withdrawal %t it tips %d, %v", free, e.Tip, err)
			}
		})
	}
}

// dollarsOnly is a watcher that ignores the asset of a request, and has an alarm for the asset with the number 1.
type dollarsOnly struct {
	api.UnimplementedWatcherHandler
}

func (dollarsOnly) Feed(context.Context, *api.FeedRequest) (*api.FeedResponse, error) {
	return &api.FeedResponse{Events: []*api.Event{{Received: 5}}}, nil
}

func (dollarsOnly) Status(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
	return &api.WatcherStatus{Vouches: true, AssetAlarms: map[uint32]string{1: "it is\n\x1bshort"}}, nil
}

func dialDollarsOnly() *client.Watcher {
	_, handler := api.NewWatcherHandler(dollarsOnly{})
	return client.DialWatcher("127.0.0.1:1", client.WithHTTPClient(&http.Client{Transport: direct{handler}}))
}

func TestAnAnswerInDollarsIsNotTakenForTheAssetThatWasAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := dialDollarsOnly().Feed(ctx, &api.FeedRequest{Asset: "EUR"}); !client.EndsFeed(err) {
			t.Errorf("a watcher's feed gives %v", err)
		}
		if answer, err := dialDirect(t, new(crowded)).Purse(ctx, chain.Key{}, euros.ID); err == nil || !strings.Contains(err.Error(), "another asset") {
			t.Errorf("a replica gives %v, %v", answer, err)
		}
	})
}

func TestAnAssetsAlarmStopsOnlyItsOwnDeposits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for asset, want := range map[*api.Asset]string{nil: "", {Number: 2}: "", {Number: 1}: "says: it is short", {Number: 2, Alarm: "it has debts"}: "it has debts"} {
			err := client.GatherAlarmsOf(t.Context(), new(api.StatusResponse), asset, dialDollarsOnly()).Err()
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%v gives %v", asset, err)
			}
		}
	})
}

func TestAPayoutTakesRowsOfOneAssetOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, inEuros := dialDirect(t, new(crowded)), client.PayoutRow{Reference: "a"}.WithSum(euros.Of(5).Sum())
		both := inEuros
		both.Amount = 5
		for want, rows := range map[string][]client.PayoutRow{"another asset": {inEuros, {Reference: "b", Amount: 5}}, "either cents or": {both}} {
			if _, err := c.Payout(t.Context(), payer, rows, nil); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%v gives %v", rows, err)
			}
		}
	})
}
