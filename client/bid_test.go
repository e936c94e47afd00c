package client

import (
	"math"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

func TestABidMeetsTheRateWithinTheLimitAndTheBalance(t *testing.T) {
	const long = 500
	withdrawal, call := chain.Withdraw{Amount: 9}, chain.Call{Allowance: 10 * chain.UnitSteps}
	for _, c := range []struct {
		name          string
		move          chain.Move
		rate, balance uint64
		free          bool
		expired       int
		want          bid
	}{
		{"blocks have room", withdrawal, 0, 1000, true, 0, bid{0, 15}},
		{"the rate", withdrawal, 7, 1000, true, 0, bid{7, 2}},
		{"the new rate, after one expiry", withdrawal, 9, 1000, true, 1, bid{9, 2}},
		{"more, after several", withdrawal, 9, 1000, true, 3, bid{36, 8}},
		{"but never over the limit", withdrawal, 9, 1000, true, 99, bid{100, long}},
		{"no money", withdrawal, 0, 0, true, 0, bid{0, long}},
		{"just enough money", withdrawal, 7, 8, true, 0, bid{7, 2}},
		{"too little, so it goes free", withdrawal, 7, 7, true, 0, bid{0, long}},
		{"over the limit, so it goes free", withdrawal, 101, 1000, true, 0, bid{0, long}},
		{"the free one is used, so it waits at the limit", withdrawal, math.MaxUint64, 1000, false, 0, bid{100, long}},
		{"a deposit leaves less to tip", chain.Deposit{Amount: 995}, 7, 1000, true, 0, bid{4, long}},
		{"a call bids for each unit, and waits for its steps", call, 3, 1000, true, 0, bid{30, 6}},
	} {
		rates := &api.RatesResponse{Slot: c.rate}
		if c.move.Kind() == chain.KindCall {
			rates = &api.RatesResponse{CallUnit: c.rate}
		}
		got := chooseBid(chain.Reference(), rates, &api.Account{Balance: c.balance, FreeWithdrawal: c.free}, c.move, DefaultMaxTip, c.expired)
		if got != c.want {
			t.Errorf("%s: %+v, want %+v", c.name, got, c.want)
		}
	}
}
