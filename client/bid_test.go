package client

import (
	"math"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

func TestABidMeetsTheRateWithinTheLimitAndTheBalance(t *testing.T) {
	withdrawal, call := chain.Withdraw{Amount: 9}, chain.Call{Allowance: 10 * chain.UnitSteps}
	for _, c := range []struct {
		name          string
		move          chain.Move
		rate, balance uint64
		free          bool
		outbid        int
		want          uint64
	}{
		{"blocks have room", withdrawal, 0, 1000, true, 0, 0},
		{"the rate", withdrawal, 7, 1000, true, 0, 7},
		{"twice the rate, once it has been outbid", withdrawal, 9, 1000, true, 1, 18},
		{"more, after several", withdrawal, 9, 1000, true, 2, 36},
		{"but never over the limit", withdrawal, 9, 1000, true, 99, 100},
		{"no money", withdrawal, 0, 0, true, 0, 0},
		{"just enough money", withdrawal, 7, 8, true, 0, 7},
		{"too little, so it goes free", withdrawal, 7, 7, true, 0, 0},
		{"over the limit, so it goes free", withdrawal, 101, 1000, true, 0, 0},
		{"the free one is used, so it waits at the limit", withdrawal, math.MaxUint64, 1000, false, 0, 100},
		{"a deposit leaves less to tip", chain.Deposit{Amount: 995}, 7, 1000, true, 0, 4},
		{"a call bids for each unit", call, 3, 1000, true, 0, 30},
	} {
		rates := &api.RatesResponse{Slot: c.rate}
		if c.move.Kind() == chain.KindCall {
			rates = &api.RatesResponse{CallUnit: c.rate}
		}
		got := chooseTip(chain.Reference(), rates, &api.Account{Balance: c.balance, FreeWithdrawal: c.free}, c.move, DefaultMaxTip, c.outbid)
		if got != c.want {
			t.Errorf("%s: %d, want %d", c.name, got, c.want)
		}
	}
}

// The ledger takes a stake from what is unbonding first, and an unstake's tip from what leaves (bug 607).
func TestABidCountsTheStakeThatPaysForItsMove(t *testing.T) {
	for _, c := range []struct {
		move                     chain.Move
		balance, unbonding, want uint64
	}{
		{chain.Stake{Amount: 1000}, 100, 1000, 7},
		{chain.Stake{Amount: 1000}, 100, 904, 3},
		{chain.Stake{Amount: 1000}, 3, 5000, 2},
		{chain.Stake{Amount: 1000}, 100, 0, 0},
		{chain.Unstake{Amount: 1000}, 0, 0, 7},
		{chain.Unstake{Amount: 3}, 1, 0, 3},
		{chain.Unstake{Amount: math.MaxUint64}, 1, 0, 7},
		{chain.Deposit{Amount: 1000}, 100, 1000, 0},
	} {
		sender := &api.Account{Balance: c.balance, Unbonding: c.unbonding}
		if got := chooseTip(chain.Reference(), &api.RatesResponse{Slot: 7}, sender, c.move, DefaultMaxTip, 0); got != c.want {
			t.Errorf("%T %+v bids %d", c.move, c, got)
		}
	}
}

func TestAMoveThatOpensAPurseBidsAsATransferDoes(t *testing.T) { // bug 5051
	rates, euros := &api.RatesResponse{Slot: 1, WithdrawalSlot: 2, TransferSlot: 7}, chain.Sum{Asset: chain.AssetID{1}, Units: 1}
	for _, c := range []struct {
		move chain.Move
		want uint64
	}{
		{chain.Pay{InAsset: euros, MaxAccountFee: 100}, 7},
		{chain.Withdraw{InAsset: euros, MaxAccountFee: 100}, 7},
		{chain.Mint{Sum: euros, MaxAccountFee: 100}, 7},
		{chain.Withdraw{InAsset: euros}, 2},
		{chain.Pay{Amount: 1, MaxAccountFee: 100}, 1},
	} {
		if got := chooseTip(chain.Reference(), rates, &api.Account{Balance: 1000}, c.move, DefaultMaxTip, 0); got != c.want {
			t.Errorf("%+v tips %d, want %d", c.move, got, c.want)
		}
	}
	sale := newSelling(FastExit{AccountFee: 100})
	sale.InAsset.Asset.ID, sale.InAsset.Asset.Symbol = euros.Asset, "EUR"
	if got := sale.tip(rates, DefaultMaxTip); got != 8 {
		t.Errorf("a sale that opens a purse tips %d", got)
	}
}
