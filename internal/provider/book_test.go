package provider

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

const me, rival chain.Account = 1, 2

func offers(height uint64, first uint32, amountsAndPrices ...uint64) (list []offer) {
	for pair := range slices.Chunk(amountsAndPrices, 2) {
		list = append(list, offer{withdrawal: withdrawal{1, first + uint32(len(list))}, saved: height, amount: pair[0], price: pair[1]})
	}
	return list
}

func numbers(buys []chain.Buy, _ uint64) (all []uint32) {
	for _, buy := range buys {
		all = append(all, buy.Numbers...)
	}
	return all
}

func TestThePriceRoundsUpAndCannotWrap(t *testing.T) {
	for amount, want := range map[uint64]uint64{1: 6, 1000: 6, 1001: 7, math.MaxUint64: math.MaxUint64/1000 + 6} {
		if got := DefaultPrice.Of(amount); got != want {
			t.Errorf("the price for %d is %d, want %d", amount, got, want)
		}
	}
	if got := (Price{math.MaxUint64, 10}).Of(5000); got != math.MaxUint64 {
		t.Errorf("the highest price is %d", got)
	}
}

func TestBuysOnlyWhatIsWorthItsPriceAndTheBestFirst(t *testing.T) {
	b := newBook(policy{price: DefaultPrice, maxWithdrawal: 5000, maxTip: 99}, me, 1)
	b.follow(1, &chain.Outcome{}, offers(1, 0, 1000, 995, 1000, 994, 5001, 10, 1000, 900, 100, 94))
	if got := numbers(b.plan(market{height: 1, balance: 900 + 94 + 3}, 2)); !slices.Equal(got, []uint32{3, 4}) {
		t.Errorf("with little money it buys %v", got)
	}
	if got := numbers(b.plan(market{height: 1, balance: 1 << 20}, 2)); !slices.Equal(got, []uint32{1}) {
		t.Errorf("beside those in flight it buys %v", got)
	}
}

func TestBidsHigherForWhatItMissedUntilThatIsSoldOrLapses(t *testing.T) {
	b := newBook(policy{maxTip: 50}, me, 1)
	b.follow(1, &chain.Outcome{}, offers(1, 0, 100, 90, 100, 90))
	var tips []uint64
	for height := uint64(1); height <= 40; height++ {
		if buys, tip := b.plan(market{height, 1000, 3}, height+1); len(buys) > 0 {
			if tips = append(tips, tip); height > 1 && !slices.Equal(buys[0].Numbers, []uint32{1}) {
				t.Fatalf("after block %d it names %v", height, buys[0].Numbers)
			}
		}
		b.follow(height+1, &chain.Outcome{Sales: []chain.Sale{{Epoch: 1, Buyer: rival}}}, nil)
	}
	if len(tips) != chain.OfferBlocks || !slices.Equal(tips[:5], []uint64{8, 16, 32, 50, 50}) || len(b.open) > 0 {
		t.Errorf("it bid %v, and holds %d offers", tips, len(b.open))
	}
}

func TestCountsWhatTheEscrowPaysAndWhatItDoesNot(t *testing.T) {
	b := newBook(policy{}, me, 1)
	sale := func(number uint32, buyer chain.Account) chain.Sale {
		return chain.Sale{Epoch: 1, Number: number, Buyer: buyer, To: 7, Amount: 100, Price: 90}
	}
	b.follow(1, &chain.Outcome{Sales: []chain.Sale{sale(0, me), sale(1, me), sale(2, rival), sale(3, me), sale(4, me)}}, nil)
	b.follow(2, &chain.Outcome{Payouts: []chain.Payout{
		{Epoch: 1, Number: 0, Record: chain.Record{Status: abi.Accepted, To: 7, Amount: 100}, Payee: me},
		{Epoch: 1, Number: 1, Record: chain.Record{Status: abi.Overdraft, To: 7, Amount: 100}, Payee: 7},
		{Epoch: 1, Number: 2, Record: chain.Record{Status: abi.Accepted, To: 7, Amount: 100}, Payee: rival},
		{Epoch: 1, Number: 4, Record: chain.Record{Status: abi.Accepted, To: 8, Amount: 100}, Payee: 8},
	}}, nil)
	if b.totals != (totals{bought: 4, earned: 10, lost: 180}) || b.exposure != 90 || b.byEpoch[1] != (owed{1, 90, 100}) {
		t.Errorf("the book is %+v", b)
	}
}

