package check

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// offerBlocks is how long an offer stands, and how old a block a buy may name.
const offerBlocks = 30

// blockBuys is the most buys that a block may hold, however many moves it has room for.
const blockBuys = 2048

// withdrawalID names a withdrawal by its place in an outbox.
type withdrawalID struct {
	epoch  uint64
	number uint32
}

// offer is a withdrawal that was put up for sale. The model forgets none.
type offer struct {
	chain.Sale // as it is if bought, or will be apart from the buyer
	saved      uint64
	bought     bool
}

// putUpForSale notes the offer of the withdrawal that has just been admitted.
func (m *model) putUpForSale(number uint32, move chain.Withdraw) {
	sale := chain.Sale{Epoch: m.open.epoch, Number: number, To: m.accounts[move.To], Amount: move.Amount, Price: move.Amount - move.Offer}
	m.offers[withdrawalID{sale.Epoch, number}] = &offer{Sale: sale, saved: m.height}
	m.outcome.Offers = append(m.outcome.Offers, chain.Offer{Number: number, Price: sale.Price})
}

// buy takes the fee, and then each offer that is open and that the buyer can still afford.
func (m *model) buy(buyer chain.Account, move chain.Buy, fee uint64) *breach {
	switch {
	case len(move.Numbers) == 0 || len(move.Numbers) > 256:
		return broke(IllegalMove, "it names %d withdrawals", len(move.Numbers))
	case move.Height == 0 || move.Height >= m.height || move.Height+offerBlocks < m.height:
		return broke(IllegalMove, "block %d is not one of the newest %d", move.Height, offerBlocks)
	case m.headers[move.Height-1] != move.Block:
		return broke(IllegalMove, "its sender executed another block %d than the chain holds", move.Height)
	}
	if b := m.charge(buyer, fee, 0); b != nil {
		return b
	}
	for _, number := range move.Numbers {
		o := m.offers[withdrawalID{move.Epoch, number}]
		if o == nil || !m.isOpen(o) || o.saved > move.Height || o.Price > m.balances[buyer] {
			continue
		}
		o.bought, o.Buyer = true, buyer
		m.balances[buyer] -= o.Price
		m.balances[o.To] += o.Price
		m.outcome.Sales = append(m.outcome.Sales, o.Sale)
	}
	return nil
}

func (m *model) isOpen(o *offer) bool {
	pagePaid := o.Epoch <= m.confirmed && m.outboxes[o.Epoch-1].paid[o.Number/abi.PageRecords] > 0
	return !o.bought && !pagePaid && m.height <= o.saved+offerBlocks
}

// payee is the buyer, for an accepted record that is the withdrawal which was bought.
func (m *model) payee(p chain.Payout) chain.Account {
	o := m.offers[withdrawalID{p.Epoch, p.Number}]
	if o != nil && o.bought && p.Record == (chain.Record{Status: abi.Accepted, To: o.To, Amount: o.Amount}) {
		return o.Buyer
	}
	return p.To
}
