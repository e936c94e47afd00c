package ledger

import (
	"cmp"
	"maps"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// A withdrawal may carry an offer: what its sender will give up to be paid now.
// A buyer pays the recipient the rest out of its own ledger balance, and takes
// the recipient's place when the withdrawal's page is paid. The escrow knows
// nothing of this until then, so it still pays only against a confirmed claim,
// and only once. Whether the withdrawal will be accepted is the buyer's risk.

// market is the offers that are open, and those that were bought and await their pages.
type market struct {
	// open holds at most BlockMoves x chain.OfferBlocks offers.
	open map[withdrawalID]offer
	// sold holds at most one sale for each withdrawal whose page is unpaid.
	sold map[withdrawalID]chain.Sale
}

type withdrawalID struct {
	epoch  uint64
	number uint32
}

func (id withdrawalID) compare(other withdrawalID) int {
	return cmp.Or(cmp.Compare(id.epoch, other.epoch), cmp.Compare(id.number, other.number))
}

type offer struct {
	height uint64 // of the block that saved the withdrawal
	to     chain.Account
	amount uint64
	price  uint64 // the amount, less what its sender gives up
}

func newMarket() market { return market{map[withdrawalID]offer{}, map[withdrawalID]chain.Sale{}} }

// lapse forgets the offers that no block after this height can sell.
func (m market) lapse(height uint64) {
	maps.DeleteFunc(m.open, func(_ withdrawalID, o offer) bool { return o.height+chain.OfferBlocks <= height })
}

// openOffer comes just before its withdrawal is admitted.
func (d *Draft) openOffer(to chain.Account, m chain.Withdraw) {
	open := d.l.open()
	id := withdrawalID{open.Number, open.Withdrawals}
	put(d, d.l.market.open, id, offer{d.height, to, m.Amount, m.Amount - m.Offer})
	d.outcome.Offers = append(d.outcome.Offers, chain.Offer{Number: id.number, Price: m.Amount - m.Offer})
}

// recentBlocks holds the hashes of the newest blocks, each at its height modulo their number.
type recentBlocks [chain.OfferBlocks]chain.Hash

// blockHash is the hash of one of the newest blocks.
func (l *Ledger) blockHash(height uint64) chain.Hash { return l.recent[height%chain.OfferBlocks] }

// checkBuy makes sure that the buyer has executed this chain. Someone who fed it
// false blocks could otherwise have it buy overdrafts on the real one.
func checkBuy(v view, m chain.Buy) chain.Reason {
	switch {
	case len(m.Numbers) == 0 || m.Height == 0:
		return chain.Malformed
	case m.Height > v.Height():
		return chain.Early
	case m.Height+chain.OfferBlocks <= v.Height():
		return chain.Late
	case v.blockHash(m.Height) != m.Block:
		return chain.WrongChain
	}
	return chain.OK
}

// forSale finds an offer that is open, and that the buyer can have seen.
func (l *Ledger) forSale(m chain.Buy, number uint32) (offer, bool) {
	o, ok := l.market.open[withdrawalID{m.Epoch, number}]
	return o, ok && o.height <= m.Height
}

// buy charges for each offer separately, because a sum of prices could wrap. It
// passes over those that are taken, have lapsed, or are more than the buyer has left.
func (d *Draft) buy(buyer chain.Account, m chain.Buy) {
	l := d.l
	for _, number := range m.Numbers {
		o, ok := l.forSale(m, number)
		if !ok || o.price > l.accounts.balances.at(int(buyer)) {
			continue
		}
		d.setBalance(buyer, l.accounts.balances.at(int(buyer))-o.price)
		d.credit(o.to, o.price)
		id := withdrawalID{m.Epoch, number}
		sale := chain.Sale{Epoch: m.Epoch, Number: number, Buyer: buyer, To: o.to, Amount: o.amount, Price: o.price}
		remove(d, l.market.open, id)
		put(d, l.market.sold, id, sale)
		d.outcome.Sales = append(d.outcome.Sales, sale)
	}
}

// priceOf is the most that a buy could spend on offers, out of a balance.
func (l *Ledger) priceOf(m chain.Buy, balance uint64) (spent uint64) {
	for _, number := range m.Numbers {
		if o, ok := l.forSale(m, number); ok {
			spent += min(o.price, balance-spent)
		}
	}
	return spent
}

// payee is who gets the money for a record of the outbox. The buyer gets it only
// if the record is the withdrawal that it bought. A guest that keeps its contract
// writes no other, and one that does not must not redirect a stranger's money.
func (l *Ledger) payee(id withdrawalID, r chain.Record) chain.Account {
	if sale, ok := l.market.sold[id]; ok && r == (chain.Record{Status: abi.Accepted, To: sale.To, Amount: sale.Amount}) {
		return sale.Buyer
	}
	return r.To
}

// closeOffer follows a withdrawal's payout. On short epochs its offer may still
// be open, and a buyer would then pay for what nobody owes any more.
func (d *Draft) closeOffer(id withdrawalID) {
	remove(d, d.l.market.open, id)
	remove(d, d.l.market.sold, id)
}

// put adds a new key to a map of the ledger's, so that the draft can undo it.
func put[K comparable, V any](d *Draft, m map[K]V, key K, value V) {
	m[key] = value
	d.onUndo(func() { delete(m, key) })
}

// remove takes a key out of a map of the ledger's, so that the draft can undo it.
func remove[K comparable, V any](d *Draft, m map[K]V, key K) {
	if old, ok := m[key]; ok {
		delete(m, key)
		d.onUndo(func() { m[key] = old })
	}
}