// Whichever of its buys land, and whenever before their expiries, a provider stays within its limit.
func TestStaysWithinItsLimitWhateverBecomesOfItsBuys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit, reach := rapid.Uint64Range(1, 60_000).Draw(t, "limit"), rapid.Uint64Range(1, 4).Draw(t, "reach")
		b := newBook(policy{maxExposure: limit, maxTip: 9}, me, 1)
		landing, sold := map[uint64][]uint32{}, map[uint32]bool{}
		for height, next := uint64(1), uint32(0); height < 12; height++ {
			var out chain.Outcome
			for _, number := range landing[height] {
				if !sold[number] {
					sold[number], out.Sales = true, append(out.Sales, chain.Sale{Epoch: 1, Number: number, Buyer: me, Amount: 100, Price: 90})
				}
			}
			fresh := offers(height, next, slices.Repeat([]uint64{100, 90}, rapid.SampledFrom([]int{0, 3, 300}).Draw(t, "offers"))...)
			next += uint32(len(fresh))
			if b.follow(height, &out, fresh); b.exposure > limit || b.exposure != 90*uint64(len(sold)) {
				t.Fatalf("its exposure is %d, with %d bought", b.exposure, len(sold))
			}
			buys, _ := b.plan(market{height: height, balance: 1 << 40}, height+reach)
			for _, buy := range buys {
				if delay := rapid.Uint64Range(1, reach+1).Draw(t, "delay"); len(buy.Numbers) > chain.MaxBuy {
					t.Fatalf("a buy names %d offers", len(buy.Numbers))
				} else if delay <= reach {
					landing[height+delay] = append(landing[height+delay], buy.Numbers...)
				}
			}
		}
	})
}

func TestSpendsNoMoreThanItsBalanceOnPricesFeesAndTips(t *testing.T) {
	const fees = 1 + 2
	for balance, want := range map[uint64]int{90 + fees - 1: 0, 90 + fees: 1, 180 + fees - 1: 1, 180 + fees: 2, 1 << 40: maxBuys * chain.MaxBuy} {
		b := newBook(policy{maxTip: 99}, me, 1)
		b.follow(1, &chain.Outcome{}, offers(1, 0, slices.Repeat([]uint64{100, 90}, 10_000)...))
		if got := len(numbers(b.plan(market{height: 1, balance: balance}, 2))); got != want {
			t.Errorf("with %d it buys %d, want %d", balance, got, want)
		}
		if more := numbers(b.plan(market{height: 1, balance: 90*uint64(want) + 89}, 2)); len(more) > 0 {
			t.Errorf("with %d in flight it spends the same money again", want)
		}
	}
}

func TestNamesNoOfferThatIsPaidOrThatLapsedWhileItWasBehind(t *testing.T) {
	b := newBook(policy{}, me, 1)
	b.follow(1, &chain.Outcome{}, offers(1, 0, 100, 90))
	b.follow(2, &chain.Outcome{}, offers(2, 1, 100, 90, 100, 90))
	b.follow(3, &chain.Outcome{Payouts: []chain.Payout{{Epoch: 1, Number: 2}}}, nil)
	if got := numbers(b.plan(market{height: 1 + chain.OfferBlocks, balance: 1000}, 99)); !slices.Equal(got, []uint32{1}) {
		t.Errorf("it names %v", got)
	}
}
