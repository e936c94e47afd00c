package check

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// The limits of docs/protocol.md, "A fast exit".
const (
	quoteBlocks = 30   // how old a block a quote may name
	mostQuotes  = 4    // in one withdrawal
	blockSales  = 4096 // in one block, however many moves it has room for
)

// withdrawalID names a withdrawal by its place in an outbox.
type withdrawalID struct {
	epoch  uint64
	number uint32
}

// sentIn is the messages that users sent in one block. The model forgets a block once no quote can name the one before it.
type sentIn struct {
	unsorted []chain.Message // Most runs have no quotes, so messages are sorted only when one asks.
	bySender map[chain.Account][]chain.Message
}

func (m *model) noteSent(message chain.Message) {
	if m.sent[m.height] == nil {
		m.sent[m.height] = &sentIn{bySender: map[chain.Account][]chain.Message{}}
		maps.DeleteFunc(m.sent, func(height uint64, _ *sentIn) bool { return height+quoteBlocks < m.height })
	}
	m.sent[m.height].unsorted = append(m.sent[m.height].unsorted, message)
}

func (s *sentIn) by(a chain.Account) []chain.Message {
	for _, message := range s.unsorted {
		source := message.From
		if message.App() > 0 {
			source = message.To
		}
		s.bySender[source] = append(s.bySender[source], message)
	}
	s.unsorted = nil
	return s.bySender[a]
}

// sell admits a quoted withdrawal, at the expense of the first provider whose quote holds.
func (m *model) sell(seller chain.Account, move chain.Withdraw, fee uint64) *breach {
	var sellersFee uint64
	sum := chain.SumOf(move)
	if !sum.Asset.IsZero() { // A price in another asset cannot pay a fee.
		sellersFee, fee = fee, 0
	}
	to, known := m.accountOf(chain.Recipient(move))
	first := slices.IndexFunc(move.Quotes, func(q chain.Quote) bool { return m.holds(q, seller, sum, fee) })
	switch {
	case len(move.Quotes) > mostQuotes:
		return broke(IllegalMove, "it carries %d quotes", len(move.Quotes))
	case !known:
		return broke(IllegalMove, "its recipient has no account")
	case first < 0:
		return broke(IllegalMove, "none of its quotes holds")
	case len(m.outcome.Sales) == blockSales:
		return broke(Overfull, "the block holds its %d sales", blockSales)
	}
	if b := m.send(abi.Withdraw, seller, move, sellersFee); b != nil {
		return b
	}
	q := move.Quotes[first]
	buyer, _ := m.accountOf(chain.Holder{Key: q.Provider, Asset: sum.Asset})
	sale := chain.Sale{
		Epoch: m.open.epoch, Number: m.open.withdrawals, Buyer: buyer, To: to,
		Amount: sum.Units, Price: q.Price, Arrived: q.Price - fee,
	}
	m.balances[sale.Buyer] -= sale.Price
	m.balances[sale.To] += sale.Arrived
	m.outcome.Fees += fee
	if sum.Asset.IsZero() {
		m.outcome.Charges[len(m.outcome.Charges)-1] = chain.Charge{Fee: fee, Debit: sale.Price} // The seller was charged nothing.
	}
	m.outcome.Sales = append(m.outcome.Sales, sale)
	m.sales[withdrawalID{sale.Epoch, sale.Number}] = sale
	m.open.withdrawals++
	return nil
}

func (m *model) holds(q chain.Quote, seller chain.Account, sum chain.Sum, fee uint64) bool {
	provider, known := m.accountOf(chain.Holder{Key: q.Provider, Asset: sum.Asset})
	amount := sum.Units
	fits := known && q.Seller == seller && fee < q.Price && q.Price <= amount
	fresh := m.height <= q.Expiry && q.Height > 0 && q.Height < m.height && q.Height+quoteBlocks >= m.height && m.headers[q.Height-1] == q.Block
	return fits && fresh && within(m.balances[provider], q.Price, q.Floor) && within(q.Cover, append(m.debits(seller, q.Height), amount)...)
}

// debits lists the most that each of an account's messages since a block can have cost it.
func (m *model) debits(a chain.Account, after uint64) (amounts []uint64) {
	for height, block := range m.sent {
		if height <= after {
			continue
		}
		for _, s := range block.by(a) {
			switch {
			case s.Type() == abi.Call && s.App() == 0:
				amounts = append(amounts, math.MaxUint64)
			case s.Type() != abi.Deposit:
				amounts = append(amounts, s.Amount)
			}
		}
	}
	return amounts
}

// within reports whether the true sum of some amounts is at most a limit.
func within(limit uint64, amounts ...uint64) bool {
	for _, amount := range amounts {
		if amount > limit {
			return false
		}
		limit -= amount
	}
	return true
}

// payee is the buyer, for an accepted record that is the withdrawal which was bought.
func (m *model) payee(p chain.Payout) chain.Account {
	sale, sold := m.sales[withdrawalID{p.Epoch, p.Number}]
	if sold && p.Status == abi.Accepted && p.To == sale.To && p.Amount == sale.Amount {
		return sale.Buyer
	}
	return p.To
}
