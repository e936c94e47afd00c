package provider

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// maxBuys is the most buys that are sent after one block. They name four blocks' worth of offers.
const maxBuys = 32

// policy is what the operator has set. A limit of 0 is none, except on tips.
type policy struct {
	price                              Price
	maxExposure, maxWithdrawal, maxTip uint64
}

func (p policy) takes(amount uint64) bool { return p.maxWithdrawal == 0 || amount <= p.maxWithdrawal }

type withdrawal struct {
	epoch  uint64
	number uint32
}

func (w withdrawal) compare(other withdrawal) int {
	return cmp.Or(cmp.Compare(w.epoch, other.epoch), cmp.Compare(w.number, other.number))
}

// offer is a withdrawal that is for sale, and sure to be accepted.
type offer struct {
	withdrawal
	saved         uint64 // its block
	amount, price uint64

	tries   int    // buys that have named it
	bidTill uint64 // the expiry of the last of them
}

// book is what a provider could buy, and what it is owed. It is pure, and all
// of it but the buys in flight follows from the blocks.
type book struct {
	policy
	me      chain.Account
	moveFee uint64
	height  uint64

	open     map[withdrawal]*offer     // at most the offers of chain.OfferBlocks blocks
	owed     map[withdrawal]chain.Sale // at most those whose pages are unpaid
	byEpoch  map[uint64]owed
	exposure uint64 // the sum of the prices in owed

	totals
}

// owed sums up some sales.
type owed struct{ withdrawals, price, amount uint64 }

// totals count what happened to the provider in the blocks that its book has followed.
// The first field is a number, and the others are cents.
type totals struct{ bought, earned, lost uint64 }

func newBook(p policy, me chain.Account, moveFee uint64) *book {
	return &book{
		policy: p, me: me, moveFee: moveFee,
		open: map[withdrawal]*offer{}, owed: map[withdrawal]chain.Sale{}, byEpoch: map[uint64]owed{},
	}
}

// follow takes the next block's outcome, with those of its offers that are sure to be accepted.
func (b *book) follow(height uint64, out *chain.Outcome, sure []offer) {
	b.height = height
	for _, o := range sure {
		if b.takes(o.amount) && o.amount-o.price >= b.price.Of(o.amount) {
			b.open[o.withdrawal] = &o
		}
	}
	for _, s := range out.Sales {
		id := withdrawal{s.Epoch, s.Number}
		if delete(b.open, id); s.Buyer == b.me {
			sum := b.byEpoch[s.Epoch]
			b.owed[id], b.byEpoch[s.Epoch] = s, owed{sum.withdrawals + 1, sum.price + s.Price, sum.amount + s.Amount}
			b.exposure += s.Price
			b.bought++
		}
	}
	for _, p := range out.Payouts {
		b.settle(p)
	}
	maps.DeleteFunc(b.open, func(_ withdrawal, o *offer) bool { return o.saved+chain.OfferBlocks <= height })
}

func (b *book) settle(p chain.Payout) {
	id := withdrawal{p.Epoch, p.Number}
	delete(b.open, id)
	s, ours := b.owed[id]
	if !ours {
		return
	}
	delete(b.owed, id)
	sum := b.byEpoch[s.Epoch]
	if b.byEpoch[s.Epoch] = (owed{sum.withdrawals - 1, sum.price - s.Price, sum.amount - s.Amount}); sum.withdrawals == 1 {
		delete(b.byEpoch, s.Epoch)
	}
	b.exposure -= s.Price
	if p.Paid() && p.Payee == b.me && p.Amount == s.Amount {
		b.earned += s.Amount - s.Price
	} else {
		b.lost += s.Price
	}
}

// market is what a replica has said of a height no lower than the book's.
type market struct {
	height, balance uint64
	rate            uint64 // for a slot, even in a crowded block
}

// funds is what can still be spent, by the balance and by the limit on exposure.
// A buy in flight counts against both, although the balance may show it already.
func (b *book) funds(balance uint64) (cash, allowed uint64) {
	cash, allowed = balance, math.MaxUint64
	if b.maxExposure > 0 {
		allowed = less(b.maxExposure, b.exposure)
	}
	for _, o := range b.open {
		if o.bidTill > b.height {
			cash, allowed = less(cash, o.price), less(allowed, o.price)
		}
	}
	return cash, allowed
}

// capacity is the highest price that the next buy could pay.
func (b *book) capacity(m market) uint64 {
	cash, allowed := b.funds(m.balance)
	return min(less(cash, b.moveFee+b.tip(m.rate, 0)), allowed)
}

func less(a, b uint64) uint64 { return a - min(a, b) }

// tip bids well over the rate, since one buy serves many users. It doubles each
// time that an offer has been named in vain, so it soon passes any new flood.
func (b *book) tip(rate uint64, tries int) uint64 {
	if doublings := min(tries+1, 32); rate < b.maxTip>>doublings {
		return (rate + 1) << doublings
	}
	return b.maxTip
}

// plan chooses what to buy, and counts it as in flight until a block at the
// expiry has been followed. The buys lack their Height and Block.
func (b *book) plan(m market, expiry uint64) (buys []chain.Buy, tip uint64) {
	wanted, tries := b.wanted(m.height)
	tip = b.tip(m.rate, tries)
	cash, allowed := b.funds(m.balance)
	filling := map[uint64]int{} // by epoch, the buy that has room
	for _, o := range wanted {
		i, started := filling[o.epoch]
		fees := uint64(0)
		if !started {
			i, fees = len(buys), b.moveFee+tip
		}
		if i == maxBuys || o.price > allowed || o.price > less(cash, fees) {
			continue
		}
		if !started {
			buys, filling[o.epoch] = append(buys, chain.Buy{Epoch: o.epoch}), i
		}
		if buys[i].Numbers = append(buys[i].Numbers, o.number); len(buys[i].Numbers) == chain.MaxBuy {
			delete(filling, o.epoch)
		}
		cash, allowed = cash-fees-o.price, allowed-o.price
		o.tries, o.bidTill = o.tries+1, expiry
	}
	return buys, tip
}

// wanted lists the offers that the block after head could sell, and that no buy
// in flight names. Those that earn the most for their price come first, in case
// the money runs out. It also gives the most times that any has been tried.
func (b *book) wanted(head uint64) (wanted []*offer, tries int) {
	for _, o := range b.open {
		if o.bidTill <= b.height && o.saved+chain.OfferBlocks > head {
			wanted, tries = append(wanted, o), max(tries, o.tries)
		}
	}
	slices.SortFunc(wanted, func(x, y *offer) int {
		xHigh, xLow := bits.Mul64(x.amount, y.price)
		yHigh, yLow := bits.Mul64(y.amount, x.price)
		return cmp.Or(cmp.Compare(yHigh, xHigh), cmp.Compare(yLow, xLow), x.compare(y.withdrawal))
	})
	return wanted, tries
}

// describeOwed is what the provider is owed, oldest epoch first.
func (b *book) describeOwed() (list []*api.Owed) {
	for _, epoch := range slices.Sorted(maps.Keys(b.byEpoch)) {
		sum := b.byEpoch[epoch]
		list = append(list, &api.Owed{Epoch: epoch, Withdrawals: sum.withdrawals, Price: sum.price, Amount: sum.amount})
	}
	return list
}
